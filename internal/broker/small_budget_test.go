package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Each producer sends ten events a second, and the budget has room for under four batches of each.
// So batches must grow, and no event need wait for much longer than its producer's turn.
func TestProducersKeepUpOnABudgetOfFewSignaturesEach(t *testing.T) {
	for _, c := range []struct{ budget, producers, stores int }{{1, 1, 0}, {1, 1, 1}, {3, 1, 2}, {3, 4, 1}, {100, 60, 0}, {100, 60, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			if testing.Short() && c.producers > 4 {
				t.Skip("it takes a minute under the race detector")
			}
			t.Parallel()
			keepUp(t, c.budget, c.producers, c.stores)
		})
	}
}

// What they send before they have been counted must not put their member into a debt, which it is slow to pay.
func TestACrowdThatStartsAtOnceKeepsUpOnASmallBudget(t *testing.T) {
	keepUp(t, 100, 90, 0)
}

func keepUp(t *testing.T, budget, producers, stores int) {
	l := startLoadedWith(t, 4, func(w *wire.Cluster) {
		w.Settings = keepAll()
		w.Settings.BatchesPerSecond = uint32(budget)
		identitytest.Stores(stores)(w)
	})
	wantNoLag(t, l.Cluster, append([]*producer.Producer{l.producer}, openProducers(l.Cluster, producers-1)...))
}

func openProducers(c *brokertest.Cluster, count int) (all []*producer.Producer) {
	for range count {
		core, _ := c.Client(0, identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { all = append(all, p) })
	}
	c.Await("the producers open", 10*time.Second, func() bool { return len(all) == count })
	return all
}

// wantNoLag has each producer send ten events a second for a minute.
func wantNoLag(t *testing.T, c *brokertest.Cluster, all []*producer.Producer) {
	const rounds, mayLag = 600, 50
	tickets := make([][]producer.Ticket, rounds)
	for round := range rounds {
		for _, p := range all {
			ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, 100)}})
			if err != nil {
				t.Fatal(err)
			}
			tickets[round] = append(tickets[round], ticket)
		}
		if c.RunFor(100 * time.Millisecond); round < mayLag {
			continue
		}
		for _, ticket := range tickets[round-mayLag] {
			select {
			case <-ticket.Done():
			default:
				t.Fatalf("an event of round %d has waited for 5 s", round-mayLag)
			}
		}
	}
}
