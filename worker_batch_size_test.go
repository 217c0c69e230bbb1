package tallylog

import (
	"testing"
	"time"
)

func TestBatchesShrinkAfterACutOnlyAsFarAsThatShortensCalls(t *testing.T) {
	const deadline, full = 10 * time.Second, defaultMaxBatch
	for name, c := range map[string]struct {
		fixed, each          time.Duration
		worked               bool // a full batch has succeeded before the cut
		first, other, settle int  // the next size, another lane's, and the one that it comes to
	}{
		"quick calls":              {time.Millisecond, time.Microsecond, true, 1, 1, full},
		"slow events":              {time.Millisecond, 100 * time.Millisecond, false, 1, 1, 32},
		"very slow events":         {time.Millisecond, 8 * time.Second, false, 1, 1, 2},
		"slow whatever their size": {20 * time.Second, time.Microsecond, true, full / 2, full, full},
		"that, cut at once":        {20 * time.Second, time.Microsecond, false, 1, 1, full},
	} {
		var sizes batchSizes
		next := func(lane uint32) int { return min(sizes.most(lane), full) }
		call := func() { sizes.handled(0, next(0), c.fixed+time.Duration(next(0))*c.each, deadline) }
		if c.worked {
			call()
		}
		if next(0) != full {
			t.Errorf("%s: %d events before any cut", name, next(0))
		}
		sizes.cutOff(0, full, deadline)
		first, other := next(0), next(1)
		for range 20 {
			call()
			sizes.handled(1, next(1), time.Millisecond, deadline)
		}
		if first != c.first || other != c.other || next(0) != c.settle {
			t.Errorf("%s: %d events, %d in another lane, and %d in the end", name, first, other, next(0))
		}
	}
}

func TestBatchesGrowAgainThoughCallsAreNoLongerAsQuickAsTheQuickest(t *testing.T) {
	const deadline, full = 10 * time.Second, defaultMaxBatch
	var sizes batchSizes
	calls := func(n int, fixed, each time.Duration) (largest, total int) {
		for range n {
			events := min(sizes.most(0), full)
			sizes.handled(0, events, fixed+time.Duration(events)*each, deadline)
			largest, total = max(largest, events), total+events
		}
		return largest, total
	}
	sizes.cutOff(0, full, deadline)
	calls(1, time.Millisecond, 0)
	if largest, total := calls(900, time.Millisecond, 3*time.Second); largest != 2 || total < 1700 {
		t.Errorf("while each event was slow, calls had up to %d events, and %d in all", largest, total)
	}
	calls(20, 3*time.Second, time.Microsecond)
	if _, total := calls(100, 3*time.Second, time.Microsecond); total != 100*full {
		t.Errorf("once more events cost nothing, 100 calls had %d", total)
	}
}
