package relay_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/batch/batchtest"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/identity/identitytest"
	"github.com/tallyway/tallylog/internal/producer"
	"github.com/tallyway/tallylog/internal/relay"
	"github.com/tallyway/tallylog/internal/transport"
	"github.com/tallyway/tallylog/internal/wire"
)

func start(t *testing.T) *brokertest.Cluster {
	return brokertest.Start(t, identitytest.New(7, 1).Cheap(), 1)
}

// impersonate replaces a broker by a process that does nothing but greet relays.
func impersonate(c *brokertest.Cluster, id wire.MemberID, open transport.Opener) {
	c.Nodes[id].Kill()
	p := c.Nodes[id].Machine.Start(identity.NewTrust(c.Keys.Cluster), c.Keys.Credential(id, identity.Broker))
	p.Network.Serve(p.Loop, relay.StreamChannel, open)
}

// submit sends member 0's embedded relay one batch, under the sender's own key or not, and
// reports whether a result came before the connection closed.
func submit(c *brokertest.Cluster, ownKey bool) (answered bool) {
	core, _ := c.Client(0, identity.Producer)
	signer, closed := core.Credential, false
	if !ownKey {
		signer = c.Keys.Credential(1, identity.Producer)
	}
	core.Network.Dial(core.Loop, producer.Channel, core.Target(0), func(conn transport.Conn) transport.Handler {
		conn.Send(nil, batchtest.Batch(c.Keys.Cluster, signer, batch.Terms{}).Bytes)
		return transport.Handler{
			Receive: transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
				return func() { answered = m.Result != nil }, nil
			}),
			Closed: func(error) { closed = true },
		}
	}, func(error) {})
	c.Await("the relay answers or hangs up", time.Second, func() bool { return answered || closed })
	return answered
}

func TestARelayCarriesOnlyWhatItsSenderSigned(t *testing.T) {
	if c := start(t); submit(c, false) || !submit(c, true) {
		t.Error("it answered another's batch, or not the sender's own")
	}
}

func TestTwoBrokersCanNeitherCloseAStreamNorSettleItsBundles(t *testing.T) {
	c := start(t)
	streams := map[uint64]bool{}
	for _, id := range []wire.MemberID{5, 6} {
		impersonate(c, id, func(conn transport.Conn) transport.Handler {
			return transport.Handler{Receive: transport.Decoding(func(m *wire.ToIntake, _ []byte) (func(), error) {
				return func() {
					streams[m.Stream] = true
					transport.Send(conn, &wire.ToRelay{Stream: m.Stream, Status: &wire.StreamStatus{Closed: true, Executed: 1 << 60}})
				}, nil
			})}
		})
	}
	c.RunFor(2 * time.Second)
	if len(streams) != 5 || !submit(c, true) {
		t.Errorf("five relays used the streams %v, or one gave no result", streams)
	}
}

// Each two bytes would decode into a hundred, in every broker's embedded relay.
func TestAFrameOfCountlessEmptyResultsEndsTheConnection(t *testing.T) {
	c, closed := start(t), false
	head := bytes.Repeat(wire.Encode(&wire.ToRelay{Bundles: []*wire.BundleOutcome{{}}}), 200_000)
	impersonate(c, 6, func(conn transport.Conn) transport.Handler {
		conn.Send(head)
		return transport.Handler{
			Receive: func(transport.Frame) (func(), error) { return nil, nil },
			Closed:  func(error) { closed = true },
		}
	})
	c.Await("a relay hangs up", 2*time.Second, func() bool { return closed })
}
