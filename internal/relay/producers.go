package relay

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/fair"
	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/transport"
	"github.com/tallyway/tallylog/internal/wire"
)

// maxWaiting is how much of one member's may wait for a bundle before its producers are held.
const maxWaiting = 2 << 20

// Guests are other members' producers. Brokers charge all that a relay sends to its
// own member, so guests get only what that member can spare.
const (
	guestBatches = 2000 // small ones a second, for each member
	minGuestRate = 4 << 20
	maxGuestRate = 256 << 20 // bytes a second
	guestBurst   = 8 << 20
)

var errBadBatch = errors.New("a batch is not signed by its sender")

// member is all of one member's producers at this relay.
type member struct {
	own       bool
	valve     *fair.Valve
	producers int
	batches   *rate.Limiter
	bytes     *rate.Limiter
}

func newMember(l loop.Loop, own bool) *member {
	return &member{
		own:     own,
		valve:   fair.NewValve(l),
		batches: rate.NewLimiter(2*guestBatches, guestBatches),
		bytes:   rate.NewLimiter(maxGuestRate, guestBurst),
	}
}

func (m *member) charge(b *batch.Batch) {
	if m.own {
		return
	}
	m.valve.Charge(m.bytes, len(b.Bytes))
	if b.Small() {
		m.valve.Charge(m.batches, 1)
	}
}

// adjust cuts a guest's rate while bundles are slow to be ordered, and restores it slowly.
func (m *member) adjust(now time.Time, congested bool) {
	limit := m.bytes.Limit() + minGuestRate
	if congested {
		limit = m.bytes.Limit() * 0.8
	}
	m.bytes.SetLimitAt(now, min(max(limit, minGuestRate), maxGuestRate))
}

// pace returns the time between batches that keeps the member's producers within bounds.
func (m *member) pace(relay time.Duration) time.Duration {
	if m.own {
		return relay
	}
	return max(relay, time.Duration(m.producers)*time.Second/guestBatches)
}

// producerConn is one producer's connection.
type producerConn struct {
	conn   transport.Conn
	member *member
	gone   bool
}

// drop makes the producer send again all that is unanswered.
func (p *producerConn) drop() {
	p.gone = true
	p.conn.Close()
}

func (r *Relay) openProducer(c transport.Conn) transport.Handler {
	peer := c.Peer()
	p := &producerConn{conn: c, member: r.members[peer.Member]}
	p.member.producers++
	p.member.valve.Add(c)
	transport.Send(c, &wire.ToProducer{Pace: int64(p.member.pace(r.pace))})
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) {
			b, err := batch.Parse(f.Body)
			if err != nil {
				return nil, err
			}
			if b.Key != peer.Key || !b.Verify(r.Client.Trust.Cluster()) {
				return nil, errBadBatch
			}
			return func() { r.accept(peer.Member, sent{b, p}) }, nil
		},
		Closed: func(error) {
			p.gone = true
			p.member.producers--
			p.member.valve.Remove(c)
		},
	}
}

func (r *Relay) accept(from wire.MemberID, s sent) {
	// A producer that keeps redialling could otherwise get past its held connections.
	if r.waiting.Bytes(from) > 32*maxWaiting {
		s.from.drop()
		return
	}
	s.from.member.charge(s.batch)
	r.waiting.Push(from, s, len(s.batch.Bytes))
	if r.stream != nil {
		r.stream.pack()
	}
	r.throttle()
}

func (r *Relay) throttle() {
	for id, m := range r.members {
		m.valve.SetFull(r.waiting.Bytes(wire.MemberID(id)) > maxWaiting)
	}
}
