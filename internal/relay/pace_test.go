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
		"a quick cluster":        {conditions{least: 8 * ms, delay: 12 * ms, blocks: 8 * ms, producers: 1}, paces{8 * ms, 4 * ms, 7 * ms}},
		"voters and stores":      {conditions{least: 8 * ms, delay: 12 * ms, blocks: 4 * ms, producers: 1}, paces{5 * ms, 3 * ms, 5500 * time.Microsecond}},
		"full links":             {conditions{least: 10 * ms, delay: 30 * ms, blocks: 8 * ms, producers: 15}, paces{10 * ms, 5 * ms, 45 * ms}},
		"short of processors":    {conditions{least: 20 * ms, delay: 80 * ms, blocks: 40 * ms, producers: 15}, paces{40 * ms, 20 * ms, 60 * ms}},
		"distant sites":          {conditions{least: 200 * ms, delay: 210 * ms, blocks: 8 * ms, waited: 300 * ms, producers: 15}, paces{8 * ms, 4 * ms, 44 * ms}},
		"thousands of producers": {conditions{least: 8 * ms, delay: 8 * ms, blocks: 8 * ms, budget: 140 * ms, producers: 400}, paces{140 * ms, 4 * ms, 44 * ms}},
		"a leader change":        {conditions{least: 10 * ms, delay: 10 * ms, blocks: 8 * ms, waited: 300 * ms}, paces{70 * ms, 35 * ms, 35 * ms}},
		"an outage":              {conditions{waited: time.Minute}, paces{maxPace, maxPace / 2, maxPace / 2}},
	} {
		if got := c.pace(); got != c.want {
			t.Errorf("%s: the paces are %v, want %v", name, got, c.want)
		}
	}
}
