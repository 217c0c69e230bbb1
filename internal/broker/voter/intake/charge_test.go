package intake_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// traffic sums what all members have cost a broker and its stores on a channel that they call, or that it calls.
func traffic(c *brokertest.Cluster, id wire.MemberID, channel string, calls bool) (sum simhost.Traffic) {
	for _, member := range everyone {
		for _, p := range append([]*simhost.Process{c.Nodes[id].Process}, c.Nodes[id].Stores...) {
			t := p.Usage.With(simhost.Party{Channel: channel, Member: member, Calls: calls})
			sum.Frames, sum.Read, sum.Checks = sum.Frames+t.Frames, sum.Read+t.Read, sum.Checks+t.Checks
		}
	}
	return sum
}

// The budget of these tests is a second's worth of bundlesPerSecond full bundles.
const bundlesPerSecond = 4

func smallBudget(c *wire.Cluster) { c.Settings.BatchesPerSecond = bundlesPerSecond * batch.MaxBatches }

// full returns a bundle that costs the most signature checks.
func (r *rogue) full(number uint64) *batch.Bundle {
	return batchtest.Bundle(r.Keys.Cluster, r.core.Credential, r.stream, number, slices.Repeat([]*batch.Batch{r.batch(1)}, batch.MaxBatches)...)
}

func TestAMembersBundlesAreReadNoFasterThanItsSignaturesAllow(t *testing.T) {
	for name, stream := range map[string]func(*rogue) wire.StreamID{
		"of its stream": func(r *rogue) wire.StreamID { return r.stream },
		"of no stream":  func(*rogue) wire.StreamID { return 1 << 40 },
	} {
		c := start(t, smallBudget)
		r, other := rogueOf(t, c, 3), rogueOf(t, c, 2)
		r.stream = stream(r)
		r.send(everyone[:1])
		c.RunFor(20 * time.Millisecond)
		before := traffic(c, 0, channel.Stream.Name, true).Read
		for number := range uint64(50) {
			r.conns[0].Send(nil, r.full(number).Bytes)
			c.RunFor(10 * time.Millisecond)
		}
		if read := (traffic(c, 0, channel.Stream.Name, true).Read - before) / len(r.full(0).Bytes); read < 3 || read > 2*bundlesPerSecond {
			t.Errorf("%d full bundles %s were read in half a second", read, name)
		}
		other.send(everyone[:5], other.bundle(0, other.batch(1)))
		c.RunFor(100 * time.Millisecond)
		if other.statuses[0].GetExecuted() != 1 {
			t.Errorf("another member waited for the bundles %s", name)
		}
	}
}

// withhold gives bundles to brokers 0 to 2, which read them all at once, as hostile ones might.
// Nothing can be ordered meanwhile. It returns what broker 3 pulls in two seconds.
func (r *rogue) withhold(count uint64, bundle func(number uint64) *batch.Bundle) simhost.Traffic {
	other := rogueOf(r.t, r.Cluster, 2)
	other.send(everyone, other.bundle(0, other.batch(1)))
	r.send(everyone[:3])
	r.RunFor(100 * time.Millisecond)
	for _, node := range slices.Concat(r.Nodes[:3], r.Nodes[4:]) {
		node.Freeze()
	}
	for number := range count {
		for _, conn := range r.conns[:3] {
			conn.Send(nil, bundle(number).Bytes)
		}
	}
	r.RunFor(100 * time.Millisecond)
	for _, node := range r.Nodes[:3] {
		node.Thaw()
	}
	r.RunFor(2 * time.Second)
	return traffic(r.Cluster, 3, pull.Channel.Name, false)
}

func TestPulledBundlesCountAgainstTheirMembersSignatures(t *testing.T) {
	r := newRogue(t, start(t, smallBudget))
	if pulled := r.withhold(70, r.full).Frames; pulled < 3 || pulled > 40 {
		t.Errorf("%d full bundles were pulled", pulled)
	}
}

func TestPulledBundlesCountInTheirMembersWindow(t *testing.T) {
	r := newRogue(t, start(t))
	large := r.batch(lane.MaxEventSize)
	if pulled := r.withhold(24, func(number uint64) *batch.Bundle { return r.bundle(number, large) }).Read >> 20; pulled < 4 || pulled > 16 {
		t.Errorf("%d MiB were pulled, and none of it executed", pulled)
	}
	for _, node := range r.Nodes[4:] {
		node.Thaw()
	}
	r.RunFor(2 * time.Second)
	r.expectExecuted(3, 24)
}

func TestABundleThatWasNotAskedForIsNotChecked(t *testing.T) {
	r := newRogue(t, start(t))
	b := r.full(0)
	r.Nodes[6].Kill()
	hostile := r.Nodes[6].Machine.Start(identity.NewTrust(r.Keys.Cluster), r.Keys.Credential(6, identity.Broker))
	hostile.Network.Serve(hostile.Loop, pull.Channel, func(c transport.Conn) transport.Handler {
		transport.Send(c, &wire.Pull{Stream: uint64(b.Stream), Hash: b.Hash[:]}, b.Bytes)
		return transport.Handler{}
	})
	r.RunFor(time.Second)
	if spent := traffic(r.Cluster, 0, pull.Channel.Name, false); spent.Frames == 0 || spent.Checks > 0 {
		t.Errorf("they cost %+v", spent)
	}
}

// A connection that the broker closes runs none of the steps that it had read ahead.
func TestBundlesAreChargedEvenIfTheirConnectionIsClosed(t *testing.T) {
	r := newRogue(t, start(t, smallBudget))
	forged, full := r.bundle(0, r.batch(1)), r.full(0)
	forged.Bytes[0] ^= 1
	before := traffic(r.Cluster, 0, channel.Stream.Name, true).Checks
	for range 10 {
		r.send(everyone[:1])
		r.RunFor(10 * time.Millisecond)
		r.Nodes[0].Freeze()
		for _, b := range append([]*batch.Bundle{forged}, slices.Repeat([]*batch.Bundle{full}, 20)...) {
			r.conns[0].Send(nil, b.Bytes)
		}
		r.RunFor(10 * time.Millisecond)
		r.Nodes[0].Thaw()
		r.RunFor(10 * time.Millisecond)
	}
	if checks := traffic(r.Cluster, 0, channel.Stream.Name, true).Checks - before; checks == 0 || checks > 25*batch.MaxBatches {
		t.Errorf("the broker checked %d signatures", checks)
	}
}
