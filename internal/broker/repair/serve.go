package repair

import (
	"errors"
	"slices"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// What one peer's asks may cost this broker.
const (
	serveRate  = 32 << 20 // bytes a second
	serveBurst = 16 << 20
	// minAskCost covers opening a chapter, which even the smallest ask can cause.
	minAskCost = 512 << 10
)

var errTooMany = errors.New("an ask names too many bundles")

// server answers one peer, one ask at a time.
type server struct {
	cfg       *Config
	conn      transport.Conn
	allowance *rate.Limiter
	asks      []*wire.RepairAsk
	busy      bool
	// The checkpoint being sent stays in memory, since newer ones soon replace its file.
	// Only the work of the ask in hand touches these.
	pinned       []byte
	pinnedHeight uint64
}

func serve(cfg *Config) {
	var servers wire.PerMember[server]
	cfg.Network.Serve(cfg.Loop, Channel, func(c transport.Conn) transport.Handler {
		return servers.OrNew(c.Peer().Member, func() *server { return &server{cfg: cfg, allowance: rate.NewLimiter(serveRate, serveBurst)} }).open(c)
	})
}

func (s *server) open(c transport.Conn) transport.Handler {
	if s.conn != nil {
		s.conn.Close()
	}
	s.conn, s.asks = c, nil
	return transport.Handler{
		Receive: transport.Decoding(func(m *wire.RepairAsk, _ []byte) (func(), error) {
			if len(m.Bundles) > maxBundlesAsked {
				return nil, errTooMany
			}
			return func() {
				if c != s.conn || len(s.asks) >= maxAsked {
					c.Close()
					return
				}
				s.asks = append(s.asks, m)
				s.next()
			}, nil
		}),
	}
}

func (s *server) next() {
	if s.busy || len(s.asks) == 0 {
		return
	}
	m, c, l := s.asks[0], s.conn, s.cfg.Loop
	s.asks, s.busy = s.asks[1:], true
	r := &reply{}
	send := func() {
		transport.Send(c, &r.head, r.body...)
		l.After(fair.Spend(s.allowance, l.Now(), max(r.extraCost+transport.BodySize(r.body), minAskCost)), func() {
			s.busy = false
			s.next()
		})
	}
	// A member that lists stores supplies bundles from those alone.
	if m.Kind == wire.RepairAsk_BUNDLES && len(s.cfg.Trust.Cluster().Stores(s.cfg.Notary.Member)) == 0 {
		s.readBundles(m, r, send)
	} else {
		l.Go(func() { s.read(m, r) }, send)
	}
}

func (s *server) readBundles(m *wire.RepairAsk, r *reply, done func()) {
	var names []payloads.Name
	// Whatever the error, they cannot be had here.
	s.cfg.Loop.Go(func() { names, _ = s.cfg.Store.NamesIn(m.Height, m.Bundles) }, func() {
		count, _ := onePiece(names, maxBundlesAsked)
		s.cfg.Stores.Read(s.cfg.Loop, payloads.Wholes(names[:count]), func(found [][]byte) {
			for _, bundle := range found {
				r.head.Sizes = append(r.head.Sizes, uint32(r.add(bundle, nil)))
			}
			done()
		})
	})
}

type reply struct {
	head      wire.RepairAnswer
	body      [][]byte
	extraCost int
}

// add leaves out what could not be read: whatever the error, it cannot be had here.
func (r *reply) add(b []byte, err error) int {
	if err != nil {
		return 0
	}
	r.body = append(r.body, b)
	return len(b)
}

// read blocks.
func (s *server) read(m *wire.RepairAsk, r *reply) {
	st := s.cfg.Store
	switch m.Kind {
	case wire.RepairAsk_OFFER:
		offer := &wire.CheckpointOffer{Settled: st.Settled()}
		for _, o := range st.Offers() {
			offer.Checkpoints = append(offer.Checkpoints, o.Wire())
		}
		r.head.Offer = s.cfg.Notary.Sign(DomainOffer, offer)
		changes := s.cfg.MembersChanges()
		if i := slices.IndexFunc(changes, func(c *wire.MembersChange) bool { return c.Version > m.Version }); i >= 0 {
			r.head.Change = changes[i]
		}
	case wire.RepairAsk_CHECKPOINT:
		s.readCheckpoint(m, r)
	case wire.RepairAsk_SUMMARY:
		if summary, err := st.Summary(wire.TopicID(m.Topic), m.Height); err == nil {
			r.add(summary.Bytes, nil)
		}
	case wire.RepairAsk_PIECE:
		r.add(st.ReadPiece(wire.TopicID(m.Topic), m.Height, int(m.Piece)))
	}
}

func (s *server) readCheckpoint(m *wire.RepairAsk, r *reply) {
	if s.pinned == nil || s.pinnedHeight != m.Height {
		snapshot, err := s.cfg.Store.ReadCheckpoint(m.Height)
		if err != nil {
			return
		}
		s.pinned, s.pinnedHeight = snapshot.Bytes(), m.Height
		r.extraCost = len(s.pinned)
	}
	rest := s.pinned[min(int(m.Piece)*pieceSize, len(s.pinned)):]
	if r.add(rest[:min(len(rest), pieceSize)], nil) == len(rest) {
		s.pinned = nil
	}
}
