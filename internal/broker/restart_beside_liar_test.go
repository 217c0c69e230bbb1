package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// One broker is dead, and a liar complains but casts no other vote, so term after term fails for want of the
// restarted broker. It must not wait for a multiple of a timeout that each of those terms makes longer.
func TestFailingTermsDoNotKeepARestartedBrokerFromVoting(t *testing.T) {
	for restarted := range wire.MemberID(5) {
		for _, down := range []time.Duration{0, time.Second, 2 * time.Second, 3 * time.Second} {
			t.Run(fmt.Sprint("broker ", restarted, " after ", down), func(t *testing.T) {
				t.Parallel()
				l := slowNeededBroker(t, "two answer pings and do not vote", 0, 0)
				l.Nodes[restarted].Machine.Latency = 50 * time.Millisecond
				l.Nodes[6].Kill()
				l.Nodes[restarted].Kill()
				l.RunFor(down)
				l.Restart(restarted)
				if !l.append(1, 30*time.Second) {
					t.Error("no acknowledgement in 30 s")
				}
			})
		}
	}
}
