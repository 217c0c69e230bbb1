package relay

import (
	"testing"
	"time"
)

func TestSpacingFollowsTheTripAndGrowsFasterOnceTheClusterQueues(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ best, typical, least, want time.Duration }{
		"a quick cluster":                   {5 * ms, 5 * ms, 0, 1 * ms},
		"full links":                        {10 * ms, 30 * ms, 0, 6 * ms},
		"short of processors":               {10 * ms, 100 * ms, 0, 40 * ms},
		"distant sites":                     {200 * ms, 210 * ms, 0, 12 * ms},
		"thousands of producers":            {10 * ms, 30 * ms, 125 * ms, 125 * ms},
		"thousands of producers, a backlog": {10 * ms, 100 * ms, 125 * ms, 145 * ms},
	} {
		if got := (&trips{c.best, c.typical}).spacing(c.least); got != c.want {
			t.Errorf("%s: batches are %v apart, want %v", name, got, c.want)
		}
	}
}
