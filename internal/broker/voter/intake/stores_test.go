package intake_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// hoarder takes the place of the last two brokers. It keeps the reports that name a bundle.
type hoarder struct {
	*brokertest.Cluster
	process *simhost.Process
	conns   []transport.Conn
	reports map[wire.MemberID]*control.Report
}

func newHoarder(c *brokertest.Cluster, stream wire.StreamID) *hoarder {
	h := &hoarder{Cluster: c, reports: map[wire.MemberID]*control.Report{}}
	h.takeOver(stream)
	return h
}

func (h *hoarder) takeOver(stream wire.StreamID) {
	c := h.Cluster
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()
	trust := identity.NewTrust(c.Keys.Cluster)
	p := c.Nodes[6].Machine.Start(trust, c.Keys.Credential(6, identity.Broker))
	h.process, h.conns = p, nil
	for _, id := range everyone[:5] {
		transport.KeepBroker(p.Loop, p.Network, order.Channel, trust, wire.Seat(id), func(conn transport.Conn) transport.Handler {
			h.conns = append(h.conns, conn)
			return transport.Handler{Receive: transport.Decoding(func(m *wire.OrderFrame, _ []byte) (func(), error) {
				transport.Send(conn, &wire.OrderFrame{Content: &wire.OrderFrame_Hello{Hello: &wire.OrderHello{}}})
				r, err := control.OpenReport(c.Keys.Cluster, m.Report)
				if err == nil && slices.ContainsFunc(r.Body.Holdings, func(held *wire.Holding) bool { return held.Stream == uint64(stream) }) {
					h.reports[id] = r
				}
				return nil, nil
			})}
		})
	}
}

// spend offers the reports to every broker, with two of its own that say the same.
func (h *hoarder) spend() {
	due := new(wire.OrderDue)
	for _, id := range everyone[:3] {
		due.Reports = append(due.Reports, h.reports[id].Signed)
	}
	for _, id := range everyone[5:] {
		due.Reports = append(due.Reports, control.SignReport(h.Keys.Cluster, h.Keys.Notary(wire.Seat(id)), h.reports[2].Body).Signed)
	}
	for _, conn := range h.conns {
		transport.Send(conn, &wire.OrderFrame{Content: &wire.OrderFrame_Due{Due: due}})
	}
}

func TestReportsOfWipedStoresCannotOrderWhatNobodyHolds(t *testing.T) {
	for name, lose := range map[string]func(*rogue, wire.MemberID){
		"the voter sees it": func(r *rogue, id wire.MemberID) { r.wipeStore(id) },
		// The others cannot decide without it, so it trusts its log.
		"the voter restarts too": func(r *rogue, id wire.MemberID) {
			r.Nodes[id].Kill()
			r.wipeStore(id)
			r.Restart(wire.Seat(id))
			r.Await("it votes", 30*time.Second, func() bool { return r.Nodes[id].Broker.Status().State == wire.BrokerStatus_VOTING })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRogue(t, start(t, identitytest.Stores(1)))
			liars, b := newHoarder(r.Cluster, r.stream), r.bundle(0, r.batch(1))
			for _, id := range everyone[:3] {
				r.send([]wire.MemberID{id}, b)
				r.Await("it is reported", 2*time.Second, func() bool { return liars.reports[id] != nil })
				lose(r, id)
				r.RunFor(500 * time.Millisecond)
			}
			liars.spend()
			r.RunFor(time.Second)
			// Had the first been ordered, this one could not be, and execution would wait for ever.
			r.send(everyone[:5], r.bundle(0, r.batch(2)))
			r.expectExecuted(0, 1)
		})
	}
}

// When all start together, they trust their logs before any has asked to rejoin.
func TestReportsFromBeforeEveryBrokerRestartedCannotOrderWhatNobodyHolds(t *testing.T) {
	r := newRogue(t, start(t, identitytest.Stores(1)))
	liars, b := newHoarder(r.Cluster, r.stream), r.bundle(0, r.batch(1))
	for _, id := range everyone[:3] {
		r.send([]wire.MemberID{id}, b)
		r.Await("it is reported", 2*time.Second, func() bool { return liars.reports[id] != nil })
		liars.process.Kill()
		for _, node := range r.Nodes[:5] {
			node.Kill()
		}
		r.wipeStore(id)
		for _, id := range everyone {
			r.Restart(wire.Seat(id))
		}
		r.Await("all vote", 10*time.Second, r.AllVoting)
		r.RunFor(time.Second)
		liars.takeOver(r.stream)
		r.RunFor(500 * time.Millisecond)
	}
	liars.spend()
	r.RunFor(time.Second)
	r.send(everyone[:5], r.bundle(0, r.batch(2)))
	r.expectExecuted(0, 1)
}

func (r *rogue) wipeStore(id wire.MemberID) {
	r.Nodes[id].Stores[0].Kill()
	r.Nodes[id].Stores[0].Machine.Disk.Wipe()
	r.RestartStore(wire.Seat(id), 0)
}

// With f other members gone, nothing is ordered without this one's reports. The relay moves only when it is told to.
func TestAFailedStoreOfANeededMemberDelaysNoBundleByASecond(t *testing.T) {
	for name, fail := range map[string]func(*simhost.Process){
		"killed":  (*simhost.Process).Kill,
		"frozen":  (*simhost.Process).Freeze,
		"hanging": func(p *simhost.Process) { p.Machine.SyncTime = time.Hour },
		"full":    func(p *simhost.Process) { p.Machine.Disk.SetCapacity(1 << 20) },
	} {
		t.Run(name, func(t *testing.T) {
			const every = 20 * time.Millisecond
			r := newRogue(t, start(t, identitytest.Stores(2)))
			r.Nodes[5].Kill()
			r.Nodes[6].Kill()
			store := r.Nodes[0].Stores[0]
			store.Machine.SyncTime = 2 * every // so that a write is always under way
			r.send(everyone[:5])
			r.RunFor(100 * time.Millisecond)
			var longest time.Duration
			var sent []*batch.Bundle
			moved := false
			for number := range uint64(120) {
				if number == 10 {
					fail(store)
				}
				b := r.bundle(number, r.batch(50<<10))
				for _, conn := range r.conns[:5] {
					conn.Send(nil, b.Bytes)
				}
				if sent = append(sent, b); !moved && r.statuses[0].GetStore() != "" {
					moved = true
					r.sendAt(transport.Target{Address: r.statuses[0].Store}, sent[r.statuses[0].Executed:]...)
				}
				r.RunFor(every)
				longest = max(longest, time.Duration(number+1-r.statuses[1].GetExecuted())*every)
			}
			if longest >= time.Second {
				t.Errorf("a bundle waited for %v", longest)
			}
		})
	}
}

func TestAVoterWithStoresTakesNoStreamItself(t *testing.T) {
	r := newRogue(t, start(t, identitytest.Stores(1)))
	for _, id := range everyone {
		r.sendAt(r.core.Target(wire.Seat(id)), r.bundle(0, r.batch(1)))
	}
	if r.expectExecuted(0, 0); slices.Contains(r.closed[:], false) {
		t.Errorf("the voters closed these connections: %v", r.closed)
	}
}

// Member 0 has stores, and member 1 has none.
func TestTheRelayInsideAVoterWithStoresGivesGuestsTheLeastWindow(t *testing.T) {
	c := start(t, identitytest.Stores(1, 0))
	grant := func(from, to wire.MemberID) (bytes int64) {
		core, _ := c.Client(from, identity.Producer)
		core.Network.Dial(core.Loop, channel.Produce, core.Target(wire.Seat(to)), func(transport.Conn) transport.Handler {
			return transport.Handler{Receive: transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
				return func() { bytes = m.Grant }, nil
			})}
		}, func(err error) { t.Error(err) })
		c.RunFor(200 * time.Millisecond)
		return bytes
	}
	c.RunFor(time.Second)
	if guest, elsewhere := grant(1, 0), grant(0, 1); guest == 0 || guest > 2*credit.MinGrant {
		t.Errorf("a guest is granted %d bytes, against %d at a voter without stores", guest, elsewhere)
	}
}

func TestUnorderedBundlesOutliveRestarts(t *testing.T) {
	for name, restart := range map[string]func(*rogue, wire.MemberID){
		"of stores": func(r *rogue, id wire.MemberID) {
			r.Nodes[id].Stores[0].Machine.PowerLoss()
			r.RestartStore(wire.Seat(id), 0)
		},
		"of voters": func(r *rogue, id wire.MemberID) {
			r.Nodes[id].Machine.PowerLoss()
			r.Restart(wire.Seat(id))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRogue(t, start(t, identitytest.Stores(1)))
			b := r.bundle(0, r.batch(1))
			r.send(everyone[:2], b)
			r.RunFor(100 * time.Millisecond)
			restart(r, 0)
			restart(r, 1)
			r.RunFor(5 * time.Second)
			r.send(everyone[2:3], b)
			r.expectExecuted(6, 1)
		})
	}
}

// The store that comes back may have the only honest copy of the one that is ordered.
func TestAVoterKeepsBothBundlesThatItReportedUnderOneNumber(t *testing.T) {
	r := newRogue(t, start(t, identitytest.Stores(2)))
	first, second := r.bundle(0, r.batch(100<<10)), r.bundle(0, r.batch(1))
	r.send(everyone[:1], first)
	r.RunFor(100 * time.Millisecond)
	r.Nodes[0].Stores[0].Kill()
	r.RunFor(100 * time.Millisecond)
	r.sendAt(transport.Target{Address: identitytest.StoreAddress(0, 1)}, second)
	r.RunFor(100 * time.Millisecond)
	r.RestartStore(0, 0)
	r.RunFor(time.Second)

	r.send(everyone[1:], first)
	if r.expectExecuted(0, 1); traffic(r.Cluster, 0, pull.Channel.Name, false).Read > first.Size() {
		t.Error("it pulled a bundle that its store has")
	}
}

func pulled(c *brokertest.Cluster, id wire.MemberID) int {
	return traffic(c, id, pull.Channel.Name, false).Frames
}

func TestAnUnorderedBundleHoldsUpTheDrainingOfItsStoreOnlyBriefly(t *testing.T) {
	r := newRogue(t, start(t, identitytest.Stores(1)))
	r.send([]wire.MemberID{0}, r.bundle(0, r.batch(1)))
	next := control.Unchanged(r.Keys.Cluster)
	identity.SetStores(next.Members[0])
	r.Carry(next, 0, 1, 2, 3, 4)
	drained := func() bool {
		s := r.Nodes[0].Broker.Status()
		return s.Stores[0].State == wire.StoreCondition_UNLISTED && s.MissingBlocks == 0
	}
	if r.RunUntil(time.Second, drained) {
		t.Error("it is drained, with a bundle that its voter has reported")
	}
	r.Await("it is drained", 3*time.Second, drained)
}

func TestAVoterThatIsBehindDrainsNoStoreOfABundleThatTheOthersHaveOrdered(t *testing.T) {
	r := newRogue(t, start(t, identitytest.Stores(1)))
	b, node := r.bundle(0, r.batch(1)), r.Nodes[0]
	r.send([]wire.MemberID{0}, b)
	next := control.Unchanged(r.Keys.Cluster)
	identity.SetStores(next.Members[0])
	r.Carry(next, 0, 1, 2, 3, 4)
	r.RunFor(200 * time.Millisecond)
	r.Partition(node.Machine, node.Stores[0].Machine)
	r.send([]wire.MemberID{1, 2, 3, 4, 5}, b)
	drained := func() bool { return node.Broker.Status().MissingBlocks == 0 }
	if r.RunUntil(5*time.Second, drained) {
		t.Fatal("it is drained, though its voter cannot know what was ordered on its report")
	}
	r.Heal()
	if r.Await("it is drained", 10*time.Second, drained); pulled(r.Cluster, 0) == 0 {
		t.Error("the voter lacks nothing, though it has copied nothing")
	}
}

func TestAStoreIsNotDrainedWhileItHasTheOnlyCopyOfAnUnfiledBundle(t *testing.T) {
	for _, syncTime := range []time.Duration{0, 400 * time.Millisecond} { // with the second, it is still being written
		r := newRogue(t, start(t, identitytest.Stores(1)))
		r.Nodes[0].Stores[0].Machine.SyncTime = syncTime
		r.send(everyone, r.bundle(0, r.batch(1)))
		r.expectExecuted(0, 1)
		next := control.Unchanged(r.Keys.Cluster)
		identity.SetStores(next.Members[0])
		r.Carry(next, 0, 1, 2, 3, 4)
		r.Await("it is drained", 5*time.Second, func() bool {
			s := r.Nodes[0].Broker.Status()
			return s.Stores[0].State == wire.StoreCondition_UNLISTED && s.MissingBlocks == 0
		})
		if pulled(r.Cluster, 0) == 0 {
			t.Errorf("with syncs of %v, the voter lacks nothing, though it has copied nothing", syncTime)
		}
	}
}

func TestALostBundleIsMissingUntilItsNewCopyIsSynced(t *testing.T) {
	r := newRogue(t, start(t, identitytest.Stores(1)))
	r.send(everyone, r.bundle(0, r.batch(1)))
	r.expectExecuted(0, 1)
	store := r.Nodes[0].Stores[0].Machine
	store.Disk.Wipe()
	r.RestartStore(0, 0)
	store.SyncTime = 300 * time.Millisecond
	r.Await("it is pulled", 10*time.Second, func() bool { return pulled(r.Cluster, 0) > 0 })
	whole := func() bool { return r.Nodes[0].Broker.Status().MissingBlocks == 0 }
	if r.RunUntil(250*time.Millisecond, whole) {
		t.Error("it lacks nothing while its only copy is being written")
	}
	r.Await("it is whole", 5*time.Second, whole)
}

func TestAnOrderedBundleThatAStoreLosesIsPulledAgain(t *testing.T) {
	r := newRogue(t, start(t, identitytest.Stores(1)))
	r.send(everyone, r.bundle(0, r.batch(1)))
	r.expectExecuted(0, 1)
	missing := func() bool { return r.Nodes[0].Broker.Status().MissingBlocks > 0 }
	r.Nodes[0].Stores[0].Kill()
	r.Await("it is missed", 200*time.Millisecond, missing)
	if r.RunFor(200 * time.Millisecond); pulled(r.Cluster, 0) > 0 {
		t.Error("it pulled with no store to keep the bundle")
	}
	r.wipeStore(0)
	r.Await("it is pulled", time.Second, func() bool { return !missing() && pulled(r.Cluster, 0) > 0 })
}

func TestAForgedBundleEndsItsConnectionToAStore(t *testing.T) {
	r := newRogue(t, start(t, identitytest.Stores(1)))
	forged := slices.Clone(r.bundle(0, r.batch(1)).Bytes)
	forged[0]++
	r.send(everyone, &batch.Bundle{Bytes: forged})
	if r.expectExecuted(0, 0); slices.Contains(r.closed[:], false) {
		t.Errorf("these connections were closed: %v", r.closed)
	}
}

// Neither store has had more forgeries than its own allowance covers.
func TestForgeriesAtSeveralStoresAddUpAtTheVoter(t *testing.T) {
	c := start(t, identitytest.Stores(3))
	r, other := rogueOf(t, c, 3), rogueOf(t, c, 2)
	forged := slices.Clone(r.bundle(0, r.batch(1)).Bytes)
	forged[0]++
	for i := range 20 {
		r.sendAt(transport.Target{Address: identitytest.StoreAddress(0, i%2)}, &batch.Bundle{Bytes: forged})
		c.RunFor(10 * time.Millisecond)
	}
	clear(r.statuses)
	for _, relay := range []*rogue{r, other} {
		relay.sendAt(transport.Target{Address: identitytest.StoreAddress(0, 2)})
	}
	if c.RunFor(20 * time.Millisecond); r.statuses[0].GetStreams() > 0 && r.statuses[0].Resend != nil || other.statuses[0] == nil {
		t.Errorf("the forger is told {%v}, and another member {%v}", r.statuses[0], other.statuses[0])
	}
}
