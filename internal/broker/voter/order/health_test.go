package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAPeerIsLateWhileItsVotesOrReportsDoNotCome(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*cluster){
		"slow disk": func(c *cluster) { c.brokers[4].SyncTime = 10 * time.Second },
		"bad reports": func(c *cluster) {
			c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
				if from == 4 && frame.Report != nil {
					frame.Report.Signature = nil
				}
			}
		},
	} {
		c := running(t, 7, 1)
		c.brokers[5].Latency = 150 * time.Millisecond // far, and yet of use
		expect := func(when string, want ...uint32) {
			t.Helper()
			for range 20 {
				c.RunFor(250 * time.Millisecond)
				var late []uint32
				links := c.brokers[1].order.Health().Links
				for _, link := range links {
					if link.Late {
						late = append(late, link.Broker)
					}
				}
				if len(links) != 6 || !slices.Equal(late, want) {
					t.Fatalf("%s %s: %v", when, name, links)
				}
			}
		}
		expect("before")
		trouble(c)
		c.RunFor(5 * time.Second)
		expect("with", 4)
		c.brokers[4].SyncTime, c.edit = time.Millisecond, nil
		c.RunFor(11 * time.Second)
		expect("after")
	}
}
