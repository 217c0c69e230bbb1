package kafka

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

func TestOnlyAFullWindowIsSpacedOut(t *testing.T) {
	const trip = 50 * time.Millisecond
	for depth, want := range map[int]time.Duration{1: 0, clientWindow - 1: 0, clientWindow: trip * 4 / 5, maxPipelined: 0} {
		synctest.Test(t, func(t *testing.T) {
			s, began := spacing{trip: measure.Average[time.Duration]{Mean: trip}}, time.Now()
			for range depth {
				s.begin()
			}
			for range depth {
				s.end(trip)
			}
			if got := time.Since(began); got != want {
				t.Errorf("%d answers took %v, want %v", depth, got, want)
			}
		})
	}
}

func TestAWindowOutlastsTheLongerOfUnevenTrips(t *testing.T) {
	const short, long = 20 * time.Millisecond, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var s spacing
		s.deepest.Store(clientWindow)
		for i := range 100 {
			last := time.Now()
			s.begin()
			if s.end([]time.Duration{short, long}[i%2]); i > 50 && clientWindow*time.Since(last) < long {
				t.Fatalf("answer %d came %v after the last", i, time.Since(last))
			}
		}
	})
}
