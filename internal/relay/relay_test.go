package relay_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/relay"
)

func start(t *testing.T) *brokertest.Cluster {
	return brokertest.StartCounted(t, identitytest.New(7, 1), 1)
}

// impersonate replaces a broker by a process that does nothing but greet relays.
func impersonate(c *brokertest.Cluster, id wire.MemberID, open transport.Opener) {
	c.Nodes[id].Kill()
	p := c.Nodes[id].Machine.Start(identity.NewTrust(c.Keys.Cluster), c.Keys.Credential(id, identity.Broker))
	p.Network.Serve(p.Loop, channel.Stream, open)
}

// submit sends member 0's embedded relay one batch, under the sender's own key or not, and
// reports whether a result came before the connection closed.
func submit(c *brokertest.Cluster, ownKey bool) (answered bool) {
	core, _ := c.Client(0, identity.Producer)
	signer, closed := core.Credential, false
	if !ownKey {
		signer = c.Keys.Credential(1, identity.Producer)
	}
	core.Network.Dial(core.Loop, channel.Produce, core.Target(0), func(conn transport.Conn) transport.Handler {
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

// pour sends a new relay of member 0 large batches from a member's producer. It returns the
// most that the relay had outstanding, and how often the producer was told to wait.
func pour(t *testing.T, from wire.MemberID, count int) (most, reassured int) {
	c := start(t)
	host, process := c.Client(0, identity.Relay)
	r := relay.Start(relay.Config{Client: host, Advertise: process.Machine.Address, Log: process.Log})
	c.Await("the relay has a stream", time.Second, r.Ready)
	c.RunFor(200 * time.Millisecond) // for it to learn how quick the cluster can be
	for _, node := range c.Nodes {
		node.Machine.SyncTime = 40 * time.Millisecond
	}
	core, _ := c.Client(from, identity.Producer)
	large := batchtest.Batch(c.Keys.Cluster, core.Credential, batch.Terms{}, lane.Fields{Value: make([]byte, lane.MaxEventSize)})
	results := 0
	core.Network.Dial(core.Loop, channel.Produce, transport.Target{Address: process.Machine.Address}, func(conn transport.Conn) transport.Handler {
		for range count {
			conn.Send(nil, large.Bytes)
		}
		return transport.Handler{Receive: transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
			return func() {
				if m.Result != nil {
					results++
				} else if results > 0 {
					reassured++
				}
			}, nil
		})}
	}, func(error) {})
	c.Await("every batch has a result", 10*time.Second, func() bool {
		most = max(most, r.Figures().Outstanding)
		return results == count
	})
	return most, reassured
}

func TestAGuestCannotFillItsHostsStream(t *testing.T) {
	if most, reassured := pour(t, 1, 12); most > 6<<20 || reassured > 0 {
		t.Errorf("a guest had %d MiB outstanding, and was told %d times to wait", most>>20, reassured)
	}
}

func TestProducersAreToldToWaitBehindTheirOwnMembersBacklog(t *testing.T) {
	if most, reassured := pour(t, 0, 28); most < 2<<20 || most > 8<<20 || reassured == 0 {
		t.Errorf("the host had %d MiB outstanding, and was told %d times to wait", most>>20, reassured)
	}
}
