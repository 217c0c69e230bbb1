package worker_test

import (
	"testing"
	"time"
)

func TestABacklogOfLargeEventsMovesWhileSmallOnesGoOn(t *testing.T) {
	wantLargeEventsBesideSmall(t, 16)
}

// While new events come, a source still sends old ones at 8 MiB/s, which is 136 of these.
func TestABacklogOfLargeEventsGetsMostOfTheLeastRate(t *testing.T) {
	wantLargeEventsBesideSmall(t, 100)
}

func wantLargeEventsBesideSmall(t *testing.T, want int) {
	const lanes, rounds, limit = 128, 3, 10 * time.Second
	c := startTwoTopics(t, lanes)
	for range rounds {
		for number := range uint32(lanes) {
			c.send(1, number, 1, 10)
			c.send(1, number, 1, 600<<10)
		}
	}
	c.work(nil)
	for i, end := uint32(0), c.Elapsed()+limit; c.Elapsed() < end; i++ {
		c.send(1, i%lanes, 1, 10)
	}
	large := 0
	for _, handled := range c.handled {
		large += min(len(handled)/2, rounds)
	}
	if large < want {
		t.Errorf("%d large events came in %v", large, limit)
	}
}
