package tune

import "testing"

func TestProcessorsFollowTheLoadAtOnceUpwardsAndSlowlyDownwards(t *testing.T) {
	g := newGovernor(16)
	for _, step := range []struct {
		what      string
		reviews   int
		busy      float64
		longWaits uint64 // of 100
		want      int
	}{
		{"a short lull", calmReviews - 1, 0.1, 0, 16},
		{"an idle server", 5 * calmReviews, 0.1, 0, leastProcessors},
		{"a few long waits", 1, 0.1, 5, leastProcessors},
		{"all of its processors busy", 1, 2, 0, 4},
		{"long waits, though a crowded machine gives it little time", 1, 0.5, 30, 8},
		{"overload", 3, 12, 90, 16},
		{"a steady load", 5 * calmReviews, 2.4, 0, 5},
	} {
		var got int
		for range step.reviews {
			got = g.review(step.busy, 100, step.longWaits)
		}
		if got != step.want {
			t.Fatalf("%s: it has %d processors, want %d", step.what, got, step.want)
		}
	}
	if got := newGovernor(1).review(1, 0, 0); got != 1 {
		t.Errorf("it takes %d processors of one", got)
	}
}
