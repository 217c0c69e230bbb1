package order_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

var seeds = flag.Uint64("seeds", 20, "how many runs TestRandomFaults makes")

// TestRandomFaults mixes crashes, pauses, cuts and clock steps of any brokers with either
// one liar or one broker that keeps losing its disk. Once they end, all must vote and decide.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomFaults(t, seed, 0)
		})
	}
}

func playRandomFaults(t *testing.T, seed uint64, distance time.Duration) {
	lies := []string{"equivocate", "censor", "replay-requests", "lead-slowly", "starve", "complain"}
	c := newCluster(t, 4+3*int(seed%4/3), seed)
	faulty := c.brokers[c.Rand().IntN(len(c.brokers))]
	if c.lying = seed%2 == 0; c.lying {
		c.gang, faulty.lies = []wire.Seat{faulty.id}, []string{lies[c.Rand().IntN(len(lies))]}
	}
	c.Latency = simhost.Delay{Min: distance, Max: distance + 2*time.Millisecond, Rare: 0.01, Spike: 100 * time.Millisecond}
	c.start(c.brokers...)
	c.load(15 * time.Millisecond)
	for range 40 {
		c.RunFor(time.Duration(c.Rand().IntN(300_000)) * time.Microsecond)
		c.randomFault(faulty)
	}
	c.mend()
	c.awaitVoting(10*time.Second, c.brokers...)
	c.awaitProgress(10*time.Second, c.brokers...)
}

func (c *cluster) randomFault(faulty *broker) {
	b := c.brokers[c.Rand().IntN(len(c.brokers))]
	switch c.Rand().IntN(12) {
	case 0:
		b.PowerLoss()
	case 1:
		b.process.Kill()
	case 2:
		b.process.Freeze()
	case 3:
		c.Cut(b.Machine, c.brokers[c.Rand().IntN(len(c.brokers))].Machine)
	case 4:
		b.Reset(0.5)
	case 5:
		b.Skew = time.Duration(c.Rand().IntN(2000)-1000) * time.Millisecond
	case 6:
		if !c.lying {
			faulty.PowerLoss()
			faulty.Disk.Wipe()
		}
	default:
		c.mend()
	}
}

func (c *cluster) mend() {
	c.Heal()
	for _, b := range c.brokers {
		if b.process.Thaw(); !b.process.Alive() {
			c.start(b)
		}
	}
}
