package pull

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// A standing order asks for a stream's next few bundles before they exist. It goes to all of a member's stores,
// and the one that a relay brings them to forwards each at once. Nothing is owed, so nothing rests on it.

const (
	// MaxAhead is the most bundles in one standing order.
	MaxAhead = 8
	// maxStanding is how many of a member's latest orders a store remembers.
	maxStanding = 256
	// A member may forward as many useless bytes as a relay may send: wasteBurst at once, and wasteRate a second.
	wasteRate, wasteBurst = 16 << 20, 64 << 20
)

var errBadOrder = errors.New("a standing order is too long, or is for history")

// standing is a standing order, at either end.
type standing struct {
	*wire.Pull
	filled atomic.Uint32       // a bit for each number
	conn   transport.Conn      // at the supplier
	came   func(*batch.Bundle) // at the asker
	wasted func(bytes int)     // likewise
}

func (o *standing) covers(stream, number uint64) bool {
	return stream == o.Stream && number-o.Number < uint64(o.Ahead)
}

// fill reports whether a bundle is the first of its number that the order covers.
func (o *standing) fill(stream, number uint64) bool {
	bit := uint32(1) << (number - o.Number)
	return o.covers(stream, number) && o.filled.Or(bit)&bit == 0
}

func appendLatest[T any](list []T, last T, most int) []T {
	return append(list[max(len(list)+1-most, 0):], last)
}

// placed is an order at one server, which may answer each number once.
type placed struct{ here, anywhere *standing }

// Order places a standing order with a broker. came gets at most one bundle of each
// number, whose signatures are good. It must see that the key is the stream's.
func (p *Peers) Order(from wire.Seat, m *wire.Pull, came func(*batch.Bundle)) {
	o := &standing{Pull: m, came: came, wasted: func(bytes int) { p.Waste(from, bytes) }}
	for _, s := range p.servers {
		if conn := s.link.Conn(); s.Member == p.follows.Roster().RunnerAt(from) && conn != nil && p.cfg.Loop.Now().After(s.waste.barred) {
			s.mu.Lock()
			s.orders = appendLatest(s.orders, placed{&standing{Pull: m}, o}, 2*maxStanding)
			s.mu.Unlock()
			transport.Send(conn, m)
		}
	}
}

// waste is a member's account of useless bundles. Each of its servers has a copy.
type waste struct{ paid, barred time.Time }

// Waste charges a broker for bytes that it forwarded in vain. Past its allowance it loses the orders that it has, and gets
// none until it has paid. Its pulls are not held meanwhile, since a hostile relay can make honest forwarding useless.
func (p *Peers) Waste(from wire.Seat, bytes int) {
	now := p.cfg.Loop.Now()
	for _, s := range p.servers {
		if w := &s.waste; s.Member == p.follows.Roster().RunnerAt(from) && now.After(w.barred) {
			owed := max(w.paid.Sub(now), 0) + time.Duration(bytes)*time.Second/wasteRate
			if w.paid = now.Add(owed); owed > wasteBurst/wasteRate*time.Second {
				if w.barred = w.paid; s.link.Conn() != nil {
					s.link.Conn().Close()
				}
			}
		}
	}
}

func (s *server) receiveForwarded(cfg *Config, m *wire.Pull, body []byte) (func(), error) {
	var o *standing
	s.mu.Lock()
	for _, p := range slices.Backward(s.orders) {
		if p.here.fill(m.Stream, m.Number) {
			o = p.anywhere
			break
		}
	}
	s.mu.Unlock()
	if o == nil {
		return nil, errUnasked
	} else if !o.fill(m.Stream, m.Number) { // its relay brought it to two stores
		return func() { o.wasted(len(body)) }, nil
	}
	b, err := pass.OpenBundle(cfg.Trust.Cluster(), body)
	if err == nil && (uint64(b.Stream) != m.Stream || b.Number != m.Number) {
		err = errUnasked
	}
	return func() { o.came(b) }, err
}

// stand takes an order, and fills it with what has come already.
func (s *supplier) stand(o *standing) {
	if Denial(s.cfg.Trust.Cluster(), o.conn.Peer()) != nil {
		o.conn.Close()
	} else if s.cfg.Lately != nil {
		s.orders = appendLatest(s.orders, o, maxStanding)
		for _, b := range s.cfg.Lately(func(ref batch.Ref) bool { return o.covers(uint64(ref.Stream), ref.Number) }) {
			s.forward(o, b)
		}
	}
}

// forward leaves out a bundle that would have to wait, since it will have been pulled by then.
func (s *supplier) forward(o *standing, b *batch.Bundle) {
	if o.fill(uint64(b.Stream), b.Number) && s.debt == nil && s.queued() <= maxSupplyQueue {
		transport.Send(o.conn, &wire.Pull{Stream: o.Stream, Number: b.Number, Ahead: 1}, b.Bytes)
		s.charge(askCost + len(b.Bytes))
	}
}

// Forward fills standing orders with a bundle that a relay has just brought.
func (ss *Suppliers) Forward(b *batch.Bundle) {
	for _, s := range ss.members.All() {
		for _, o := range s.orders {
			s.forward(o, b)
		}
	}
}
