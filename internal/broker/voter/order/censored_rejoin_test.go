package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Five honest brokers are up and connected, and one of them has just restarted. The two liars
// vote, but tell the other four that they do not. The leader is one of the two, and leaves out
// the rejoin and a bundle. It must be replaced whatever the liars say of themselves.
func TestACensorIsReplacedWhileAnHonestBrokerWaitsToRejoin(t *testing.T) {
	t.Parallel()
	for name, denyVoting := range map[string]bool{"liars say that they vote": false, "liars say that they do not vote": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 1)
			c.gang = []wire.Seat{0, 1}
			c.brokers[0].lies, c.brokers[1].lies = []string{"censor"}, []string{"censor"}
			c.run()
			c.openStream()

			restarted := c.brokers[6]
			restarted.process.Kill()
			c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
				if ping := frame.GetPing(); denyVoting && ping != nil && slices.Contains(c.gang, from) && to != restarted.id {
					ping.Voting = false
				}
			}
			c.RunFor(200 * time.Millisecond)
			c.lying = true
			c.start(restarted)
			c.hold(0, c.brokers...)

			blocks := len(c.chain)
			if !c.RunUntil(time.Minute, func() bool { return c.bundles == 1 && restarted.voting() }) {
				t.Errorf("after a minute and %d blocks: term %d, %d bundles ordered, restarted broker voting: %v",
					len(c.chain)-blocks, c.brokers[3].term(), c.bundles, restarted.voting())
			}
		})
	}
}
