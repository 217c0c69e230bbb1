package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// readByStores returns the bytes that all stores have read on a channel.
func (l *load) readByStores(name string) (bytes float64) {
	for _, b := range l.brokers {
		for _, s := range b.stores {
			for party, traffic := range s.process.Usage.All() {
				if party.Channel == name {
					bytes += float64(traffic.Read)
				}
			}
		}
	}
	return bytes
}

// The load is a third more than the stores' links can carry beside two liars, and two honest members' links are narrower than the rest.
func BenchmarkCopiesIntoFullStores(b *testing.B) {
	const link, lasts = 5e6, 12 * time.Second
	s := site{
		characters: []character{sound, sound, sound, sound, sound, lying, lying}, stores: 4, relays: 2,
		lies:  []string{"forge", "withhold", "equivocate", "reorder", "call-silent", "vouch-for-anyone"},
		lanes: 64, producers: 42, workers: 32, eventBytes: 4 << 10, oneGroup: true, retention: 256 << 20,
		roundTrip: 4 * time.Millisecond, checkpointBytes: 5 << 20, spoolBytes: 24 << 20, lateAfter: time.Second, pollEvery: 10 * time.Millisecond,
	}
	benchmarkScaled(b, overload{site: s, rate: 1600, script: func(l *load, rate int) []figure {
		for m, broker := range l.brokers {
			for i, store := range broker.stores {
				speed := link * (0.85 + 0.1*float64(i))
				if slices.Contains([]int{1, 4}, m) {
					speed *= 0.65
				}
				store.Link = &simhost.Link{BytesPerSecond: int(speed), Together: int(speed)}
			}
		}
		l.plan.honestFor = l.Elapsed()
		l.phase(rate/2, 2*time.Second)
		acked, brought, pulled := l.result.Acknowledged, l.readByStores(channel.Stream.Name), l.readByStores(pull.Channel.Name)
		p := l.phase(rate, lasts)
		needed := float64((l.result.Acknowledged - acked) * l.eventBytes * len(l.brokers))
		return []figure{
			noted("handled/s", p.events), noted("%-from-relays", 100*(l.readByStores(channel.Stream.Name)-brought)/needed),
			noted("%-pulled", 100*(l.readByStores(pull.Channel.Name)-pulled)/needed),
		}
	}})
}
