package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// sentByHomes returns the bytes that each store of a member has sent to workers.
func (l *load) sentByHomes(b *brokerNode) (bytes []int) {
	for _, s := range b.stores {
		sent := 0
		for m := range l.brokers {
			sent += s.process.Usage.With(simhost.Party{Channel: delivery.Channel.Name, Member: wire.MemberID(m), Calls: true}).Sent
		}
		bytes = append(bytes, sent)
	}
	return bytes
}

func TestWorkersThatAllCameToOneHomeAreSpreadWithoutAPause(t *testing.T) {
	t.Parallel()
	const rate = 300
	s := site{stores: 2, relays: 1, lanes: 24, producers: 4, workers: 24, eventBytes: 32 << 10, oneGroup: true, roundTrip: time.Millisecond}
	result := playLoad(1, s, func(l *load) {
		for _, b := range l.brokers {
			b.stores[1].kill()
			b.stores[1].keepDown(2 * time.Second)
		}
		l.phase(rate, 2*time.Second)
		if p := l.phase(rate, 3*time.Second); p.p99 > 100*time.Millisecond || l.lanesLost > 0 {
			t.Errorf("the p99 was %v meanwhile, and %d lanes were lost", p.p99, l.lanesLost)
		}
		var before [][]int
		for _, b := range l.brokers {
			before = append(before, l.sentByHomes(b))
		}
		l.phase(rate, time.Second)
		for i, b := range l.brokers {
			now := l.sentByHomes(b)
			if sent := []int{now[0] - before[i][0], now[1] - before[i][1]}; slices.Max(sent) > 3*slices.Min(sent) {
				t.Errorf("the homes of member %d sent %v bytes in a second", i, sent)
			}
		}
	})
	for _, v := range result.Violations {
		t.Error(v)
	}
}

// rampToTheWall raises an uneven load until the stores' links are full. One store of each member has a part of the others' link.
func rampToTheWall(part float64) overload {
	const link, step, steps, last, every = 2 << 20, 60, 16, 5, 2 * time.Second
	s := site{
		stores: 6, relays: 6, lanes: 128, producers: 48, workers: 76, eventBytes: 4 << 10, uneven: true, oneGroup: true, retention: 256 << 20,
		roundTrip: 4 * time.Millisecond, checkpointBytes: 5 << 20, spoolBytes: 24 << 20, lateAfter: time.Second, pollEvery: 20 * time.Millisecond,
	}
	return overload{site: s, rate: 1200, script: func(l *load, rate int) []figure {
		for _, b := range l.brokers {
			for i, store := range b.stores {
				out := link
				if i == 1 {
					out = int(part * link)
				}
				store.Link = &simhost.Link{BytesPerSecond: out, Inward: 2 * link, Together: 2 * out}
			}
		}
		l.phase(rate*2/3, 3*time.Second)
		held, beyond := 0, 0.0
		for i := range steps {
			p := l.phase(rate+i*step, every)
			if p.p99 < 500*time.Millisecond {
				held = l.rate
			}
			if i >= steps-last {
				beyond += p.events / last
			}
		}
		return []figure{noted("held/s", float64(held)), noted("beyond/s", beyond), noted("streams-moved", float64(streamsMoved(l.brokers)))}
	}}
}

func BenchmarkEqualStoresAtTheWall(b *testing.B)  { benchmarkScaled(b, rampToTheWall(1)) }
func BenchmarkNarrowStoresAtTheWall(b *testing.B) { benchmarkScaled(b, rampToTheWall(0.55)) }
