package credit

import (
	"testing"
	"time"
)

func TestPacesEvenOutAmongCrowdedMembersAndSpareTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		busy []float64
		most []time.Duration // milliseconds, by member
	}{
		"few producers":     {[]float64{60, 45, 35, 25, 20, 15, 10}, []time.Duration{6, 6, 6, 6, 6, 6, 6}},
		"two members flood": {[]float64{60, 45, 35, 25, 20, 4096, 4096}, []time.Duration{10, 10, 10, 10, 10, 400, 400}},
		"thousands":         {[]float64{1428, 1071, 833, 595, 476, 357, 238}, []time.Duration{140, 125, 125, 125, 125, 125, 90}},
	} {
		var rate float64
		for member, pace := range BudgetPaces(40_000, c.busy) {
			if rate += c.busy[member] / pace.Seconds(); pace > c.most[member]*time.Millisecond {
				t.Errorf("%s: member %d has a pace of %v", name, member, pace)
			}
		}
		if rate > 40_001 {
			t.Errorf("%s: %.0f batches a second", name, rate)
		}
	}
}

func TestNoMemberMayHaveMoreCheckedThanTheBudgetAndItsSparePart(t *testing.T) {
	for _, budget := range []float64{1, 200, 533, 1000, 1334, 40_000} {
		if got := Checks(budget, Batches(budget)); got > budget*1.25+1e-6 {
			t.Errorf("a budget of %v allows %v signatures a second", budget, got)
		}
	}
}
