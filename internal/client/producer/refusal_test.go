package producer_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
)

// A producer that is cut off from the brokers, and not from its relay, gets the refusal long before the configuration.
func TestADeletedTopicsProducerIsNeverToldThatItWasIdle(t *testing.T) {
	for name, test := range map[string]struct {
		cutFor time.Duration
		want   string
	}{
		"the brokers answer":     {time.Second, "has been deleted"},
		"the brokers are silent": {time.Minute, "did not say which"},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			c.Relay(0)
			c.RunFor(time.Second)
			s := open(t, c, 0, "")
			if err := s.outcome(s.send(nil)); err != nil {
				t.Fatal(err)
			}
			for _, node := range c.Nodes {
				c.Cut(node.Machine, s.machine)
			}
			next := control.Unchanged(s.core.Trust.Cluster())
			next.Groups, next.Topics[0].Deleted = nil, true
			c.Carry(next, 0, 1, 2, 3, 4)
			ticket := s.send(nil)
			c.RunFor(test.cutFor)
			c.Heal()
			err := s.outcome(ticket)
			if !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrNotFound) || !strings.Contains(err.Error(), test.want) {
				t.Errorf("the send gave %v", err)
			}
			if errors.Is(err, client.ErrSessionIdled) != (test.cutFor == time.Minute) {
				t.Errorf("whether to try a new producer is told wrongly by %v", err)
			}
		})
	}
}
