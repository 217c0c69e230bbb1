package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// outages each begin one, and return what ends it. Clients stay connected.
var outages = map[string]func(*cluster) (end func()){
	"brokers are split": func(c *cluster) func() {
		for _, a := range c.Nodes[:2] {
			for _, b := range c.Nodes[2:] {
				c.Cut(a.Machine, b.Machine)
				c.Cut(b.Machine, a.Machine)
			}
		}
		return c.Heal
	},
	"two are frozen": func(c *cluster) func() { return freeze(c.Nodes[:2]) },
	"all are frozen": func(c *cluster) func() { return freeze(c.Nodes) },
}

func freeze(nodes []*brokertest.Node) (thaw func()) {
	for _, n := range nodes {
		n.Freeze()
	}
	return func() {
		for _, n := range nodes {
			n.Thaw()
		}
	}
}

// connected returns what starts a worker on a client that has heard from the brokers.
// Its ping proves a date, so that a join is signed at once.
func (c *cluster) connected(of wire.MemberID) func() *member {
	core, process := c.Client(of, identity.Worker)
	core.Submit(&wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, time.Minute, func(*wire.Result, error) {})
	c.RunFor(time.Second)
	return func() *member { return c.workOn(core, process) }
}

// undated is connected for a client that has had no request executed, whose join must wait for a ping.
func (c *cluster) undated(of wire.MemberID) func() *member {
	core, process := c.Client(of, identity.Worker)
	core.Connect()
	c.RunFor(time.Second)
	return func() *member { return c.workOn(core, process) }
}

type connect func(*cluster, wire.MemberID) func() *member

// Requests do not expire in an outage. A second join would be executed beside the first, whose session nobody keeps.
func TestAJoinThatWaitsOutAnOutageMakesOneSession(t *testing.T) {
	joinInOutages(t, (*cluster).connected)
}

func TestAJoinWhosePingWaitsOutAnOutageMakesOneSession(t *testing.T) {
	joinInOutages(t, (*cluster).undated)
}

func joinInOutages(t *testing.T, connect connect) {
	for name, begin := range outages {
		t.Run(name, func(t *testing.T) {
			c := start(t, 4, time.Second, func(c *wire.Cluster) { c.Settings.MaxWorkers = 2 })
			first, work := c.settle(1)[0], connect(c, 1)
			end := begin(c)
			late := work()
			c.RunFor(25 * time.Second)
			end()
			c.Await("it has its lanes", 10*time.Second, func() bool { return len(late.held) > 0 || late.stopped })
			c.RunFor(5 * time.Second)
			if len(late.sessions) != 1 || late.sessions[0] != first.sessions[0]+1 || len(first.losses) != lanes/2 {
				t.Errorf("it had the sessions %v after %v, and stopped with %v; the other lost lanes by %v", late.sessions, first.sessions, late.err, first.losses)
			}
		})
	}
}

func TestAWorkerThatLeavesWhileItsJoinWaitsOutAnOutageStops(t *testing.T) {
	leaveInOutage(t, (*cluster).connected)
}

// The join was never signed, so its deadline need not be waited for.
func TestAWorkerThatLeavesWhileItsJoinsPingWaitsOutAnOutageStops(t *testing.T) {
	leaveInOutage(t, (*cluster).undated)
}

func leaveInOutage(t *testing.T, connect connect) {
	c := start(t, 4, time.Second)
	work := connect(c, 1)
	outages["brokers are split"](c)
	m := work()
	c.RunFor(15 * time.Second)
	m.Leave()
	if c.Await("it stops", 2*time.Second, func() bool { return m.stopped }); m.err != nil {
		t.Error(m.err)
	}
}
