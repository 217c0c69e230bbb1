package kafka

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog"
)

// kafka-go hangs up on an answer that is late, and cannot start again in an outage. The tests
// that run it ignore its deadlines, so this one times every wait, on a simulated clock.
func TestNoFetchWaitsForEndsLongerThanItAsksTo(t *testing.T) {
	const wait, timeout, outage = 750 * time.Millisecond, 3 * time.Second, 25 * time.Second
	for name, held := range map[string]bool{"a reader": false, "a consumer that holds its lanes": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				down := time.Now().Add(5 * time.Second)
				up := down.Add(outage)
				lanes := &topic{}
				lanes.ranges.timeout = timeout
				lanes.ranges.ask = func(ctx context.Context) ([]tallylog.LaneRange, error) {
					if time.Sleep(10 * time.Millisecond); time.Now().After(down) && time.Now().Before(up) {
						<-ctx.Done()
					}
					return make([]tallylog.LaneRange, 1), ctx.Err()
				}
				f := newFetches(nil, nil, nil)
				var stale, wasStale bool
				for time.Since(up) < 2*timeout {
					began := time.Now()
					var err error
					if _, stale, err = f.ranges(t.Context(), lanes, held, wait); err != nil || time.Since(began) > wait {
						t.Errorf("a fetch %v into the outage took %v, with the error %v", began.Sub(down), time.Since(began), err)
					}
					wasStale = wasStale || stale
					time.Sleep(wait - time.Since(began))
				}
				if !wasStale || stale {
					t.Errorf("the ends were stale in the outage: %v, and after it: %v", wasStale, stale)
				}
				time.Sleep(timeout) // for the last question to end
			})
		})
	}
}
