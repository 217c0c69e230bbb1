package sim

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/simhost"
)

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
