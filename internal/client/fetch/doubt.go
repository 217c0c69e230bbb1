package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// An event does not show its height, and its time shows nothing once block time has stepped back. One of the
// sources that vouched for it is honest, so it is no higher than the highest of them said. But that one may be
// the liar, so if a recovery went on from lower down, the brokers are asked where the lane ended there.
// A recovery may also have replaced the last blocks that it kept, so they are asked for the running hash too.

// askFor bounds one try at asking.
const askFor = 10 * time.Second

// reach is how far a lane was verified, and a height that those events are not above.
// It has no running hash if the consumer has only been told of the lane's end.
type reach struct {
	lane.Head
	height uint64
	keptBy uint64 // the term of the last recovery that is known to have kept it
}

func (r reach) verified() bool { return r.Chain != proof.Hash{} }

// noteVerified follows each release of a cursor's events.
func (h *History) noteVerified(c *cursor) {
	if topic := c.fetcher.cfg.Topic; h.lanes == nil || h.topic != topic {
		h.topic, h.lanes = topic, map[uint32]reach{}
	}
	r := h.lanes[c.number]
	if !r.verified() || c.end() > r.End {
		r.Head, r.keptBy = c.verifier.Verified(), 0
	}
	for _, t := range c.tracks {
		r.height = max(r.height, t.source.height)
	}
	h.lanes[c.number] = r
	h.time = max(h.time, c.ready[len(c.ready)-1].Origin.Time)
}

// doubted lists the lanes whose verified events may not all have been kept by a recovery, which may be nil.
func (h *History) doubted(first *wire.Recovery) (lanes []*wire.LaneRange) {
	for _, number := range slices.Sorted(maps.Keys(h.lanes)) {
		if r := h.lanes[number]; first != nil && r.keptBy != first.GetTerm() && (control.Recoveries{first}).MayHaveReplaced(0, r.height) {
			lanes = append(lanes, &wire.LaneRange{Lane: number, To: r.End})
		}
	}
	return lanes
}

// settleDoubts gives done what a recovery lost of the doubted lanes. That is empty if it lost nothing, and
// also if too few brokers answered, in which case the lanes stay doubted.
func (h *History) settleDoubts(c *client.Client, first *wire.Recovery, done func(how string)) (cancel func()) {
	s := &settling{h, query.NewClient(c), h.doubted(first), maps.Clone(h.lanes), first.GetHeight() - 1, first.GetTerm(), done}
	s.askEnds()
	return s.queries.Close
}

// settling is one try at asking about some lanes.
type settling struct {
	history *History
	queries *query.Client
	lanes   []*wire.LaneRange // that it is asking about
	seen    map[uint32]reach  // when it began
	kept    uint64            // the height that the cluster went on from
	term    uint64            // of the recovery
	done    func(how string)
}

func (s *settling) ask(q *wire.Query, answered func(*wire.QueryAnswer)) {
	q.Height = s.kept
	s.queries.Ask(q, askFor, func(result *wire.Attested, err error) {
		switch {
		case result == nil:
			s.finish("")
		case errors.Is(err, client.ErrInvalid) && q.GetEnds() != nil:
			s.askThirdRelease()
		case errors.Is(err, client.ErrTrimmed) && q.GetEnds() != nil && slices.ContainsFunc(s.lanes, s.hasHash):
			s.askHashes()
		case err != nil:
			s.cannotSay(err)
		default:
			answered(result.Answer)
		}
	})
}

func (s *settling) askEnds() {
	ends := &wire.OffsetsQuery{Topic: uint32(s.history.topic), Lanes: s.lanes, Chains: true}
	s.ask(&wire.Query{Question: &wire.Query_Ends{Ends: ends}}, func(a *wire.QueryAnswer) {
		if s.settles(a) {
			s.finish("")
		}
	})
}

// askHashes is for when retention has removed the blocks. Brokers still have the running hash at a lane's
// start, and that alone shows whether the events before it are the same. A bare end can be asked about only as before.
func (s *settling) askHashes() {
	bare := slices.DeleteFunc(slices.Clone(s.lanes), s.hasHash)
	s.lanes = slices.DeleteFunc(slices.Clone(s.lanes), func(r *wire.LaneRange) bool { return !s.hasHash(r) })
	now := &wire.OffsetsQuery{Topic: uint32(s.history.topic), Lanes: s.lanes, Time: math.MaxInt64, Chains: true}
	s.ask(&wire.Query{Question: &wire.Query_Offsets{Offsets: now}}, func(a *wire.QueryAnswer) {
		switch {
		case len(a.Chains) == 0: // the third release answered
			s.cannotSay(client.ErrTrimmed)
		case !s.settles(a):
		case len(bare) == 0:
			s.finish("")
		default:
			s.lanes = bare
			s.askEnds()
		}
	})
}

func (s *settling) hasHash(r *wire.LaneRange) bool { return s.seen[r.Lane].verified() }

// askThirdRelease is for brokers that can say only where the lanes end now, and which block has an event.
// They do not answer for an event that they lack, so the ends come first.
func (s *settling) askThirdRelease() {
	ends := &wire.OffsetsQuery{Topic: uint32(s.history.topic), Lanes: s.lanes, Time: math.MaxInt64}
	s.ask(&wire.Query{Question: &wire.Query_Offsets{Offsets: ends}}, func(a *wire.QueryAnswer) {
		if s.reaches(a.Offsets) {
			s.askLastEvents(s.lanes)
		}
	})
}

func (s *settling) askLastEvents(lanes []*wire.LaneRange) {
	if len(lanes) == 0 {
		s.finish("")
		return
	}
	r := lanes[0]
	if s.seen[r.Lane].height <= s.kept { // its block would tell nothing more
		s.clear(r)
		s.askLastEvents(lanes[1:])
		return
	}
	last := &wire.EventQuery{Topic: uint32(s.history.topic), Lane: r.Lane, Offset: r.To - 1}
	s.ask(&wire.Query{Question: &wire.Query_Event{Event: last}}, func(a *wire.QueryAnswer) {
		if a.Event == nil || a.Event.Height > s.kept {
			s.lose(r)
			return
		}
		s.clear(r)
		s.askLastEvents(lanes[1:])
	})
}

// settles clears the lanes if an answer bears them all out, and finishes if it does not.
func (s *settling) settles(a *wire.QueryAnswer) bool {
	if !s.reaches(a.Offsets) || !s.matches(a.Chains) {
		return false
	}
	for _, r := range s.lanes {
		s.clear(r)
	}
	return true
}

// reaches reports whether each lane's end is past what was verified, and finishes if one is not.
func (s *settling) reaches(ends []uint64) bool {
	for i, r := range s.lanes {
		if i >= len(ends) || ends[i] < r.To {
			s.lose(r)
			return false
		}
	}
	return true
}

// matches is reaches for the running hashes.
func (s *settling) matches(chains [][]byte) bool {
	for i, r := range s.lanes {
		if seen := s.seen[r.Lane]; seen.verified() && (i >= len(chains) || !bytes.Equal(chains[i], seen.Chain[:])) {
			s.lose(r)
			return false
		}
	}
	return true
}

func (s *settling) clear(r *wire.LaneRange) {
	if now := s.history.lanes[r.Lane]; now.Head == s.seen[r.Lane].Head { // or more came meanwhile
		s.history.lanes[r.Lane] = reach{now.Head, min(now.height, s.kept), s.term}
	}
}

func (s *settling) lose(r *wire.LaneRange) {
	s.finish(fmt.Sprintf("it had seen lane %d up to offset %d, and the cluster did not keep all of that", r.Lane, r.To))
}

func (s *settling) cannotSay(err error) {
	s.finish(fmt.Sprintf("the cluster went on from block %d, and the brokers cannot say whether its last events were kept (%v)", s.kept, err))
}

func (s *settling) finish(how string) {
	s.queries.Close()
	s.done(how)
}
