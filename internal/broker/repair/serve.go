package repair

import (
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// What one peer's asks may cost this broker.
const (
	serveBurst = 16 << 20
	// minAskCost covers opening a chapter, which even the smallest ask can cause.
	minAskCost = 512 << 10
	// maxFollowers is how many a member may have connected at once.
	maxFollowers = 8
)

var errTooMany = errors.New("an ask names too many bundles")

// server answers one member on one channel, one ask at a time.
type server struct {
	cfg       *Config
	conns     []transport.Conn // oldest first
	allowance *rate.Limiter
	asks      []asked
	busy      bool
	// The checkpoint being sent stays in memory, since newer ones soon replace its file.
	// Only the work of the ask in hand touches these.
	pinned       []byte
	pinnedHeight uint64
}

type asked struct {
	*wire.RepairAsk
	conn transport.Conn
}

// serve keeps the newest few of each member's connections.
func serve(cfg *Config, ch transport.Channel, conns int) {
	var servers wire.PerMember[server]
	cfg.Network.Serve(cfg.Loop, ch, func(c transport.Conn) transport.Handler {
		s := servers.OrNew(c.Peer().Member, func() *server { return &server{cfg: cfg, allowance: rate.NewLimiter(pull.HistoryRate, serveBurst)} })
		if len(s.conns) == conns {
			s.drop(s.conns[0])
		}
		return s.open(c)
	})
}

func (s *server) open(c transport.Conn) transport.Handler {
	s.conns = append(s.conns, c)
	return transport.Handler{
		Receive: transport.Decoding(func(m *wire.RepairAsk, _ []byte) (func(), error) {
			if len(m.Bundles) > maxBundlesAsked {
				return nil, errTooMany
			}
			return func() {
				if quorum.Count(s.asks, func(a asked) bool { return a.conn == c }) >= maxAsked || !slices.Contains(s.conns, c) {
					s.drop(c)
					return
				}
				s.asks = append(s.asks, asked{m, c})
				s.next()
			}, pull.Denial(s.cfg.Trust.Cluster(), c.Peer())
		}),
		Closed: func(error) { s.drop(c) },
	}
}

func (s *server) drop(c transport.Conn) {
	c.Close()
	s.conns = slices.DeleteFunc(s.conns, func(other transport.Conn) bool { return other == c })
	s.asks = slices.DeleteFunc(s.asks, func(a asked) bool { return a.conn == c })
}

func (s *server) next() {
	if s.busy || len(s.asks) == 0 {
		return
	}
	m, c, l := s.asks[0].RepairAsk, s.asks[0].conn, s.cfg.Loop
	s.asks, s.busy = s.asks[1:], true
	r := &reply{}
	send := func() {
		transport.Send(c, &r.head, r.body...)
		var wait time.Duration
		if cost := max(r.extraCost+transport.BodySize(r.body), minAskCost); m.Kind == wire.RepairAsk_BUNDLES || m.Kind == wire.RepairAsk_BUNDLE_REMAINS {
			wait = fair.Spend(s.allowance, l.Now(), s.cfg.Spare.Owed(l.Now(), cost))
		} else if !s.cfg.Spare.Covers(l.Now(), cost) { // a broker may need these to vote
			wait = fair.Spend(s.allowance, l.Now(), cost)
		}
		l.After(wait, func() {
			s.busy = false
			s.next()
		})
	}
	switch {
	case m.Kind == wire.RepairAsk_BUNDLES && !s.cfg.listsStores(): // a member that lists stores supplies bundles from those alone
		s.readBundles(m, payloads.Wholes, r, send)
	case m.Kind == wire.RepairAsk_BUNDLE_REMAINS:
		s.readBundles(m, payloads.Remains, r, send)
	case m.Kind == wire.RepairAsk_LOOSE_REMAINS && len(m.Ref) == chapter.RefSize:
		payloads.LooseRemains(l, s.cfg.Stores, chapter.RefAt(m.Ref), func(remains []byte) {
			r.add(remains, nil)
			send()
		})
	case m.Kind == wire.RepairAsk_DECISIONS && s.cfg.Decisions != nil:
		s.cfg.Decisions(m.Height, func(decisions []*wire.Agreement) {
			l.Post(func() {
				l.Go(func() { r.add(wire.Encode(&wire.OrderDecisions{Decisions: decisions}), nil) }, send)
			})
		})
	default:
		l.Go(func() { s.read(m, r) }, send)
	}
}

func (s *server) readBundles(m *wire.RepairAsk, parts func([]payloads.Name) []payloads.Part, r *reply, done func()) {
	var names []payloads.Name
	// Whatever the error, they cannot be had here.
	s.cfg.Loop.Go(func() { names, _ = s.cfg.Store.NamesIn(m.Height, m.Bundles) }, func() {
		count := onePiece(names, maxBundlesAsked)
		s.cfg.Stores.Read(s.cfg.Loop, parts(names[:count]), func(found [][]byte) {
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
		r.head.Offer = s.cfg.Notary.In(s.cfg.Trust.Cluster().Era()).Sign(DomainOffer, offer)
		changes := s.cfg.MembersChanges()
		if i := slices.IndexFunc(changes, func(c *wire.MembersChange) bool { return c.Version > m.Version }); i >= 0 {
			r.head.Change = changes[i]
		}
	case wire.RepairAsk_CHECKPOINT:
		s.readCheckpoint(m, r)
	default:
		r.addIndex(st, m)
	}
}

// addIndex blocks, and answers an ask for part of a chapter or extract.
func (r *reply) addIndex(st *datadir.Dir, m *wire.RepairAsk) {
	switch m.Kind {
	case wire.RepairAsk_SUMMARY:
		if summary, err := st.Summary(wire.TopicID(m.Topic), m.Height); err == nil {
			r.add(summary.Bytes, nil)
		}
	case wire.RepairAsk_PIECE:
		r.add(st.ReadPiece(wire.TopicID(m.Topic), m.Height, int(m.Piece)))
	case wire.RepairAsk_INDEX_REMAINS:
		r.add(remainsOf(st, m), nil)
	}
}

// remainsOf blocks.
func remainsOf(st *datadir.Dir, m *wire.RepairAsk) []byte {
	b := st.Remains(wire.TopicID(m.Topic), m.Height, min(max(m.Offset, 0), math.MaxInt64-pieceSize), int64(min(m.Length, pieceSize)))
	return b[:min(len(b), maxAnswer)]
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
