package producer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestAParticipantInACrowdLearnsTheOutcomeOfEverySend(t *testing.T) {
	t.Parallel()
	for producers, events := range map[uint32]int{8: 500, 200: 20} {
		repeatInACrowd(t, producers, events)
	}
}

func TestAParticipantInACrowdLearnsTheOutcomeOfVeryLargeSendsToo(t *testing.T) {
	known.Bug(t)
	repeatInACrowd(t, 8, 8000)
}

// repeatInACrowd gives a participant the least room for results. Its relays withhold those for a time, so it asks for them again.
func repeatInACrowd(t *testing.T, producers uint32, events int) {
	keys := identitytest.Crowded(4, 2, 1, func(c *wire.Cluster) {
		c.Members[4].Allowance = wire.Encode(&wire.Allowance{Producers: producers, Connections: 1000, Batches: 1000})
		c.Members[5].Allowance = wire.Encode(&wire.Allowance{Requests: 30_000})
	})
	c, withheld := brokertest.Start(t, keys.Cheap(), 1), true
	var senders []*sender
	for range producers {
		senders = append(senders, open(t, c, 4, "", func(m *wire.ToProducer) {
			if withheld {
				m.Result = nil
			}
		}))
	}
	for _, s := range senders {
		for s.lane = 0; len(s.tickets) < 20; {
			ticket, _, _ := s.Add(nil, slices.Repeat(s.event(0), events))
			s.tickets = append(s.tickets, ticket)
		}
	}
	c.RunFor(2 * time.Second)
	withheld = false
	for _, s := range senders {
		if err := s.outcome(s.Last()); err != nil {
			t.Errorf("one of %d producers: %v", producers, err)
			break
		}
	}
}
