package worker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// lossyNetwork loses the results of requests while deaf is set.
type lossyNetwork struct {
	transport.Network
	deaf bool
}

func (n *lossyNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(conn transport.Conn) transport.Handler {
		h := open(conn)
		receive := h.Receive
		h.Receive = func(f transport.Frame) (func(), error) {
			if n.deaf && ch.Name == channel.Request.Name {
				return nil, nil
			}
			return receive(f)
		}
		return h
	}, failed)
}

// rejecter takes all that comes, and leaves the rest to the test.
type rejecter map[uint32]*worker.Lane

func (r rejecter) Wake(l *worker.Lane) {
	r[l.Number] = l
	for _, events := l.Take(); len(events) > 0; {
		_, events = l.Take()
	}
}

func (rejecter) Drop(*worker.Lane, wire.Cause) {}

func (r rejecter) reject(events int) {
	for number := range uint32(lanes) {
		for range events {
			r[number].Reject(strings.Repeat("x", group.MaxReasonBytes))
		}
	}
}

// Rejections that the group already has would count as padding in a commit that also has news.
func TestLostResultsDoNotUseUpTheAllowanceForPadding(t *testing.T) {
	c := start(t, 4, 40*time.Millisecond)
	core, _ := c.Client(0, identity.Worker)
	network, held := &lossyNetwork{Network: core.Network}, rejecter{}
	core.Network = network
	worker.Hold(worker.Config{Client: core, Group: identitytest.Group}, held)
	c.RunFor(12 * time.Second)
	for round := range uint64(5) {
		network.deaf = true
		held.reject(240)
		c.RunFor(time.Second)
		held.reject(10)
		c.RunFor(9900 * time.Millisecond)
		network.deaf = false
		c.RunFor(3 * time.Second)
		for number, l := range c.describe().Lanes {
			if want := 250 * (round + 1); l.Committed != want {
				t.Fatalf("lane %d is committed up to %d, not %d", number, l.Committed, want)
			}
		}
	}
}
