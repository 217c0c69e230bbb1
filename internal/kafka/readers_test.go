package kafka

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog"
)

// The cluster takes longer than the client waits, and a record is acknowledged between any two fetches.
func TestAFetchWithAShortWaitIsServedAndNeverGivenAnEarlierEnd(t *testing.T) {
	fetchWithAShortWait(t, time.Millisecond)
}

// Each of a fetch's other topics takes its time too, so that an answer is old by the next fetch.
func TestAFetchOfManyTopicsWithAShortWaitIsServed(t *testing.T) {
	fetchWithAShortWait(t, 3*rangesMaxAge)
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
		f, served := newFetches(nil, nil, nil), 0
		defer f.idle.Stop()
		for range 24 {
			time.Sleep(between)
			acknowledged := end.Add(1)
			ranges, stale, err := f.ranges(t.Context(), slow, false, 70*time.Millisecond)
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
