package credit

import (
	"testing"
	"time"
)

func TestThePaceFollowsBlocksAndTheBrokersDelay(t *testing.T) {
	for name, c := range map[string]struct {
		Conditions
		want Paces
	}{
		"a quick cluster":        {Conditions{Least: 8 * ms, Delay: 12 * ms, Blocks: 8 * ms}, Paces{4 * ms, MinGap, 11 * ms}},
		"voters and stores":      {Conditions{Least: 8 * ms, Delay: 12 * ms, Blocks: 4 * ms, Budget: 5 * ms}, Paces{5 * ms, MinGap, 13 * ms}},
		"quick blocks":           {Conditions{Least: 8 * ms, Delay: 9 * ms, Blocks: 4 * ms}, Paces{2 * ms, MinGap, 7 * ms}},
		"full links":             {Conditions{Least: 10 * ms, Delay: 30 * ms, Blocks: 8 * ms}, Paces{10 * ms, 5 * ms, 25 * ms}},
		"short of processors":    {Conditions{Least: 20 * ms, Delay: 80 * ms, Blocks: 40 * ms}, Paces{36 * ms, 18 * ms, maxHold}},
		"distant sites":          {Conditions{Least: 200 * ms, Delay: 210 * ms, Blocks: 8 * ms, Waited: 300 * ms}, Paces{5 * ms, MinGap, 13 * ms}},
		"thousands of producers": {Conditions{Least: 8 * ms, Delay: 8 * ms, Blocks: 8 * ms, Budget: 140 * ms}, Paces{140 * ms, MinGap, maxHold}},
		"a leader change":        {Conditions{Least: 10 * ms, Delay: 10 * ms, Blocks: 8 * ms, Waited: 300 * ms}, Paces{70 * ms, 35 * ms, maxHold}},
		"an outage":              {Conditions{Waited: time.Minute}, Paces{maxPace, maxPace / 2, maxHold}},
	} {
		if got := c.Paces(); got != c.want {
			t.Errorf("%s: the paces are %v, want %v", name, got, c.want)
		}
	}
}

func TestNoTwoMembersCanLengthenTheOthersBeat(t *testing.T) {
	honest := LeastBeat(2, []float64{3, 3, 3, 3, 3, 3, 3}, 0)
	if got := LeastBeat(2, []float64{3, 1000, 3, 3, 1000, 3, 3}, 0); got != honest || honest != Beat(6, 0) {
		t.Errorf("the least beat is %v, and %v beside two crowds", honest, got)
	}
}

func TestTheBeatShortensOnceEventsCostMoreThanTheirBatches(t *testing.T) {
	beat := func(rate int, busy ...float64) time.Duration {
		load := Load(rate, rate<<10)
		return max(Beat(15, load/14), LeastBeat(2, busy, load)).Round(ms)
	}
	for rate, want := range map[int]time.Duration{0: 32 * ms, 100_000: 24 * ms, 400_000: 6 * ms, 2_000_000: loneBeat} {
		if got := beat(rate, 60, 45, 35, 25, 20, 15, 10); got != want || beat(rate, 9000, 9000, 35, 25, 20, 15, 10) != want {
			t.Errorf("at %d events a second the beat is %v, want %v, beside two crowds too", rate, got, want)
		}
	}
}
