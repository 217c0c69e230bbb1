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
