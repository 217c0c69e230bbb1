package producer_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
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
