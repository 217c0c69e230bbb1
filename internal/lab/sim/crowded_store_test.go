package sim

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// crowded is what followed when one store of each member fell to a third of its speed.
type crowded struct {
	worst time.Duration // p99 of any second, after the first two
	moves int           // of streams
	used  float64       // the mean part of those stores' time, in the last seconds
}

// crowdStores loads three stores a member to about two fifths, mostly by the bytes that they send. Every
// member has a slow one, so that workers cannot simply do without some members.
func crowdStores(t testing.TB, seed uint64) (c crowded) {
	const rate, seconds, last = 200, 16, 4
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
		l.phase(rate, 2*time.Second)
		before := l.streamsMoved()
		for _, b := range l.brokers {
			b.stores[0].Cores.Costs = costs(3)
		}
		l.phase(rate, 2*time.Second)
		for left := seconds - 2; left > 0; left-- {
			for i := 0; left == last && i < len(l.brokers); i++ {
				l.brokers[i].stores[0].Cores.Used = 0
			}
			c.worst = max(c.worst, l.phase(rate, time.Second).p99)
		}
		for _, b := range l.brokers {
			c.used += b.stores[0].Cores.Used.Seconds() / last / float64(len(l.brokers))
		}
		if c.moves = l.streamsMoved() - before; l.lanesLost > 0 {
			t.Errorf("%d lanes were lost", l.lanesLost)
		}
	})
	for _, v := range result.Violations {
		t.Error(v)
	}
	t.Logf("seed %d: worst p99 %v, %d moves, %.2f used", seed, c.worst.Round(time.Millisecond), c.moves, c.used)
	return c
}

func (l *load) streamsMoved() (moves int) {
	for _, b := range l.brokers {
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
	if c := crowdStores(t, 1); c.worst > 150*time.Millisecond || c.used < 0.3 {
		t.Errorf("a second had a p99 of %v, and the slow stores worked for %.2f of the time", c.worst, c.used)
	}
}

// BenchmarkCrowdedStores plays one seed an iteration.
func BenchmarkCrowdedStores(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		crowdStores(b, seed)
	}
}
