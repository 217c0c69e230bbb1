package tallylog

import (
	"testing"
	"time"
)

func TestBatchesShrinkAfterACutOnlyAsFarAsThatShortensCalls(t *testing.T) {
	const deadline = 10 * time.Second
	for name, c := range map[string]struct {
		fixed, each     time.Duration
		settled, second int // the size that it comes to, and that after a second cut
	}{
		"quick calls":            {time.Millisecond, time.Microsecond, defaultMaxBatch, 1},
		"slow events":            {time.Millisecond, 100 * time.Millisecond, 32, 1},
		"very slow events":       {time.Millisecond, 8 * time.Second, 2, 1},
		"slow whatever its size": {20 * time.Second, time.Microsecond, defaultMaxBatch, defaultMaxBatch / 2},
	} {
		var sizes batchSizes
		next := func() int { return min(sizes.most(0), defaultMaxBatch) }
		if sizes.handled(0, 5, time.Hour, deadline); next() != defaultMaxBatch {
			t.Errorf("%s: %d events before any cut", name, next())
		}
		sizes.cutOff(0, next(), deadline)
		for range 20 {
			sizes.handled(0, next(), c.fixed+time.Duration(next())*c.each, deadline)
			sizes.handled(1, min(sizes.most(1), defaultMaxBatch), time.Millisecond, deadline)
		}
		settled := next()
		if sizes.cutOff(0, settled, deadline); settled != c.settled || next() != c.second {
			t.Errorf("%s: %d events, and %d after a second cut", name, settled, next())
		}
	}
}
