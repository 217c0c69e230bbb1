package producer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestACrowdOfProducersOutgrowsTheBudgetOfAClusterThatHasRoom(t *testing.T) {
	const budget = 1000
	c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Settings.BatchesPerSecond = budget }).Cheap(), 1)
	var senders []*sender
	for i := range wire.MemberID(100) {
		senders = append(senders, open(t, c, i%4, ""))
	}
	load(c, 3*time.Second, senders...)
	batches := map[*producer.Batch]bool{}
	for _, s := range senders {
		if len(s.waiting()) > 20 {
			t.Errorf("the events of %d ms have no outcome", 5*len(s.waiting()))
		}
		for _, ticket := range s.tickets[len(s.tickets)*2/3:] {
			batches[ticket.Batch] = true
		}
	}
	if len(batches) < 5*budget/2 {
		t.Errorf("the last second had %d batches", len(batches))
	}
}

func TestACrowdSendsLargerBatchesToRelaysThatCannotTakeSoMany(t *testing.T) {
	t.Parallel()
	c := brokertest.StartCounted(t, identitytest.New(4, 1), 1)
	relays := []*simhost.Process{c.Relay(0), c.Relay(1), c.Relay(2), c.Relay(3)}
	var senders []*sender
	for i := range wire.MemberID(800) {
		senders = append(senders, openAlone(t, c, i%4))
	}
	c.RunFor(2 * time.Second)
	for _, relay := range relays {
		relay.Machine.Cores = &simhost.Cores{Count: 1, Costs: simhost.ServerCosts(5)}
	}
	for range 100 {
		for some := range slices.Chunk(senders, len(senders)/25) {
			for _, s := range some {
				s.send(nil)
			}
			c.RunFor(time.Millisecond)
		}
	}
	if late := quorum.Count(senders, func(s *sender) bool { return len(s.waiting()) > 20 }); late > 0 {
		t.Errorf("%d producers are half a second behind", late)
	}
}

// Their handshakes are 15 s of each broker's work.
func TestACrowdThatOpensAtOnceOnSlowBrokersIsAdmittedInTheEnd(t *testing.T) {
	const producers = 300
	c := start(t)
	for _, n := range c.Nodes {
		n.Machine.Cores = &simhost.Cores{Count: 1, Costs: simhost.Costs{Handshake: 50 * time.Millisecond}}
	}
	opened := 0
	for i := range producers {
		core, _ := c.Client(wire.MemberID(i%len(c.Nodes)), identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Minute, func(_ *producer.Producer, err error) {
			if err == nil {
				opened++
			}
		})
	}
	if c.RunFor(time.Minute); opened < producers {
		t.Errorf("%d of %d producers opened", opened, producers)
	}
}

// Their handshakes are 40 s of each broker's work.
func TestAProducersTimeBeginsOnceItsTurnHasCome(t *testing.T) {
	const producers = 100
	c := start(t)
	for _, n := range c.Nodes {
		n.Machine.Cores = &simhost.Cores{Count: 1, Costs: simhost.Costs{Handshake: 400 * time.Millisecond}}
	}
	opened := 0
	for i := range producers {
		core, _ := c.Client(wire.MemberID(i%len(c.Nodes)), identity.Producer)
		client.WhenAdmitted(core, func() {
			producer.Open(producer.Config{Client: core}, 30*time.Second, func(_ *producer.Producer, err error) {
				if opened++; err != nil {
					t.Error(err)
				}
			})
		})
	}
	c.Await("all have opened", 2*time.Minute, func() bool { return opened == producers })
}
