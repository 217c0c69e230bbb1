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
		"a quick cluster":        {Conditions{Least: 8 * ms, Delay: 12 * ms, Beat: 8 * ms}, Paces{4 * ms, MinGap, 12 * ms}},
		"voters and stores":      {Conditions{Least: 8 * ms, Delay: 12 * ms, Beat: 4 * ms, Budget: 5 * ms}, Paces{5 * ms, MinGap, 13 * ms}},
		"quick blocks":           {Conditions{Least: 8 * ms, Delay: 9 * ms, Beat: 4 * ms}, Paces{2 * ms, MinGap, 7 * ms}},
		"full links":             {Conditions{Least: 10 * ms, Delay: 30 * ms, Beat: 8 * ms}, Paces{10 * ms, 5 * ms, 25 * ms}},
		"short of processors":    {Conditions{Least: 20 * ms, Delay: 80 * ms, Beat: 40 * ms}, Paces{30 * ms, 15 * ms, maxHold}},
		"distant sites":          {Conditions{Least: 200 * ms, Delay: 210 * ms, Beat: 8 * ms, Waited: 300 * ms}, Paces{5 * ms, MinGap, 13 * ms}},
		"thousands of producers": {Conditions{Least: 8 * ms, Delay: 8 * ms, Beat: 8 * ms, Budget: 140 * ms}, Paces{140 * ms, MinGap, maxHold}},
		"a leader change":        {Conditions{Least: 10 * ms, Delay: 10 * ms, Beat: 8 * ms, Waited: 300 * ms}, Paces{70 * ms, 35 * ms, maxHold}},
		"an outage":              {Conditions{Waited: time.Minute}, Paces{maxPace, maxPace / 2, maxHold}},
	} {
		if got := c.Paces(); got != c.want {
			t.Errorf("%s: the paces are %v, want %v", name, got, c.want)
		}
	}
}
