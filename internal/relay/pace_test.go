package relay

import (
	"testing"
	"time"
)

func TestThePaceFollowsBlocksAndTheBrokersDelay(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		conditions
		want paces
	}{
		"a quick cluster":        {conditions{least: 8 * ms, delay: 12 * ms, blocks: 8 * ms}, paces{4 * ms, minGap, 11 * ms}},
		"voters and stores":      {conditions{least: 8 * ms, delay: 12 * ms, blocks: 4 * ms, budget: 5 * ms}, paces{5 * ms, minGap, 13 * ms}},
		"full links":             {conditions{least: 10 * ms, delay: 30 * ms, blocks: 8 * ms}, paces{10 * ms, 5 * ms, 25 * ms}},
		"short of processors":    {conditions{least: 20 * ms, delay: 80 * ms, blocks: 40 * ms}, paces{30 * ms, 15 * ms, maxHold}},
		"distant sites":          {conditions{least: 200 * ms, delay: 210 * ms, blocks: 8 * ms, waited: 300 * ms}, paces{5 * ms, minGap, 13 * ms}},
		"thousands of producers": {conditions{least: 8 * ms, delay: 8 * ms, blocks: 8 * ms, budget: 140 * ms}, paces{140 * ms, minGap, maxHold}},
		"a leader change":        {conditions{least: 10 * ms, delay: 10 * ms, blocks: 8 * ms, waited: 300 * ms}, paces{70 * ms, 35 * ms, maxHold}},
		"an outage":              {conditions{waited: time.Minute}, paces{maxPace, maxPace / 2, maxHold}},
	} {
		if got := c.pace(); got != c.want {
			t.Errorf("%s: the paces are %v, want %v", name, got, c.want)
		}
	}
}
