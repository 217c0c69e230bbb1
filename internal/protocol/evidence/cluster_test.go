package evidence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	liars "github.com/tallyway/tallylog/internal/lab/liar"
)

func TestAForgeryThatOneReaderSawIsKnownToAll(t *testing.T) {
	const forger = 1
	c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
	c.Nodes[forger].Kill()
	c.Restart(forger, func(cfg *broker.Config) {
		cfg.Network, cfg.Disk = liars.Wrap(liars.Config{
			Loop: cfg.Loop, Network: cfg.Network, Disk: cfg.Disk, Trust: cfg.Trust, Notary: cfg.Notary,
			Lies: []string{"forge"}, Active: func() bool { return true }, Tally: &liars.Tally{},
		})
	})
	c.RunFor(time.Second)
	core, _ := c.Client(0, identity.Producer|identity.Reader)
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(p *producer.Producer, err error) {
		if err == nil {
			_, _, err = p.Add(nil, []lane.Fields{statetest.Event(0, "pay 10")})
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	// A worker's id makes the forger one of its first sources.
	fetch.New(fetch.Config{Client: core, Topic: identitytest.TopicID, Worker: forger, Ready: func(wire.Strand) {}}).Open(0, 0, 0)
	c.Await("every broker names the forger", 5*time.Second, func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *brokertest.Node) bool { return !slices.Equal(n.Broker.Status().Liars, []uint32{forger}) })
	})

	auditor, _ := c.Client(3, identity.Admin)
	queries, got := query.NewClient(auditor), map[wire.Seat]*wire.Evidence{}
	for _, accused := range []wire.Seat{forger, 2} {
		queries.Evidence(accused, []int{0, 3}, time.Second, func(e *wire.Evidence) { got[accused] = e })
	}
	c.Await("both queries end", 2*time.Second, func() bool { return len(got) == 2 })
	if got[forger].GetHead() == nil || got[2] != nil {
		t.Fatalf("got %v", got)
	}
}
