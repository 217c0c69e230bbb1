package batchsize

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	defaultStallAge = 5 * time.Second
	defaultMaxBatch = 1024
)

var defaultBrief = BriefCall(&wire.Group{StallAge: int64(defaultStallAge), HandoffDeadline: int64(10 * time.Second)})

// sizedCalls plays a handler on lanes that have a backlog.
type sizedCalls struct{ Limits }

func (s *sizedCalls) next(lane uint32) int { return min(s.Most(lane), defaultMaxBatch) }

// calls makes so many on lane 0.
func (s *sizedCalls) calls(n int, fixed, each time.Duration) (largest, total int) {
	for range n {
		events := s.next(0)
		s.Handled(0, events, fixed+time.Duration(events)*each, defaultBrief)
		largest, total = max(largest, events), total+events
	}
	return largest, total
}

func TestBatchesShrinkAfterACutOnlyAsFarAsThatShortensCalls(t *testing.T) {
	const full = defaultMaxBatch
	for name, c := range map[string]struct {
		fixed, each          time.Duration
		worked               bool // full batches have succeeded before the cut
		first, other, settle int  // the next size, another lane's, and the one that it comes to
	}{
		"quick calls":              {time.Millisecond, time.Microsecond, true, 1, 1, full},
		"slow events":              {time.Millisecond, 100 * time.Millisecond, false, 1, 1, 6},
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
		s.CutOff(0, full, defaultBrief)
		first, other := s.next(0), s.next(1)
		for range 20 {
			s.calls(1, c.fixed, c.each)
			s.Handled(1, s.next(1), time.Millisecond, defaultBrief)
		}
		if first != c.first || other != c.other || s.next(0) != c.settle {
			t.Errorf("%s: %d events, %d in another lane, and %d in the end", name, first, other, s.next(0))
		}
	}
}

// A burst or a pause leaves a full batch, in which each of the lane's next f+1 owners would be cut off.
func TestAWorkerThatKnowsItsPaceBeginsNoCallThatOutlastsTheStallAge(t *testing.T) {
	const each = 20 * time.Millisecond
	var s sizedCalls
	s.calls(3, time.Millisecond, 0) // it was quick once
	for i := range 100 {
		s.Handled(0, 1+i%3, time.Duration(1+i%3)*each, defaultBrief)
	}
	for lane := range uint32(2) {
		if takes := time.Duration(s.next(lane)) * each; takes > defaultStallAge/5 {
			t.Errorf("its next call for lane %d may take %v", lane, takes)
		}
	}
}

func TestBatchesGrowAgainThoughCallsAreNoLongerAsQuickAsTheQuickest(t *testing.T) {
	var s sizedCalls
	s.CutOff(0, defaultMaxBatch, defaultBrief)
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
	s.CutOff(0, defaultMaxBatch, defaultBrief)
	cuts := 0
	for range 1000 {
		call := timedCall{s.next(0), time.Millisecond}
		for range call.events {
			call.took += time.Duration(random.IntN(2)) * time.Second / 2
		}
		if call.took > defaultStallAge {
			cuts++
			s.CutOff(0, call.events, defaultBrief)
		} else {
			s.Handled(0, call.events, call.took, defaultBrief)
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
			s.Handled(0, events, took, defaultBrief)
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
