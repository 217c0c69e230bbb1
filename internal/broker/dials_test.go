package broker_test

import (
	"os"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// undialling is the network behind a firewall that drops all outgoing dials.
type undialling struct{ transport.Network }

func (undialling) Dial(l loop.Loop, _ transport.Channel, _ transport.Target, _ transport.Opener, failed func(error)) {
	l.After(time.Second, func() { failed(os.ErrDeadlineExceeded) })
}

func TestABrokerThatCannotDialStillMakesUpAQuorum(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 7, keepAll())
	l.Nodes[4].Kill()
	l.Restart(4, func(c *broker.Config) { c.Network = undialling{c.Network} })
	l.Await("all vote", 10*time.Second, l.AllVoting)
	l.Nodes[5].Kill()
	l.Nodes[6].Kill()
	l.appendMany(3, 1)
}
