package kafka

import (
	"context"
	"sync/atomic"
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
				f := &ends{topic: lanes, heldSince: time.Now()}
				var stale, wasStale bool
				for time.Since(up) < 2*timeout {
					began := time.Now()
					var err error
					f.ask(began, held)
					if _, stale, err = f.get(t.Context(), began, wait, held); err != nil || time.Since(began) > wait {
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

// The cluster takes longer than the client waits, and a record is acknowledged between any two fetches.
func TestAFetchWithAShortWaitIsServedAndNeverGivenAnEarlierEnd(t *testing.T) {
	fetchWithAShortWait(t, time.Millisecond)
}

// Each of a fetch's other topics takes its time too, so that an answer is old by the next fetch.
func TestAFetchOfManyTopicsWithAShortWaitIsServed(t *testing.T) {
	fetchWithAShortWait(t, 3*endsMaxAge)
}

func fetchWithAShortWait(t *testing.T, between time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var end atomic.Uint64
		slow := new(topic)
		slow.ranges.timeout = time.Minute
		slow.ranges.ask = func(context.Context) ([]tallylog.LaneRange, error) {
			answer := []tallylog.LaneRange{{End: end.Load()}}
			time.Sleep(200 * time.Millisecond)
			return answer, nil
		}
		f, served := &ends{topic: slow}, 0
		for range 24 {
			time.Sleep(between)
			acknowledged := end.Add(1)
			ranges, stale, err := f.get(t.Context(), time.Now(), 70*time.Millisecond, false)
			if err != nil || !stale && ranges[0].End != acknowledged {
				t.Errorf("it got %v and %v after %d records were acknowledged", ranges, err, acknowledged)
			}
			if !stale {
				served++
			}
		}
		if served < 3 {
			t.Errorf("%d fetches were served", served)
		}
		time.Sleep(time.Second) // for the last question
	})
}

func TestAConsumerIsGivenNoEndThatWasLongOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, slow := time.Now(), new(topic)
		slow.ranges.timeout = time.Minute
		slow.ranges.ask = func(context.Context) ([]tallylog.LaneRange, error) {
			defer time.Sleep(2 * endsMaxAge)
			return []tallylog.LaneRange{{End: uint64(time.Since(began))}}, nil
		}
		f, served := &ends{topic: slow, heldSince: began}, 0
		for range 24 {
			came := time.Now()
			f.ask(came, true)
			if ranges, stale, _ := f.get(t.Context(), came, 500*time.Millisecond, true); !stale {
				if served++; came.Sub(began)-time.Duration(ranges[0].End) > endsMaxAge {
					t.Errorf("a fetch at %v got the end of %v", came.Sub(began), time.Duration(ranges[0].End))
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
		if served < 3 {
			t.Errorf("%d fetches were served", served)
		}
		time.Sleep(time.Minute) // for the last question
	})
}
