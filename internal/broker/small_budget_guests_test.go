package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// visit has a member keep so many connections to member 0's relay full of batches, each of a new session.
func visit(c *brokertest.Cluster, member wire.MemberID, conns int) {
	core, _ := c.Client(member, identity.Producer)
	var terms batch.Terms
	for range conns {
		link := transport.Keep(core.Loop, core.Network, channel.Produce, func() transport.Target { return core.Target(0) },
			func(transport.Conn) transport.Handler { return transport.Handler{} })
		loop.Every(core.Loop, 20*time.Millisecond, func() {
			if conn := link.Conn(); conn != nil && conn.Queued() == 0 {
				terms.Session++
				conn.Send(nil, batchtest.Batch(c.Keys.Cluster, core.Credential, terms, lane.Fields{Value: []byte{1}}).Bytes)
			}
		})
	}
}

// A relay reads many frames of a connection before a hold takes effect. On a small budget
// those are many seconds' worth, and brokers charge them to the host.
func TestHostileGuestsCannotHoldUpTheirHostOnASmallBudget(t *testing.T) {
	for _, c := range []struct{ budget, producers, conns int }{{1, 1, 1}, {3, 4, 1}, {20, 4, 30}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			if testing.Short() && c.conns > 1 {
				t.Skip("it is slow under the race detector")
			}
			t.Parallel()
			keys := identitytest.New(7, 1, func(w *wire.Cluster) { w.Settings.BatchesPerSecond = uint32(c.budget) })
			cluster := brokertest.Start(t, keys.Cheap(), 1)
			all := openProducers(cluster, c.producers)
			visit(cluster, 5, c.conns)
			visit(cluster, 6, c.conns)
			wantNoLag(t, cluster, all)
		})
	}
}
