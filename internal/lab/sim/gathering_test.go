package sim

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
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

// Half of what a member of two stores delivers must cross between them. Each worker takes from two members of the four.
func TestALateLaneCrossesBetweenStoresOnlyWhereItIsServed(t *testing.T) {
	t.Parallel()
	script := func(l *load, rate int) []figure {
		sent := func() (delivered, crossed float64) {
			return l.sentByStores(delivery.Channel.Name), l.sentByStores(storelink.LiveChannel.Name) + l.sentByStores(storelink.BulkChannel.Name)
		}
		for member := range l.brokers {
			l.addWorker(l.groups[0], wire.MemberID(member), 3*time.Second)
		}
		l.phase(rate, 4*time.Second)
		deliveredBefore, crossedBefore := sent()
		l.phase(rate, 4*time.Second)
		delivered, crossed := sent()
		behind := float64(l.behind()) / float64(rate)
		for _, slow := range l.groups[0].workers {
			slow.gone = true
			slow.kill()
		}
		l.addWorkers(l.groups[0], 4)
		return []figure{atLeast("s-behind", behind, 3), atMost("crossed/delivered", (crossed-crossedBefore)/(delivered-deliveredBefore), 0.55)}
	}
	s := site{stores: 2, relays: 1, lanes: 16, producers: 4, eventBytes: 4 << 10, roundTrip: 4 * time.Millisecond, lateAfter: time.Second}
	overload{script: script, rate: 200, site: s}.require(t)
}
