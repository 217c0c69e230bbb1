package group

import (
	"testing"
	"time"
)

// Kafka's consumers commit every 5 s by default, which is the stall age too, and their timers run a little late.
func TestCommittingOnceAStallAgeIsNotStalling(t *testing.T) {
	t.Parallel()
	const period = int64(5*time.Second + 2*blockPeriod)
	for _, members := range []int{1, 3} {
		c := newCrowd(newFixture(t, 256), 20, 5)
		for _, a := range c.actors {
			if int(a.peer.Member) >= members {
				continue
			}
			a.habit = func(_ uint32, committed, end uint64) (uint64, bool) {
				if c.env.Elapsed%period < int64(2*blockPeriod) {
					return end, true
				}
				return committed, true
			}
		}
		c.records = nil
		if c.run(2 * time.Minute); len(c.records) > 0 || len(c.describe().Penalties) > 0 {
			t.Errorf("with %d such members, %d lanes moved, and the penalties are %v", members, len(c.records), c.describe().Penalties)
		}
	}
}
