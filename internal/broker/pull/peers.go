package pull

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

var errUnasked = errors.New("a peer answered a pull that was not made")

// Peers is a process's connections to all that supply other members' bundles. It belongs to its loop.
type Peers struct {
	cfg     Config
	follows *identity.Cluster // nil while it has no connections
	servers []*server         // the one that was asked longest ago comes first
}

type server struct {
	transport.Target
	link     *transport.Link
	asks     []*ask    // on its connection, oldest first
	heard    time.Time // its last answer, or when it began to owe one
	supplied time.Time // its last answer, if it has owed another ever since
	waste    waste
	took     time.Duration // for its last answer

	mu sync.Mutex
	// expected counts the answers that have yet to be read, so that nothing else costs a check.
	expected map[batch.Ref]int
	orders   []placed
}

type ask struct {
	ref  batch.Ref
	done func(*batch.Bundle)
	sent time.Time
}

// NewPeers dials nobody until Follow.
func NewPeers(cfg Config) *Peers { return &Peers{cfg: cfg} }

// Follow keeps connections to the addresses that members now list, or to none if this process does not pull.
func (p *Peers) Follow(pulls bool) {
	var cluster *identity.Cluster
	if pulls {
		cluster = p.cfg.Trust.Cluster()
	}
	if cluster == p.follows {
		return
	}
	old := p.servers
	p.follows, p.servers = cluster, nil
	for seat := wire.Seat(0); pulls && seat < cluster.Seats(); seat++ {
		id := cluster.Roster().RunnerAt(seat)
		for _, to := range Channel.ServersOf(cluster, id) {
			if i := slices.IndexFunc(old, func(s *server) bool { return s.Target == to }); i >= 0 {
				p.servers = append(p.servers, old[i])
				old = slices.Delete(old, i, i+1)
			} else if id != wire.NoMember && (id != p.cfg.Self || p.cfg.kind == follower) {
				p.servers = append(p.servers, p.dial(to))
			}
		}
	}
	for _, s := range old {
		s.link.Close()
	}
}

func (p *Peers) dial(to transport.Target) *server {
	s := &server{Target: to, expected: map[batch.Ref]int{}}
	s.link = transport.Keep(p.cfg.Loop, p.cfg.Network, p.cfg.channel(), func() transport.Target { return to }, func(transport.Conn) transport.Handler {
		return transport.Handler{Closed: s.closed, Receive: transport.Decoding(func(m *wire.Pull, body []byte) (func(), error) {
			return s.receive(&p.cfg, m, body)
		})}
	})
	return s
}

// Ask pulls a bundle from a broker, at its least burdened server. It calls done at most once, and
// never before it returns, with the verified bundle or nil. A member that stays connected may never answer.
func (p *Peers) Ask(from wire.Seat, m *wire.Pull, done func(*batch.Bundle)) {
	best, now := -1, p.cfg.Loop.Now()
	for i, s := range p.servers {
		if s.Member == p.follows.Roster().RunnerAt(from) && s.link.Conn() != nil && (best < 0 || s.burden(now) < p.servers[best].burden(now)) {
			best = i
		}
	}
	ref, err := RefOf(m)
	if best < 0 || err != nil || len(p.servers[best].asks) >= MaxAsked {
		p.cfg.Loop.Post(func() { done(nil) })
		return
	}
	s := p.servers[best]
	p.servers = append(slices.Delete(p.servers, best, best+1), s)
	if len(s.asks) == 0 {
		s.heard, s.supplied = now, time.Time{}
	}
	s.asks = append(s.asks, &ask{ref, done, now})
	s.mu.Lock()
	s.expected[ref]++
	s.mu.Unlock()
	transport.Send(s.link.Conn(), m)
}

// burden is the answers that a server owes. One that has fallen silent may be frozen, so it counts as all but full.
func (s *server) burden(now time.Time) int {
	if len(s.asks) > 0 && now.Sub(s.heard) > credit.Silence {
		return max(len(s.asks), MaxAsked-1)
	}
	return len(s.asks)
}

// expects uses up one expected answer.
func (s *server) expects(ref batch.Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	left := s.expected[ref] - 1
	if s.expected[ref] = left; left <= 0 {
		delete(s.expected, ref)
	}
	return left >= 0
}

func (s *server) receive(cfg *Config, m *wire.Pull, body []byte) (func(), error) {
	if m.Ahead > 0 {
		return s.receiveForwarded(cfg, m, body)
	}
	ref, err := RefOf(m)
	if err != nil || !s.expects(ref) {
		return nil, errUnasked
	}
	var b *batch.Bundle
	if len(body) > 0 {
		if b, err = pass.OpenKept(cfg.Trust.Cluster(), body); err != nil {
			return nil, err
		} else if b.Ref != ref {
			return nil, errUnasked
		}
	}
	return func() {
		if i := slices.IndexFunc(s.asks, func(a *ask) bool { return a.ref == ref }); i >= 0 {
			done := s.asks[i].done
			s.took = cfg.Loop.Now().Sub(s.asks[i].sent)
			s.asks, s.heard = slices.Delete(s.asks, i, i+1), cfg.Loop.Now()
			s.supplied = s.heard
			done(b)
		}
	}, nil
}

func (s *server) closed(error) {
	s.mu.Lock()
	clear(s.expected)
	s.orders = nil
	s.mu.Unlock()
	failed := s.asks
	s.asks = nil
	for _, a := range failed {
		a.done(nil)
	}
}

// Arriving returns the brokers that owe answers, and whose bytes are coming.
func (p *Peers) Arriving() (seats []uint32) {
	now := p.cfg.Loop.Now()
	for _, s := range p.servers {
		conn := s.link.Conn()
		if seat, votes := p.follows.SeatOf(s.Member); votes && conn != nil && len(s.asks) > 0 &&
			(now.Sub(s.supplied) < credit.Silence || now.Before(conn.Strain().Until)) {
			seats = append(seats, uint32(seat))
		}
	}
	return seats
}

// Unreached gives, by seat, a bit for each of that member's servers to which there is no connection.
func (p *Peers) Unreached() (bySeat []uint32) {
	if p.follows == nil { // as in a store that has yet to hear that it is listed
		return slices.Repeat([]uint32{math.MaxUint32}, int(p.cfg.Trust.Cluster().Seats()))
	}
	for _, s := range p.servers {
		if s.link.Conn() == nil {
			seat, _ := p.follows.Roster().PlaceOf(s.Member)
			bySeat = append(bySeat, make([]uint32, max(int(seat)+1-len(bySeat), 0))...)
			bySeat[seat] |= 1 << slices.Index(Channel.ServersOf(p.follows, s.Member), s.Target)
		}
	}
	return bySeat
}

// Reached counts the members to which there is a connection.
func (p *Peers) Reached() int {
	members := map[wire.MemberID]bool{}
	for _, s := range p.servers {
		if s.link.Conn() != nil {
			members[s.Member] = true
		}
	}
	return len(members)
}
