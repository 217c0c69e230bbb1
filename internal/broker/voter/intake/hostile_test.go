package intake_test

import (
	"cmp"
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
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

func start(t *testing.T, edits ...func(*wire.Cluster)) *brokertest.Cluster {
	return brokertest.StartCounted(t, identitytest.New(7, 1, edits...), 1)
}

// rogue is a relay that sends whatever a test tells it to.
type rogue struct {
	*brokertest.Cluster
	t        *testing.T
	core     *client.Client
	stream   wire.StreamID
	conns    [7]transport.Conn // the latest to each broker
	closed   [7]bool           // whether any to that broker has closed
	executed [7]uint64         // one past the last number whose results each broker sent
	// These hold the last word of each broker about the stream.
	statuses map[wire.MemberID]*wire.StreamStatus
}

func newRogue(t *testing.T, c *brokertest.Cluster) *rogue { return rogueOf(t, c, 3) }

func rogueOf(t *testing.T, c *brokertest.Cluster, member wire.MemberID) *rogue {
	r := &rogue{Cluster: c, t: t}
	r.core, _ = c.Client(member, identity.Relay)
	r.reopen()
	return r
}

// reopen opens a stream, which closes its last one.
func (r *rogue) reopen() {
	r.t.Helper()
	r.stream, r.statuses = 0, map[wire.MemberID]*wire.StreamStatus{}
	open := &wire.OpenStream{Address: "rogue:7400", Key: r.core.Credential.Peer.Key[:]}
	r.core.Submit(&wire.Request{Op: &wire.Request_OpenStream{OpenStream: open}}, time.Second, func(result *wire.Result, _ error) {
		r.stream = wire.StreamID(result.GetStream().GetId())
	})
	r.Await("the stream opens", time.Second, func() bool { return r.stream != 0 })
	r.RunFor(20 * time.Millisecond) // for the slowest broker to know it
}

func (r *rogue) batch(size int) *batch.Batch {
	return batchtest.Batch(r.Keys.Cluster, r.core.Credential, batch.Terms{}, lane.Fields{Value: make([]byte, size)})
}

func (r *rogue) bundle(number uint64, b *batch.Batch) *batch.Bundle {
	return batchtest.Bundle(r.Keys.Cluster, r.core.Credential, r.stream, number, b)
}

// send gives bundles to some brokers, each on a new connection.
func (r *rogue) send(to []wire.MemberID, bundles ...*batch.Bundle) {
	for _, id := range to {
		r.sendAt(channel.Stream.ServersOf(r.Keys.Cluster, id)[0], bundles...)
	}
}

func (r *rogue) sendAt(to transport.Target, bundles ...*batch.Bundle) {
	id := to.Member
	r.core.Network.Dial(r.core.Loop, channel.Stream, to, func(c transport.Conn) transport.Handler {
		r.conns[id] = c
		transport.Send(c, &wire.ToIntake{Stream: uint64(r.stream)})
		for _, b := range bundles {
			c.Send(nil, b.Bytes)
		}
		return transport.Handler{Receive: transport.Decoding(func(m *wire.ToRelay, _ []byte) (func(), error) {
			return func() {
				for _, b := range m.Bundles {
					r.executed[id] = b.Number + 1
				}
				if m.Status != nil && wire.StreamID(m.Stream) == r.stream {
					r.statuses[id] = m.Status
				}
			}, nil
		}), Closed: func(error) { r.closed[id] = true }}
	}, func(error) {})
}

// expectExecuted waits a while, and then asks a broker how many of the stream's bundles it has executed.
func (r *rogue) expectExecuted(id wire.MemberID, want uint64) {
	r.t.Helper()
	r.send([]wire.MemberID{id})
	r.RunFor(time.Second)
	if status := r.statuses[id]; status == nil || status.Executed != want {
		r.t.Fatalf("broker %d says {%v}, not that it executed %d", id, status, want)
	}
}

var everyone = []wire.MemberID{0, 1, 2, 3, 4, 5, 6}

func TestABundleUnderAnotherKeyDoesNotTakeItsNumber(t *testing.T) {
	r := newRogue(t, start(t))
	r.send(everyone, batchtest.Bundle(r.Keys.Cluster, r.Keys.Credential(4, identity.Relay), r.stream, 0))
	r.expectExecuted(0, 0)
	r.send(everyone, r.bundle(0, r.batch(1)))
	r.expectExecuted(0, 1)
}

func TestBrokersThatWereSentAnotherBundleExecuteTheOrderedOne(t *testing.T) {
	r := newRogue(t, start(t))
	r.send(everyone[:5], r.bundle(0, r.batch(1)))
	r.send(everyone[5:], r.bundle(0, r.batch(2)))
	r.expectExecuted(5, 1)
	r.expectExecuted(6, 1)
}

// On a full link, a broker that took every bundle twice would never catch up.
func TestARelayThatPullsHaveOvertakenIsDisconnected(t *testing.T) {
	for _, late := range []int{2, 4} {
		r := newRogue(t, start(t))
		var bundles []*batch.Bundle
		for number := range uint64(8) {
			bundles = append(bundles, r.bundle(number, r.batch(200<<10)))
		}
		r.expectExecuted(6, 0)
		r.send(everyone[:6], bundles...)
		r.RunFor(time.Second)
		for _, b := range bundles[:late] {
			r.conns[6].Send(nil, b.Bytes)
		}
		r.RunFor(100 * time.Millisecond)
		if want := late == 4; r.closed[6] != want {
			t.Errorf("after %d late bundles: disconnected is %v, want %v", late, r.closed[6], want)
		}
		r.expectExecuted(6, 8)
	}
}

// If f reports were enough, liars could have every broker fetch and check whatever they named.
func TestAnUnorderedBundleIsPulledOnlyOnAnHonestBrokersWord(t *testing.T) {
	r := newRogue(t, start(t))
	b := r.bundle(0, r.batch(1))
	r.send(everyone[:2], b)
	r.expectExecuted(6, 0)
	r.send(everyone[2:3], b)
	r.expectExecuted(6, 1)
}

// A relay whose whole window was executed unheard has nothing else to go by.
func TestARestartedBrokerKnowsHowFarAStreamWasExecuted(t *testing.T) {
	r := newRogue(t, start(t, func(c *wire.Cluster) { c.Settings.RetentionAge = int64(time.Second) }))
	r.send(everyone, r.bundle(0, r.batch(1)))
	for _, wiped := range []bool{false, true} {
		r.RunFor(2 * time.Second) // for a checkpoint
		if r.Nodes[0].Kill(); wiped {
			r.Nodes[0].Machine.Disk.Wipe()
		}
		r.Restart(0)
		r.Await("it votes again", 10*time.Second, r.AllVoting)
		clear(r.statuses)
		r.expectExecuted(0, 1)
	}
}

func TestAFloodWaitsOutsideTheBrokersEvenIfItIsAlone(t *testing.T) {
	for _, alone := range []bool{true, false} {
		c := start(t)
		flooder, other := rogueOf(t, c, 3), rogueOf(t, c, 2)
		flooder.send(everyone, flooder.bundle(0, flooder.batch(1)))
		if !alone {
			other.send(everyone, other.bundle(0, other.batch(1)))
		}
		c.RunFor(100 * time.Millisecond)
		// With no quorum, all that a broker reads stays in flight.
		for _, node := range c.Nodes[4:] {
			node.Freeze()
		}
		const count = 20
		flooder.send(everyone[:4])
		c.RunFor(20 * time.Millisecond)
		for number, large := uint64(1), flooder.batch(lane.MaxEventSize); number <= count; number++ {
			b := flooder.bundle(number, large)
			for _, id := range everyone[:4] {
				flooder.conns[id].Send(nil, b.Bytes)
			}
			c.RunFor(5 * time.Millisecond)
		}
		if waiting := flooder.conns[0].Queued() >> 20; waiting < count/3 {
			t.Errorf("alone is %v, and %d of %d MiB were left unread", alone, waiting, count)
		}
		for _, node := range c.Nodes[4:] {
			node.Thaw()
		}
		c.RunFor(2 * time.Second)
		flooder.expectExecuted(0, 1+count)
	}
}

// Retention counts only what was ordered, so a second member has a small bundle ordered into each segment.
func TestBundlesThatAreNeverOrderedCannotFillADisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it sends 420 MiB")
	}
	t.Parallel()
	r := newRogue(t, start(t))
	const rounds, each = 14, 30 // MiB
	large := r.batch(lane.MaxEventSize)
	friend := rogueOf(t, r.Cluster, 2)
	friend.send(everyone)
	for round := range uint64(rounds) {
		r.send(everyone[:1])
		r.RunFor(10 * time.Millisecond)
		for number := range uint64(each) {
			if r.conns[0].Send(nil, r.bundle(1+number, large).Bytes); number%2 == 0 {
				small := friend.bundle((round*each+number)/2, friend.batch(1))
				for _, conn := range friend.conns {
					conn.Send(nil, small.Bytes)
				}
			}
			r.RunFor(3 * time.Millisecond)
		}
		r.reopen()
	}
	if stored := r.Nodes[0].Broker.Status().GetStoredBytes() >> 20; stored < credit.MinWindow>>20 || stored >= each {
		t.Errorf("%d MiB were sent, and the segments take %d", rounds*each, stored)
	}
}

// Three late members look like a full link, on which a broker waits for relays and does not pull.
func TestTwoRelaysThatJoinALateOneCannotHoldABrokerFarBack(t *testing.T) {
	const period = 10 * time.Millisecond
	c := start(t)
	relays := []*rogue{rogueOf(t, c, 2), rogueOf(t, c, 3), rogueOf(t, c, 4)}
	for _, r := range relays {
		r.send(everyone)
	}
	c.RunFor(10 * period)
	lateBy, firsts := 4*period, make([]*batch.Bundle, len(relays))
	var lag uint64
	for number := range uint64(70) {
		for i, r := range relays {
			b := r.bundle(number, r.batch(1))
			for _, conn := range r.conns[:6] {
				conn.Send(nil, b.Bytes)
			}
			if firsts[i] = cmp.Or(firsts[i], b); i == 0 {
				r.core.Loop.After(lateBy, func() { r.conns[6].Send(nil, b.Bytes) })
			} else {
				r.conns[6].Send(nil, firsts[i].Bytes) // so that it is never silent
			}
		}
		c.RunFor(period)
		lag = max(lag, number+1-relays[0].executed[6])
	}
	if lag := time.Duration(lag) * period; lag > lateBy+credit.MaxQueueing+2*period {
		t.Errorf("an honest relay is %v late, and the broker was %v behind", lateBy, lag)
	}
}
