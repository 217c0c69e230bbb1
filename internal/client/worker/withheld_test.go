package worker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// slowHistory is the network of a voter that tells its stores where old events lie only after a wait.
type slowHistory struct {
	transport.Network
	wait *time.Duration
}

type slowHistoryConn struct {
	transport.Conn
	loop loop.Loop
	wait *time.Duration
}

func (n slowHistory) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, func(conn transport.Conn) transport.Handler {
		if ch.Name == homelink.RowsChannel.Name || ch.Name == spoollink.Channel.Name {
			conn = slowHistoryConn{conn, l, n.wait}
		}
		return open(conn)
	})
}

func (c slowHistoryConn) Send(head []byte, body ...[]byte) {
	c.loop.After(*c.wait, func() { c.Conn.Send(head, body...) })
}

// Every store restarts while one worker has events in hand, and then takes 20 s to find them again for its vouchers.
func TestAWorkerKeepsLanesThatItsSourcesSayTheyAreLateWith(t *testing.T) {
	t.Parallel()
	for rules, keeps := range map[identity.Rules]bool{identity.SixthRules: false, identity.NewestRules: true} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			c := start(t, 4, 100*time.Millisecond, identitytest.Stores(1), func(c *wire.Cluster) { c.Rules = uint32(rules) })
			var wait time.Duration
			for id, n := range c.Nodes {
				n.Kill()
				c.Restart(wire.Seat(id), func(b *broker.Config) { b.Network = slowHistory{b.Network, &wait} })
				c.Await("every broker votes", 10*time.Second, c.AllVoting)
			}
			members := c.settle(2)
			members[0].handle = func(worker.Call) (time.Duration, error) { return 2 * time.Second, nil }
			c.RunFor(300 * time.Millisecond)
			c.writing.Stop()
			c.RunFor(time.Second)
			members[0].handle, wait = instant, 20*time.Second
			for id, n := range c.Nodes {
				n.Stores[0].Kill()
				c.RestartStore(wire.Seat(id), 0)
			}
			c.RunFor(15 * time.Second)
			if l := c.describe().Lanes[members[1].anyLane()]; keeps && (l.Committed < l.End || c.describe().Lanes[members[0].anyLane()].Lag < int64(15*time.Second)) {
				t.Fatalf("only the first worker's lanes should be late: %v", c.describe().Lanes)
			}
			wait = 0
			if c.RunFor(10 * time.Second); len(members[0].losses) == 0 != keeps {
				t.Errorf("it lost lanes by %v", members[0].losses)
			}
			c.wantNoneSkipped()
		})
	}
}
