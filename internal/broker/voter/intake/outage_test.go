package intake_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// timed is seven members with three stores each. The first five have a relay, and a producer that times its events.
type timed struct {
	*brokertest.Cluster
	relays []*simhost.Process
	worst  time.Duration
}

func startTimed(t *testing.T, dead int) *timed {
	c := &timed{Cluster: start(t, identitytest.Stores(3))}
	for _, node := range c.Nodes[7-dead:] {
		node.Kill()
	}
	for id := range wire.MemberID(5) {
		c.relays = append(c.relays, c.Relay(id))
		core, _ := c.Client(id, identity.Producer)
		sent := map[*producer.Batch]time.Duration{}
		resolved := func(b *producer.Batch) { delete(sent, b) }
		producer.Open(producer.Config{Client: core, Resolved: resolved}, time.Second, func(p *producer.Producer, err error) {
			if err != nil {
				t.Fatal(err)
			}
			loop.Every(core.Loop, 10*time.Millisecond, func() {
				ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: identitytest.TopicID}, Value: make([]byte, 1000)}})
				if err != nil {
					t.Error(err)
				} else if sent[ticket.Batch] == 0 {
					sent[ticket.Batch] = c.Elapsed()
				}
				for _, since := range sent {
					c.worst = max(c.worst, c.Elapsed()-since)
				}
			})
		})
	}
	c.RunFor(time.Second)
	return c
}

// slowest returns the longest that an event waits for its acknowledgement in the next while.
func (c *timed) slowest(while time.Duration) time.Duration {
	c.worst = 0
	c.RunFor(while)
	return c.worst
}

func TestOutagesOfAStoreALinkOrTheLeaderAreShort(t *testing.T) {
	t.Parallel()
	store := func(c *timed) *simhost.Process { return c.Nodes[1].Stores[0] }
	powerLoss := func(c *timed) { store(c).Machine.PowerLoss() }
	freeze := func(c *timed) { store(c).Freeze() }
	stall := func(c *timed) {
		for _, store := range c.Nodes[1].Stores {
			c.Cut(c.relays[2].Machine, store.Machine)
		}
		c.After(200*time.Millisecond, c.Heal)
	}
	for name, fault := range map[string]struct {
		dead  int
		start func(*timed)
		adds  time.Duration
	}{
		"a store loses power":            {0, powerLoss, 10 * time.Millisecond},
		"a needed store loses power":     {2, powerLoss, 450 * time.Millisecond},
		"a needed store freezes":         {2, freeze, 450 * time.Millisecond},
		"a needed member's link stalls":  {2, stall, 30 * time.Millisecond},
		"the leader's voter loses power": {0, func(c *timed) { c.Nodes[0].Machine.PowerLoss() }, 450 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTimed(t, fault.dead)
			usual := c.slowest(500 * time.Millisecond)
			fault.start(c)
			during, after := c.slowest(3*time.Second), c.slowest(500*time.Millisecond)
			if during > usual+fault.adds || after > usual+10*time.Millisecond {
				t.Errorf("events waited for up to %v before, %v in the next 3 s, and %v after", usual, during, after)
			}
		})
	}
}
