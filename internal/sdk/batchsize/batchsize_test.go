package batchsize

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/group/stall"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	defaultStallAge = 5 * time.Second
	defaultMaxBatch = 1024
)

var (
	defaultGroup  = &wire.Group{StallAge: int64(defaultStallAge), HandoffDeadline: int64(10 * time.Second)}
	defaultBudget = BudgetOf(defaultGroup, identity.EighthRules)
	defaultNotice = time.Duration(stall.Notice(defaultGroup))
)

// sizedCalls plays a handler on lanes that have a backlog.
type sizedCalls struct{ Limits }

func (s *sizedCalls) next(number uint32) int {
	return min(s.Most(lane.ID{Number: number}, 0), defaultMaxBatch)
}

// calls makes so many on lane 0.
func (s *sizedCalls) calls(n int, fixed, each time.Duration) (largest, total int) {
	for range n {
		events := s.next(0)
		s.Handled(lane.ID{}, events, fixed+time.Duration(events)*each, defaultBudget)
		largest, total = max(largest, events), total+events
	}
	return largest, total
}

func TestBatchesShrinkAfterACutOnlyAsFarAsThatShortensCalls(t *testing.T) {
	const full = defaultMaxBatch
	for name, c := range map[string]struct {
		fixed, each          time.Duration
		worked               bool // full batches have succeeded before the cut
		first, other, settle int  // the next size, another lane's, and the largest that it comes to
	}{
		"quick calls":              {time.Millisecond, time.Microsecond, true, 1, full, full},
		"slow events":              {time.Millisecond, 100 * time.Millisecond, false, 1, 1, 22},
		"very slow events":         {time.Millisecond, 8 * time.Second, false, 1, 1, 1},
		"slow whatever their size": {20 * time.Second, time.Microsecond, true, full / 2, full, full},
		"that, cut at once":        {20 * time.Second, time.Microsecond, false, 1, 1, full},
	} {
		var s sizedCalls
		if c.worked {
			if largest, _ := s.calls(8, c.fixed, c.each); largest != full {
				t.Errorf("%s: %d events before any cut", name, largest)
			}
		}
		s.CutOff(lane.ID{}, 0, full, defaultBudget)
		first, other := s.next(0), s.next(1)
		for range 20 {
			s.calls(1, c.fixed, c.each)
			s.Handled(lane.ID{Number: 1}, s.next(1), time.Millisecond, defaultBudget)
		}
		if settled, _ := s.calls(keptCalls, c.fixed, c.each); first != c.first || other != c.other || settled != c.settle {
			t.Errorf("%s: %d events, %d in another lane, and %d in the end", name, first, other, settled)
		}
	}
}

// A burst or a pause leaves a full batch, in which each of the lane's next f+1 owners would be cut off.
func TestAWorkerThatKnowsItsPaceBeginsNoCallThatOutlastsTheStallAge(t *testing.T) {
	const each = 20 * time.Millisecond
	var s sizedCalls
	s.calls(3, time.Millisecond, 0) // it was quick once
	for i := range 100 {
		s.Handled(lane.ID{}, 1+i%3, time.Duration(1+i%3)*each, defaultBudget)
	}
	for number := range uint32(2) {
		if takes := time.Duration(s.next(number)) * each; takes > defaultStallAge/5 {
			t.Errorf("its next call for lane %d may take %v", number, takes)
		}
	}
}

func TestBatchesGrowAgainThoughCallsAreNoLongerAsQuickAsTheQuickest(t *testing.T) {
	var s sizedCalls
	s.CutOff(lane.ID{}, 0, defaultMaxBatch, defaultBudget)
	s.calls(1, time.Millisecond, 0)
	if largest, _ := s.calls(900, time.Millisecond, 3*time.Second); largest != 2 {
		t.Errorf("while each event was slow, calls had up to %d events", largest)
	}
	s.calls(20, 3*time.Second, time.Microsecond)
	if _, total := s.calls(100, 3*time.Second, time.Microsecond); total != 100*defaultMaxBatch {
		t.Errorf("once more events cost nothing, 100 calls had %d", total)
	}
}

// Half of the events are passed over at once, and the others take half a second.
func TestQuickEventsAmongSlowOnesDoNotHaveAWorkerCutOffAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var s sizedCalls
	s.CutOff(lane.ID{}, 0, defaultMaxBatch, defaultBudget)
	cuts := 0
	for range 1000 {
		call := timedCall{s.next(0), time.Millisecond}
		for range call.events {
			call.took += time.Duration(random.IntN(2)) * time.Second / 2
		}
		if call.took > defaultStallAge {
			cuts++
			s.CutOff(lane.ID{}, 0, call.events, defaultBudget)
		} else {
			s.Handled(lane.ID{}, call.events, call.took, defaultBudget)
		}
	}
	if cuts > 0 {
		t.Errorf("%d calls of 1,000 were cut off", cuts)
	}
}

func TestAHandlerWithALongFixedTimeSoonGetsFullBatches(t *testing.T) {
	for _, c := range [][2]time.Duration{{100 * time.Millisecond, 700 * time.Millisecond}, {0, time.Second}, {time.Second, time.Second}} {
		var s sizedCalls
		_, first := s.calls(1, c[0], 0)
		_, total := s.calls(8, c[1], 0)
		if t.Logf("%v: %d events in nine calls", c, first+total); total < 5*defaultMaxBatch {
			t.Errorf("calls of %v: eight had %d events", c, total)
		}
	}
}

func TestUnevenCallsNeitherStarveAFixedTimeNorLetSlowEventsOutlastTheStallAge(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	play := func(fixed, each time.Duration) (longest time.Duration, total int) {
		var s sizedCalls
		for i := range 1000 {
			events := s.next(0)
			took := time.Duration(float64(fixed+time.Duration(events)*each) * (0.5 + random.Float64()))
			if i%10 == 9 && fixed > 0 {
				took = 0
			}
			s.Handled(lane.ID{}, events, took, defaultBudget)
			longest, total = max(longest, took), total+events
		}
		return longest, total
	}
	_, total := play(time.Second, 0)
	longest, _ := play(0, 20*time.Millisecond)
	if t.Logf("%d events a call, and %v at most", total/1000, longest); total < 1000*defaultMaxBatch*2/3 || longest > defaultStallAge {
		t.Error("want two thirds of a full batch, and no call beyond the stall age")
	}
}

// With full batches, each of these handlers would settle at calls of the given length.
func TestAHandlerThatCouldKeepUpDoes(t *testing.T) {
	for fixed := 100 * time.Millisecond; fixed <= 2*time.Second; fixed += 100 * time.Millisecond {
		for settles := fixed; settles <= max(2*time.Second, fixed+800*time.Millisecond); settles += 100 * time.Millisecond {
			for _, rate := range []float64{10, 33, 100, 250, 350} {
				each := time.Duration(float64(settles-fixed) / (rate * settles.Seconds()))
				var s sizedCalls
				var longest time.Duration
				waiting := 1.0
				for range 1000 {
					events := min(max(int(waiting), 1), s.next(0))
					took := fixed + time.Duration(events)*each
					s.Handled(lane.ID{}, events, took, defaultBudget)
					waiting, longest = waiting-float64(events)+rate*took.Seconds(), max(longest, took)
				}
				if waiting > rate*defaultStallAge.Seconds() || longest > defaultNotice {
					t.Errorf("%v and %v an event, at %v a second: %.0f wait, and a call took %v", fixed, each, rate, waiting, longest)
				}
			}
		}
	}
}

func TestNoCallInABacklogOutlastsTheNotice(t *testing.T) {
	for fixed := time.Duration(0); fixed <= 2*time.Second; fixed += 100 * time.Millisecond {
		for each := 100 * time.Microsecond; fixed+firstBatch*each <= defaultNotice; each += each / 8 {
			var s sizedCalls
			if largest, _ := s.calls(100, fixed, each); fixed+time.Duration(largest)*each > defaultNotice {
				t.Errorf("%v and %v an event: a call had %d", fixed, each, largest)
			}
		}
	}
}

// Before the vote, a stalled lane's owner has only a fifth of the stall age.
func TestCallsAreLongerOnlyUnderTheEighthRules(t *testing.T) {
	const each = 20 * time.Millisecond
	var s Limits
	for range 100 {
		events := s.Most(lane.ID{}, 0)
		if s.Handled(lane.ID{}, events, time.Duration(events)*each, BudgetOf(defaultGroup, identity.SeventhRules)); time.Duration(events)*each > defaultStallAge/5 {
			t.Fatalf("a call had %d events", events)
		}
	}
}

func TestACutIsForgottenIfAnotherWorkerGotPastItsEvents(t *testing.T) {
	var s Limits
	s.CutOff(lane.ID{}, 100, 10, defaultBudget)
	if again, past := s.Most(lane.ID{}, 109), s.Most(lane.ID{}, 110); again != 1 || past != firstBatch {
		t.Errorf("a call may have %d of the same events, and %d of later ones", again, past)
	}
}

// Lanes get their first events one after another, and each call waits for those before it.
func TestAQueueForConnectionsThatBuildsUpShrinksNoBatch(t *testing.T) {
	var s sizedCalls
	for number := range uint32(512) {
		s.next(number)
		s.Handled(lane.ID{Number: number}, 1, time.Duration(1+number)*5*time.Millisecond, defaultBudget)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for turn := range 20 {
		for number := range uint32(512) {
			events := 8 + random.IntN(8)
			if s.next(number) < events {
				t.Fatalf("at turn %d, lane %d may have %d of its %d events", turn, number, s.next(number), events)
			}
			s.Handled(lane.ID{Number: number}, events, 2600*time.Millisecond, defaultBudget)
		}
	}
}

func TestOneTopicsCallsDoNotSizeAnothers(t *testing.T) {
	var s sizedCalls
	if s.calls(8, time.Millisecond, 0); s.next(1) != defaultMaxBatch || s.Most(lane.ID{Topic: 1}, 0) != firstBatch {
		t.Errorf("another lane may have %d events, and another topic %d", s.next(1), s.Most(lane.ID{Topic: 1}, 0))
	}
}

func TestFewCallsOutlastAHandlersOwnDeadline(t *testing.T) {
	for _, deadline := range []time.Duration{100 * time.Millisecond, time.Second, 2 * time.Second} {
		var s sizedCalls
		s.calls(8, time.Millisecond, 0)
		var lost, used time.Duration
		for range 200 {
			events := s.next(0)
			if took := time.Duration(events) * 5 * time.Millisecond; took > deadline {
				lost += deadline
				s.Failed(lane.ID{}, events, deadline)
			} else {
				used += took
				s.Handled(lane.ID{}, events, took, defaultBudget)
			}
		}
		if lost > used/8 {
			t.Errorf("with a deadline of %v, calls that timed out took %v and the others %v", deadline, lost, used)
		}
	}
}

func TestBatchesSoonGrowAgainAfterFailuresThatTheirSizeDidNotCause(t *testing.T) {
	for _, fails := range []time.Duration{time.Millisecond, 5 * time.Second} {
		var s sizedCalls
		s.calls(8, time.Second, 0)
		for range 20 {
			s.Failed(lane.ID{}, s.next(0), fails)
		}
		if largest, _ := s.calls(7, time.Second, 0); largest != defaultMaxBatch {
			t.Errorf("after failures that took %v, seven calls had up to %d events", fails, largest)
		}
	}
}

func TestOnlyAnErrorThatComesAgainShrinksBatches(t *testing.T) {
	var s sizedCalls
	s.calls(8, 300*time.Millisecond, time.Microsecond)
	for offset := range uint64(20) {
		for range chanceErrors {
			s.Erred(lane.ID{}, offset, s.next(0), 300*time.Millisecond)
		}
	}
	if s.next(0) != defaultMaxBatch {
		t.Fatalf("after errors by chance, a call may have %d events", s.next(0))
	}
	if s.Erred(lane.ID{}, 19, defaultMaxBatch, 300*time.Millisecond); s.next(0) != defaultMaxBatch/2 {
		t.Errorf("after three at one offset, a call may have %d events", s.next(0))
	}
}

func BenchmarkCall(b *testing.B) {
	var s sizedCalls
	for b.Loop() {
		s.calls(1, time.Millisecond, time.Microsecond)
	}
}
