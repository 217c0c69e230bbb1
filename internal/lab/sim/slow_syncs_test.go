package sim

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// carriedWithSlowerSyncs adds 150 ms to every sync, after which the narrowest window would carry half the load.
// It returns the shares of the load that are handled in the first 4 s, and from 8 s on.
func carriedWithSlowerSyncs(t *testing.T, producers int) (first, later float64) {
	script := func(l *load, rate int) []figure {
		l.phase(rate, 2*time.Second)
		for _, s := range l.servers() {
			s.SyncTime += 150 * time.Millisecond
		}
		first = l.phase(rate, 4*time.Second).events / float64(rate)
		l.phase(rate, 4*time.Second)
		later = l.phase(rate, 4*time.Second).events / float64(rate)
		return []figure{noted("first", first), noted("later", later)}
	}
	overload{script: script, rate: 200, site: site{
		lanes: 16, producers: producers, workers: 4, eventBytes: 64 << 10, checkpointBytes: 256 << 20, roundTrip: time.Millisecond, lateAfter: time.Second,
	}}.measure(t, 1)
	return first, later
}

func TestTheWholeLoadIsCarriedAgainAfterSyncsBecomeSlower(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes and gigabytes under the race detector")
	}
	for _, producers := range []int{1, 8} {
		if _, later := carriedWithSlowerSyncs(t, producers); later < 0.95 {
			t.Errorf("%d producers got %.2f of their load through", producers, later)
		}
	}
}

func TestAppendsHardlyDipWhenSyncsBecomeSlower(t *testing.T) {
	known.Bug(t)
	if first, _ := carriedWithSlowerSyncs(t, 1); first < 0.75 { // the longer trip alone costs about 0.15
		t.Errorf("%.2f of the load got through", first)
	}
}
