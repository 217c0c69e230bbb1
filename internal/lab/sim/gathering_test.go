package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// sentByStores returns the bytes that all stores have sent on one channel.
func (l *load) sentByStores(channel string) (bytes float64) {
	for _, b := range l.brokers {
		for _, s := range b.stores {
			for party, traffic := range s.process.Usage.All() {
				if party.Channel == channel {
					bytes += float64(traffic.Sent)
				}
			}
		}
	}
	return bytes
}

// Half of what a member of two stores gathers crosses between them. Three of the seven send a worker its lanes, and one more may stand by.
func TestALateLaneCrossesBetweenStoresOnlyWhereItIsServed(t *testing.T) {
	t.Parallel()
	script := func(l *load, rate int) []figure {
		crossed := func() float64 {
			return l.sentByStores(storelink.LiveChannel.Name) + l.sentByStores(storelink.BulkChannel.Name)
		}
		for member := range l.brokers {
			l.addWorker(l.groups[0], wire.MemberID(member), 3*time.Second)
		}
		l.phase(rate, 4*time.Second)
		before := crossed()
		l.phase(rate, 4*time.Second)
		gathering := 2 * (crossed() - before) / float64(4*rate*l.eventBytes)
		behind := float64(l.behind()) / float64(rate)
		for _, slow := range l.groups[0].workers {
			slow.gone = true
			slow.kill()
		}
		l.addWorkers(l.groups[0], 4)
		return []figure{atLeast("s-behind", behind, 3), atMost("members-that-gather", gathering, 4.5)}
	}
	s := site{
		characters: slices.Repeat([]character{sound}, 7), stores: 2, relays: 1, lanes: 16, producers: 4,
		eventBytes: 4 << 10, roundTrip: 4 * time.Millisecond, lateAfter: time.Second,
	}
	overload{script: script, rate: 200, site: s}.require(t)
}
