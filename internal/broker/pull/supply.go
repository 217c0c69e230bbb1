package pull

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// What one member's pulls may cost another.
const (
	// MaxAsked is how many may be unanswered.
	MaxAsked       = 256
	maxSupplyReads = 4
	// HistoryRate is the bytes a second that it gets even when none are spare. The stores split that evenly, and supplyRate too.
	HistoryRate    = 32 << 20
	supplyRate     = 100 << 20
	askCost        = 8 << 10   // bytes that each pull counts for at each store that it may be sought at
	chapterCost    = 512 << 10 // for turning to another chapter
	maxSupplyQueue = 32 << 20
	// minPause keeps small debts from costing the loop a timer each.
	minPause = time.Millisecond
)

// AssuredRate is how many small bundles a second a member can pull, with a quarter to spare, from any f+1 others.
func AssuredRate(c *identity.Cluster) rate.Limit {
	stores := 1
	for _, seat := range c.Roster().Held() {
		stores = max(stores, len(c.Stores(c.MemberAt(seat))))
	}
	return rate.Limit(c.Witnesses() * supplyRate / askCost / stores * 3 / 4)
}

// Source finds the bundle that a pull names. It calls done once, on the loop and
// never before it returns, with nil if it has none. It tells surplus of any other copies that it read,
// since a relay can have a bundle written at every store.
type Source func(ref batch.Ref, m *wire.Pull, surplus func(bytes int), done func([]byte))

// supplier answers one member's pulls.
type supplier struct {
	cfg       Config
	source    Source
	valve     *fair.Valve
	debt      loop.Timer // nil unless the allowance is overdrawn, and nothing is read or answered
	allowance *rate.Limiter
	asks      []asked
	orders    []*standing
	reading   int
	chapter   uint64 // of the last pull
}

type asked struct {
	ref  batch.Ref
	pull *wire.Pull
	conn transport.Conn
}

// Suppliers is a process's answering end of one channel. It belongs to its loop.
type Suppliers struct{ members wire.PerMember[supplier] }

// Supply answers other members' pulls.
func Supply(cfg Config, source Source) *Suppliers {
	ss := &Suppliers{}
	cfg.Network.Serve(cfg.Loop, cfg.channel(), func(c transport.Conn) transport.Handler {
		return ss.members.OrNew(c.Peer().Member, func() *supplier {
			return &supplier{cfg: cfg, source: source, valve: fair.NewValve(cfg.Loop), allowance: rate.NewLimiter(supplyRate, maxSupplyQueue/2)}
		}).open(c)
	})
	return ss
}

func (s *supplier) open(c transport.Conn) transport.Handler {
	// The oldest make room, since a machine that lost power leaves its connection open.
	if conns := s.valve.Conns(); len(conns) >= Channel.Conns/2 {
		conns[0].Close()
		s.forget(conns[0])
	}
	s.valve.Add(c)
	return transport.Handler{
		Receive: transport.Decoding(func(m *wire.Pull, _ []byte) (func(), error) {
			s.cfg.Loop.Post(func() { s.charge(askCost * s.soughtAt(m)) })
			if m.Ahead > MaxAhead || m.Ahead > 0 && s.cfg.kind != live {
				return nil, errBadOrder
			} else if m.Ahead > 0 {
				return func() { s.stand(&standing{Pull: m, conn: c}) }, nil
			}
			ref, err := RefOf(m)
			return func() { s.ask(asked{ref, m, c}) }, err
		}),
		Closed: func(error) { s.forget(c) },
	}
}

func (s *supplier) forget(c transport.Conn) {
	s.valve.Remove(c)
	s.asks = slices.DeleteFunc(s.asks, func(a asked) bool { return a.conn == c })
	s.orders = slices.DeleteFunc(s.orders, func(o *standing) bool { return o.conn == c })
}

func (s *supplier) servers() int { return max(len(s.cfg.Trust.Cluster().Stores(s.cfg.Self)), 1) }

// soughtAt returns how many stores one that gets a pull may look at. Each is sent its own copy of a standing order.
func (s *supplier) soughtAt(m *wire.Pull) int {
	if m.Ahead > 0 {
		return 1
	}
	return s.servers()
}

func (s *supplier) charge(bytes int) {
	whole := rate.Limit(supplyRate)
	if s.cfg.kind != live {
		if whole, bytes = HistoryRate, s.cfg.Spare.Owed(s.cfg.Loop.Now(), bytes); bytes == 0 {
			return
		}
	}
	if part := whole / rate.Limit(s.servers()); part != s.allowance.Limit() {
		s.allowance.SetLimitAt(s.cfg.Loop.Now(), part)
	}
	wait := fair.Spend(s.allowance, s.cfg.Loop.Now(), bytes)
	if wait == 0 {
		return
	} else if s.debt != nil {
		s.debt.Stop()
	}
	s.valve.SetFull(true)
	s.debt = s.cfg.Loop.After(max(wait, minPause), func() {
		s.debt = nil
		s.serve()
		s.valve.SetFull(s.debt != nil)
	})
}

func (s *supplier) ask(a asked) {
	if len(s.asks) >= MaxAsked || Denial(s.cfg.Trust.Cluster(), a.conn.Peer()) != nil {
		a.conn.Close()
		return
	}
	s.asks = append(s.asks, a)
	s.serve()
}

func (s *supplier) serve() {
	for len(s.asks) > 0 && s.reading < maxSupplyReads && s.debt == nil {
		a := s.asks[0]
		if s.asks = s.asks[1:]; s.queued() > maxSupplyQueue {
			transport.Send(a.conn, a.pull)
			continue
		}
		if a.pull.Chapter != s.chapter {
			s.chapter = a.pull.Chapter
			s.charge(chapterCost)
		}
		s.reading++
		s.source(a.ref, a.pull, s.charge, func(bundle []byte) {
			s.reading--
			transport.Send(a.conn, a.pull, bundle)
			s.charge(len(bundle))
			s.serve()
		})
	}
}

func (s *supplier) queued() (bytes int) {
	for _, c := range s.valve.Conns() {
		bytes += c.Queued()
	}
	return bytes
}

// Denial is nil if a peer may have whole bundles and checkpoints, which hold every topic. An admin
// may have the topics that its member does not read, since it is master of a broker that has them.
func Denial(c *identity.Cluster, p identity.Peer) error {
	if closure := identity.ReadingClosure(c, p); closure != nil && !p.Roles.Has(identity.Broker|identity.Admin) {
		return errors.New(closure.Reason)
	}
	if err := CertificateDenial(c, p); err != nil || p.Roles.Has(identity.Broker|identity.Admin) {
		return err
	}
	for _, topic := range c.Config.GetTopics() {
		if !c.MayRead(p.Member, wire.TopicID(topic.GetId())) {
			return fmt.Errorf("certificate %s may not read topic %s, and lacks the role admin", p.Name, topic.GetName())
		}
	}
	return nil
}

// CertificateDenial is the part of Denial that holds under any version of the configuration.
func CertificateDenial(c *identity.Cluster, p identity.Peer) error {
	switch {
	case c.Participant(p.Member):
		return fmt.Errorf("%s is a participant", c.Member(p.Member).GetName())
	case p.Roles.Has(identity.Broker):
		return nil
	case p.Limits != "":
		return fmt.Errorf("certificate %s is limited to %s", p.Name, p.Limits)
	case !p.Roles.Has(identity.Reader):
		return fmt.Errorf("certificate %s lacks the role reader", p.Name)
	}
	return nil
}
