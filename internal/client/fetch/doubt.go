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

// A recovery's height does not show that it kept an event. The sources may have misstated the event's height, and its block
// may have been an old lock, decided by an earlier recovery that no list has since this one undid it. So after any
// recovery the brokers are asked where each lane ended, and for its running hash there.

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
	h.group = c.fetcher.cfg.Group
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

// doubted lists the lanes that a recovery, which may be nil, is not yet known to have kept.
func (h *History) doubted(first *wire.Recovery) (lanes []*wire.LaneRange) {
	for _, number := range slices.Sorted(maps.Keys(h.lanes)) {
		if r := h.lanes[number]; first != nil && r.keptBy != first.GetTerm() {
			lanes = append(lanes, &wire.LaneRange{Lane: number, To: r.End})
		}
	}
	return lanes
}

// settleDoubts gives done what a later history lacks of the doubted lanes. That is empty if it lacks nothing, and
// also if too few brokers answered, in which case the lanes stay doubted.
func (h *History) settleDoubts(c *client.Client, later control.Recoveries, done func(how string)) (cancel func()) {
	first, _ := later.After(h.term)
	s := &settling{
		history: h, client: c, queries: query.NewClient(c), lanes: h.doubted(first), seen: maps.Clone(h.lanes),
		kept: first.GetHeight() - 1, term: first.GetTerm(), latest: later.Term(), done: done,
	}
	s.askEnds()
	return s.queries.Close
}

// settling is one try at asking about some lanes.
type settling struct {
	history *History
	client  *client.Client
	queries *query.Client
	lanes   []*wire.LaneRange // that it is asking about
	seen    map[uint32]reach  // when it began
	kept    uint64            // the height that the cluster went on from
	term    uint64            // of the recovery
	latest  uint64            // the term of the last one
	done    func(how string)
}

func (s *settling) ask(q *wire.Query, answered func(*wire.QueryAnswer)) {
	q.Height = s.kept
	s.queries.Ask(q, askFor, func(result *wire.Attested, err error) {
		switch {
		case result == nil:
			s.timeOut()
		case errors.Is(err, client.ErrTrimmed):
			s.askStarts(q.GetEnds() != nil)
		case err != nil:
			if s.excuses(s.lanes, err) {
				s.finish("")
			}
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

// askStarts is for when retention has removed an answer. It finds the lanes that can still be compared, which
// are those with a running hash at or past their start. first is false if that was tried, and more has expired since.
func (s *settling) askStarts(first bool) {
	starts := &wire.OffsetsQuery{Topic: uint32(s.history.topic)}
	for _, r := range s.lanes {
		starts.Lanes = append(starts.Lanes, &wire.LaneRange{Lane: r.Lane, From: r.To, To: r.To + 1})
	}
	s.ask(&wire.Query{Question: &wire.Query_Offsets{Offsets: starts}}, func(a *wire.QueryAnswer) {
		var gone, left []*wire.LaneRange
		for i, r := range s.lanes {
			if i >= len(a.Offsets) || a.Offsets[i] > r.To || !s.hasHash(r) && s.passed(r) {
				gone = append(gone, r)
			} else {
				left = append(left, r)
			}
		}
		if worthAsking := len(gone) > 0 || first && slices.ContainsFunc(left, s.hasHash); !worthAsking {
			gone, left = left, nil
		}
		if s.excuses(gone, client.ErrTrimmed) {
			s.lanes = left
			s.askHashes()
		}
	})
}

// askHashes needs no block. The running hash alone shows whether the events before it are the same.
// A bare end can be asked about only as before.
func (s *settling) askHashes() {
	bare := slices.DeleteFunc(slices.Clone(s.lanes), s.hasHash)
	hashed := slices.DeleteFunc(slices.Clone(s.lanes), func(r *wire.LaneRange) bool { return !s.hasHash(r) })
	now := &wire.OffsetsQuery{Topic: uint32(s.history.topic), Lanes: hashed, Time: math.MaxInt64, Chains: true}
	s.ask(&wire.Query{Question: &wire.Query_Offsets{Offsets: now}}, func(a *wire.QueryAnswer) {
		if s.lanes = hashed; s.settles(a) {
			s.lanes = bare
			s.askEnds()
		}
	})
}

func (s *settling) hasHash(r *wire.LaneRange) bool { return s.seen[r.Lane].verified() }

// passed reports whether the sources went so far past a lane's events, in one history, that those were in no old lock.
func (s *settling) passed(r *wire.LaneRange) bool {
	height, reached := s.seen[r.Lane].height, s.history.height
	return height < reached && reached-height >= control.Redecided
}

// excuses clears lanes that the brokers cannot compare if the sources had passed them all, and finishes if not.
func (s *settling) excuses(lanes []*wire.LaneRange, why error) bool {
	for _, r := range lanes {
		if !s.passed(r) {
			s.finish(fmt.Sprintf("the cluster went on from block %d, and the brokers cannot say whether its last events were kept (%v)", s.kept, why))
			return false
		}
		s.clear(r)
	}
	return true
}

// timeOut ends a try with no answer. Brokers give none if they lack one place, and a worker has old ones that they may never
// get back. So those that the sources had passed count as kept, as they would once expired, and the next try asks about the rest.
func (s *settling) timeOut() {
	for number := range s.seen {
		if r := (&wire.LaneRange{Lane: number}); s.passed(r) {
			s.clear(r)
		}
	}
	s.finish("")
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

func (s *settling) finish(how string) {
	s.queries.Close()
	s.done(how)
}
