package worker

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// MaxResultBytes bounds the results of one call, which share a batch with its commit.
	MaxResultBytes = batch.MaxEventBytes - batch.MaxCommitBytes
	// No call starts while a batch of results is on its way, and another as full is waiting.
	maxUnsentBytes = 2 * MaxResultBytes
)

// TooMany is the outcome of a call with so many events that their results do not fit in a batch. It comes again with fewer.
type TooMany int

func (n TooMany) Error() string {
	return fmt.Sprintf("the results of %d events do not fit in a batch", int(n))
}

// Results are what one call emitted, in the clear.
type Results struct {
	Events []lane.Fields
	Bytes  int // that they take in a batch
}

// callResults are those of the call that handled [from, to).
type callResults struct {
	Results
	lane     *Lane
	from, to uint64
	at       time.Time // when it returned
	turn     uint64    // counts the session's calls with results
}

// laneResults is what a lane has emitted and not committed.
type laneResults struct {
	results []callResults
	turn    uint64 // of its last call with any
	most    int    // events of a call, or 0 until one has emitted too much
	callEnd uint64 // no call goes across this offset
	unsure  bool   // its last commit may have been accepted unheard
}

// mostEvents bounds the lane's next call.
func (l *Lane) mostEvents() int {
	most := uint64(cmp.Or(l.most, math.MaxInt32))
	if l.done < l.callEnd {
		most = min(most, l.callEnd-l.done)
	}
	return int(most)
}

// keep takes what a call emitted, before its events are finished. It reports
// false if they were too many, so that the call must come again with fewer events.
func (l *Lane) keep(outcome error) bool {
	h, _ := errors.AsType[Handled](outcome)
	if tooMany, is := errors.AsType[TooMany](outcome); is {
		l.most = int(tooMany) / 2
		return false
	}
	if h.Events == l.most && h.Results.Bytes < MaxResultBytes/4 && len(h.Results.Events) < batch.MaxEvents/4 {
		l.most *= 2
	}
	if s := l.session; len(h.Results.Events) > 0 {
		s.turns, s.unsent = s.turns+1, s.unsent+h.Results.Bytes
		l.results, l.turn = append(l.results, callResults{h.Results, l, l.done, l.done + uint64(h.Events), s.pulse.now(), s.turns}), s.turns
		s.backedUp = s.backedUp || s.unsent >= maxUnsentBytes
		s.emitSoon()
	}
	return true
}

// hasResults reports whether only a batch may commit the lane.
func (l *Lane) hasResults() bool { return l.braid.firstResults() != nil }

// firstResults returns those of the earliest call of any strand, or nil.
func (b *braid) firstResults() (first *callResults) {
	for _, l := range b.strands {
		if len(l.results) > 0 && (first == nil || l.results[0].turn < first.turn) {
			first = &l.results[0]
		}
	}
	return first
}

func (b *braid) unsure() bool { return b.any(func(l *Lane) bool { return l.unsure }) }

// resultsIn returns those that some of one braid's strands have below their bounds, in the order of their calls.
func resultsIn(lanes []*Lane, bound func(*Lane) uint64) []callResults {
	all := slices.Clip(lanes[0].resultsTo(bound(lanes[0])))
	for _, l := range lanes[1:] {
		all = append(all, l.resultsTo(bound(l))...)
	}
	slices.SortFunc(all, func(a, b callResults) int { return cmp.Compare(a.turn, b.turn) })
	return all
}

// resultsTo returns those of the calls that end by an offset.
func (l *Lane) resultsTo(offset uint64) []callResults {
	n := 0
	for n < len(l.results) && l.results[n].to <= offset {
		n++
	}
	return l.results[:n]
}

// forgetResults is for calls that are committed, or never will be.
func (l *Lane) forgetResults(to uint64) {
	gone := l.resultsTo(to)
	for _, r := range gone {
		l.session.unsent -= r.Bytes
	}
	l.results = slices.Delete(l.results, 0, len(gone))
}

// endAtCall cuts an entry back to the start of any call with results that it would divide.
func (l *Lane) endAtCall(entry *wire.LaneCommit) {
	if rest := l.results[len(l.resultsTo(entry.Offset)):]; len(rest) > 0 && rest[0].from < entry.Offset {
		cut(entry, rest[0].from)
	}
}

// resumeCalls starts with the lanes that have waited longest, since the first few may take all the room again.
func (s *session) resumeCalls() {
	if s.backedUp && s.unsent < maxUnsentBytes {
		s.backedUp = false
		for _, l := range slices.SortedStableFunc(slices.Values(s.held()), func(a, b *Lane) int { return cmp.Compare(a.turn, b.turn) }) {
			s.holder.user.Wake(l)
		}
	}
}

// giveUp is for results that cannot be committed. Their calls have succeeded, so they may come again only in a
// new epoch, which tells the user to forget them. If the worker gets that epoch, no call of it goes across callEnd.
func (l *Lane) giveUp(callEnd uint64) {
	b := l.braid
	first, bounds := b.firstResults(), b.offsets((*Lane).Next)
	bounds[first.lane.place()], l.session.callEnds[l.strand] = first.from, callEnd
	ends := b.prefix(bounds)
	for place, strand := range b.strands {
		strand.forgetResults(strand.done)
		strand.done = ends[place]
		strand.rejections = slices.DeleteFunc(strand.rejections, func(r Rejection) bool { return r.Offset >= strand.done })
		strand.recountEntries()
		strand.released, strand.releasing = false, false
	}
	b.forgetSteps()
	l.Release()
}
