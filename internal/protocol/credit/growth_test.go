package credit

import (
	"slices"
	"testing"
	"time"
)

// grow plays a minute of a cluster that gets through so many batches a second, and returns the last paces and the longest queue of its second half.
func grow(capacity float64, busy ...float64) (paces []time.Duration, longest time.Duration) {
	var g Growth
	var queue time.Duration
	for count := range 240 {
		paces, _ = g.Paces(120_000, 2, busy, queue)
		for i, pace := range paces {
			queue += seconds(busy[i] / pace.Seconds() / capacity * CountEvery.Seconds())
		}
		if queue = max(queue-CountEvery, 0); count >= 120 {
			longest = max(longest, queue)
		}
	}
	return paces, longest
}

func TestTheBudgetFollowsWhatTheClusterCanDo(t *testing.T) {
	crowd := slices.Repeat([]float64{2000}, 7)
	if paces, queue := grow(1e6, crowd...); paces[0].Round(ms) != crowdPace || queue > 0 {
		t.Errorf("a quick cluster has a pace of %v, and a queue of %v", paces[0], queue)
	}
	fixed := BudgetPaces(120_000, crowd)[0]
	for capacity := 150_000.0; capacity < 450_000; capacity += 50_000 {
		if _, queue := grow(capacity, crowd...); queue > fixed*2/3 {
			t.Errorf("one that does %v has a queue of %v, to shorten a pace of %v", capacity, queue, fixed)
		}
	}
}

func TestNoTwoMembersCanGrowTheBudgetOrTakeItsGrowth(t *testing.T) {
	two := []float64{9000, 9000, 3, 3, 3, 3, 3}
	if paces, _ := grow(1e6, two...); !slices.Equal(paces, BudgetPaces(120_000, two)) {
		t.Errorf("two crowds have the paces %v", paces)
	}
	if paces, _ := grow(1e6, 1e6, 1e6, 2000, 2000, 2000, 2000, 2000); paces[2] > 2*crowdPace || paces[0] < seconds(1e6/120_000) {
		t.Errorf("beside two floods the paces are %v", paces)
	}
}

func TestARelayGivesBackOnlyWhatTheBudgetMayHaveGrown(t *testing.T) {
	for pace, want := range map[time.Duration]time.Duration{5 * ms: 5 * ms, 32 * ms: 96 * ms, 60 * ms: 128 * ms, 500 * ms: 500 * ms} {
		if got := Eased(pace, 3); got != want || Eased(pace, 0.5) != pace {
			t.Errorf("a pace of %v is eased to %v, want %v", pace, got, want)
		}
	}
}
