package producer_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// After an outage every relay is behind, and the one with the widest link is through first.
func TestBacklogsDoNotAllGoToTheFirstRelayThatIsThroughItsOwn(t *testing.T) {
	t.Parallel()
	const rate, each = 12, 8 // MiB a second in all, of which a relay sends 8 to the brokers, and its producers
	c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), *seed)
	var relays []*simhost.Process
	for _, link := range []int{20, 12, 12, 12, 12, 12} {
		relay := c.Relay(0)
		relay.Machine.Link = &simhost.Link{BytesPerSecond: link << 20}
		relays = append(relays, relay)
	}
	senders := make([]*sender, each*len(relays))
	for i := range senders {
		senders[i] = open(t, c, 0, "")
	}
	offer(c, rate, time.Second, senders)
	c.Nodes[2].Freeze()
	c.Nodes[3].Freeze()
	offer(c, rate, 3*time.Second, senders)
	c.Nodes[2].Thaw()
	c.Nodes[3].Thaw()
	thawed, before, most := c.Elapsed(), moves(senders...), 0
	for behind := true; behind && c.Elapsed()-thawed < 15*time.Second; {
		offer(c, rate, 250*time.Millisecond, senders)
		behind = false
		for _, s := range senders {
			behind = behind || len(s.waiting())*len(senders) > rate<<8/4
		}
		for _, relay := range relays {
			most = max(most, at(relay, senders))
		}
	}
	moved, took := moves(senders...)-before, c.Elapsed()-thawed
	if t.Logf("the backlog was gone after %v and %d moves, and one relay had %d producers", took, moved, most); took > 7*time.Second || moved > len(senders) {
		t.Fail()
	}
}
