package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// crowded is what followed when one store of each member became slow.
type crowded struct {
	p99s        []time.Duration // by second
	moves, lost int             // of streams, and lanes
	used        float64         // the mean part of those stores' time, in the last seconds
}

// crowdStores loads three stores a member to about two fifths, mostly by the bytes that they send. Every member
// has a slow one, so that workers cannot simply do without some members. They have less choice still if one is dead.
func crowdStores(t testing.TB, seed uint64, slower time.Duration, dead, seconds int) (c crowded) {
	const rate, last = 200, 4
	costs := func(slower time.Duration) simhost.Costs {
		costs := simhost.ServerCosts(8 * slower)
		costs.ReadKiB, costs.SentKiB = 10*costs.ReadKiB, 200*costs.SentKiB
		return costs
	}
	s := site{stores: 3, relays: 2, lanes: 24, producers: 16, workers: 12, eventBytes: 8 << 10, roundTrip: 200 * time.Microsecond}
	result := playLoad(seed, s, func(l *load) {
		for _, b := range l.brokers {
			for _, store := range b.stores {
				store.Cores = &simhost.Cores{Count: 1, Costs: costs(1)}
			}
		}
		live := l.brokers[:len(l.brokers)-dead]
		for _, b := range l.brokers[len(live):] {
			b.kill()
			b.gone = true
			defer func() { b.gone = false }()
		}
		l.phase(rate, 2*time.Second)
		before := streamsMoved(live)
		for _, b := range l.brokers {
			b.stores[0].Cores.Costs = costs(slower)
		}
		for left := seconds; left > 0; left-- {
			for i := 0; left == last && i < len(live); i++ {
				live[i].stores[0].Cores.Used = 0
			}
			c.p99s = append(c.p99s, l.phase(rate, time.Second).p99.Round(time.Millisecond))
		}
		for _, b := range live {
			c.used += b.stores[0].Cores.Used.Seconds() / last / float64(len(live))
		}
		c.moves, c.lost = streamsMoved(live)-before, l.lanesLost
	})
	for _, v := range result.Violations {
		t.Error(v)
	}
	t.Logf("seed %d: %+v", seed, c)
	return c
}

func streamsMoved(brokers []*brokerNode) (moves int) {
	for _, b := range brokers {
		for change, count := range b.process.Loop.Measures().Snapshot().Changes {
			if change.Action == measure.MovedStream {
				moves += int(count)
			}
		}
	}
	return moves
}

func TestAStoreWithAThirdOfItsSpeedGetsWhatItCanCarry(t *testing.T) {
	t.Parallel()
	if c := crowdStores(t, 1, 3, 0, 16); slices.Max(c.p99s[2:]) > 100*time.Millisecond || c.used < 0.3 || c.lost > 0 {
		t.Errorf("it went %+v", c)
	}
}

func TestWorkersLeaveAStoreThatIsTooSlowEvenWithoutStreams(t *testing.T) {
	t.Parallel()
	if c := crowdStores(t, 3, 6, 1, 8); slices.Max(c.p99s[6:]) > time.Second {
		t.Errorf("it went %+v", c)
	}
}

// BenchmarkCrowdedStores plays one seed an iteration.
func BenchmarkCrowdedStores(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		crowdStores(b, seed, 3, 0, 16)
		crowdStores(b, seed, 6, 1, 16)
	}
}
