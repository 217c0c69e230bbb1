package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// expectOneSession lets so much time pass after the worker has its lanes, and then has another join. Ids go up by one.
func (c *cluster) expectOneSession(m *member, wait time.Duration) {
	c.t.Helper()
	c.Await("it has its lanes", 25*time.Second, func() bool { return len(m.held) == lanes })
	c.RunFor(wait)
	next := c.work(2)
	c.Await("the next joins", 5*time.Second, func() bool { return len(next.sessions) > 0 })
	if len(m.sessions) != 1 || m.sessions[0] != 1 || next.sessions[0] != 2 {
		c.t.Errorf("it had the sessions %v, and the next worker %v", m.sessions, next.sessions)
	}
}

// Until the first block, brokers tell the time by their calendars. These go wrong at one moment after another,
// so that in some runs the first block has the right time, and a request the wrong one.
func TestAWorkerJoinsThoughClocksWereFarAheadBeforeTheFirstBlock(t *testing.T) {
	t.Parallel()
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes }).Cheap()
	for from, early := time.Duration(0), true; early; from += 20 * time.Millisecond {
		c := &cluster{t: t}
		var m *member
		step := func(to time.Duration) {
			for _, n := range c.Nodes {
				n.Machine.Skew = to
			}
		}
		brokertest.Start(t, keys, 1, func(b *brokertest.Cluster) {
			c.Cluster, b.Latency = b, simhost.Delay{Min: 10 * time.Millisecond, Max: 20 * time.Millisecond}
			b.After(from, func() {
				early, m = c.Nodes[0].Broker.Status().Height == 0, c.work(1)
				step(time.Hour)
			})
		})
		step(0)
		c.expectOneSession(m, 0)
	}
}

// The client's estimate of the brokers' time runs on while they are frozen, and theirs does not.
func TestAWorkerThatStartsLongAfterAllBrokersFrozeJoinsSoonAndOnce(t *testing.T) {
	c := start(t, 4, time.Second)
	work := c.connected(1)
	thaw := freeze(c.Nodes)
	c.RunFor(2 * time.Minute)
	m := work()
	c.RunFor(time.Second)
	thaw()
	c.expectOneSession(m, 2*time.Minute)
}
