package relay_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// flood has a producer send a relay of member 0 a frame every period, and dial again when it must.
func flood(core *client.Client, address string, period time.Duration, frame []byte) {
	link := transport.Keep(core.Loop, core.Network, channel.Produce, func() transport.Target { return transport.Target{Address: address} },
		func(transport.Conn) transport.Handler { return transport.Handler{} })
	loop.Every(core.Loop, period, func() {
		if conn := link.Conn(); conn != nil && conn.Queued() == 0 {
			conn.Send(nil, frame)
		}
	})
}

func batchOf(core *client.Client, size int) []byte {
	return batchtest.Batch(core.Trust.Cluster(), core.Credential, batch.Terms{}, lane.Fields{Value: make([]byte, size)}).Bytes
}

func fromProducers(p *simhost.Process, member wire.MemberID) *simhost.Traffic {
	return p.Usage.With(simhost.Party{Channel: channel.Produce.Name, Member: member, Calls: true})
}

func withBudget(t *testing.T, batchesPerSecond uint32) *brokertest.Cluster {
	return brokertest.StartCounted(t, identitytest.New(7, 1, func(c *wire.Cluster) { c.Settings.BatchesPerSecond = batchesPerSecond }), 1)
}

// Brokers charge a guest's batches to its host, so they must fit in what the host can spare.
func TestGuestsCannotUseUpTheirHostsSignatures(t *testing.T) {
	c := withBudget(t, 4000)
	addresses := []string{c.Nodes[0].Machine.Address, c.Relay(0).Machine.Address, c.Relay(0).Machine.Address}
	for _, hostile := range []wire.MemberID{5, 6} {
		core, _ := c.Client(hostile, identity.Producer)
		for _, address := range addresses {
			flood(core, address, time.Millisecond, batchOf(core, 1))
		}
	}
	for range 8 {
		c.RunFor(500 * time.Millisecond)
		began := c.Elapsed()
		if !submit(c, true) || c.Elapsed()-began > 100*time.Millisecond {
			t.Fatalf("the host's own batch took %v", c.Elapsed()-began)
		}
	}
}

// One batch is four times the least window, so the window alone lets one through at every trip.
func TestAGuestOfACongestedRelaySendsLittleHoweverLargeItsBatches(t *testing.T) {
	c := start(t)
	host := c.Relay(0)
	c.RunFor(200 * time.Millisecond) // for it to learn how quick the cluster can be
	for _, node := range c.Nodes {
		node.Machine.SyncTime = 25 * time.Millisecond
	}
	core, _ := c.Client(6, identity.Producer)
	own, _ := c.Client(0, identity.Producer)
	flood(own, host.Machine.Address, 20*time.Millisecond, batchOf(own, 1))
	c.RunFor(2 * time.Second)
	flood(core, host.Machine.Address, 5*time.Millisecond, batchOf(core, lane.MaxEventSize))
	c.RunFor(3 * time.Second)
	if read := fromProducers(host, 6).Read >> 20; read < 4 || read > 12 {
		t.Errorf("the relay read %d MiB in 3 s", read)
	}
}

func TestAGuestPaysForForgedBatches(t *testing.T) {
	c := withBudget(t, 1000)
	core, _ := c.Client(6, identity.Producer)
	forged := batchOf(core, 1)
	forged[0] ^= 1
	for range 100 {
		flood(core, c.Nodes[0].Machine.Address, 5*time.Millisecond, forged)
	}
	c.RunFor(2 * time.Second)
	if checks := fromProducers(c.Nodes[0].Process, 6).Checks; checks < 50 || checks > 300 {
		t.Errorf("the relay checked %d signatures in 2 s", checks)
	}
}

func TestABrokerCannotKeepARelayReading(t *testing.T) {
	c := start(t)
	padded := wire.Encode(&wire.ToRelay{Root: &wire.Signed{Body: make([]byte, 1<<20)}})
	impersonate(c, 6, func(conn transport.Conn) transport.Handler {
		loop.Every(c.Nodes[5].Loop, 2*time.Millisecond, func() {
			if conn.Queued() == 0 {
				conn.Send(padded)
			}
		})
		return transport.Handler{Receive: func(transport.Frame) (func(), error) { return nil, nil }}
	})
	c.RunFor(time.Second)
	if read := c.Nodes[0].Usage.With(simhost.Party{Channel: channel.Stream.Name, Member: 6}).Read >> 20; read < 8 || read > 40 {
		t.Errorf("the relay read %d MiB in a second", read)
	}
}
