package intake_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// loaded is four members with stores. Each has a relay, and a producer that sends every 20 ms.
type loaded struct {
	*brokertest.Cluster
	relays []*simhost.Process
	sizes  []int // of each member's events
}

func startLoaded(t *testing.T, stores int, sizes ...int) *loaded {
	return loadOn(t, brokertest.StartCounted(t, identitytest.New(4, 1, identitytest.Stores(stores)), 1), sizes...)
}

func loadOn(t *testing.T, c *brokertest.Cluster, sizes ...int) *loaded {
	l := &loaded{Cluster: c, sizes: sizes}
	for id := range wire.MemberID(4) {
		l.relays = append(l.relays, l.Relay(id))
		core, _ := l.Client(id, identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Second, func(p *producer.Producer, err error) {
			if err != nil {
				t.Fatal(err)
			}
			loop.Every(core.Loop, 20*time.Millisecond, func() {
				if _, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: identitytest.TopicID}, Value: make([]byte, l.sizes[id])}}); err != nil {
					t.Error(err)
				}
			})
		})
	}
	l.RunFor(300 * time.Millisecond)
	return l
}

// streams returns, for each store of a member, the members whose events it takes in half a second.
func (l *loaded) streams(id wire.MemberID) [][]wire.MemberID {
	stores := l.Nodes[id].Stores
	read := func(k int, from wire.MemberID) int {
		return stores[k].Usage.With(simhost.Party{Channel: channel.Stream.Name, Member: from, Calls: true}).Read
	}
	before, at := make([][4]int, len(stores)), make([][]wire.MemberID, len(stores))
	for k := range stores {
		for from := range wire.MemberID(4) {
			before[k][from] = read(k, from)
		}
	}
	l.RunFor(500 * time.Millisecond)
	for k := range stores {
		for from := range wire.MemberID(4) {
			if read(k, from)-before[k][from] > 20*l.sizes[from] {
				at[k] = append(at[k], from)
			}
		}
	}
	return at
}

func (l *loaded) counts(id wire.MemberID) (counts []int) {
	for _, members := range l.streams(id) {
		counts = append(counts, len(members))
	}
	return counts
}

func TestStreamsStartSpreadOverStoresAndNothingIsPulled(t *testing.T) {
	l := startLoaded(t, 4, 1000, 1000, 1000, 1000)
	// One member's stores are further away than the rest, by less than a relay's grace.
	for _, store := range l.Nodes[3].Stores {
		store.Machine.Latency = time.Millisecond
	}
	for id := range wire.MemberID(4) {
		if counts := l.counts(id); !slices.Equal(counts, []int{1, 1, 1, 1}) || pulled(l.Cluster, id) > 0 {
			t.Errorf("member %d's stores have %v streams, and it pulled %d bundles", id, counts, pulled(l.Cluster, id))
		}
	}
}

func TestStreamsMoveToEvenOutBytesAndThenStay(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
	heavy := l.streams(0)[0]
	for _, member := range heavy {
		l.sizes[member] = 60 << 10
	}
	l.RunFor(4 * time.Second)
	after := l.streams(0)
	if slices.Contains(after[0], heavy[0]) == slices.Contains(after[0], heavy[1]) {
		t.Errorf("members %v send the most, and the stores have %v", heavy, after)
	}
	if l.RunFor(2 * time.Second); !slices.EqualFunc(after, l.streams(0), slices.Equal) {
		t.Errorf("streams moved on from %v", after)
	}
}

func TestAcrossSitesStreamsMoveOnlyForALoadThatLasts(t *testing.T) {
	t.Parallel()
	l := loadOn(t, brokertest.StartCounted(t, identitytest.New(4, 1, identitytest.Stores(2)), 1, func(c *brokertest.Cluster) {
		c.Latency.Min, c.Latency.Max = 24*time.Millisecond, 25*time.Millisecond
	}), 1000, 1000, 1000, 1000)
	l.RunFor(2 * time.Second)
	before := l.streams(0)
	for _, member := range before[0] {
		l.sizes[member] = 60 << 10
	}
	if l.RunFor(4 * time.Second); !slices.Equal(l.streams(0)[0], before[0]) {
		t.Error("a stream has moved already")
	}
	if l.RunFor(3 * time.Second); slices.Equal(l.streams(0)[0], before[0]) {
		t.Error("no stream has moved")
	}
}

func TestStreamsLeaveAStoreThatFailsAndComeBackAfter(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fail, mend func(*loaded, *simhost.Process)
	}{
		"killed": {func(_ *loaded, p *simhost.Process) { p.Kill() }, func(l *loaded, _ *simhost.Process) { l.RestartStore(1, 0) }},
		"frozen": {func(_ *loaded, p *simhost.Process) { p.Freeze() }, func(_ *loaded, p *simhost.Process) { p.Thaw() }},
		"slow": {
			func(_ *loaded, p *simhost.Process) { p.Machine.SyncTime = 600 * time.Millisecond },
			func(_ *loaded, p *simhost.Process) { p.Machine.SyncTime = 0 },
		},
		"full": {
			func(l *loaded, p *simhost.Process) {
				p.Machine.Disk.SetCapacity(1 << 20)
				l.sizes = slices.Repeat([]int{30 << 10}, 4) // to use up its segment
			},
			func(_ *loaded, p *simhost.Process) { p.Machine.Disk.SetCapacity(1 << 40) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
			c.fail(l, l.Nodes[1].Stores[0])
			l.RunFor(2 * time.Second)
			if counts := l.counts(1); !slices.Equal(counts, []int{0, 4}) {
				t.Errorf("the stores have %v streams", counts)
			}
			if own, other := l.Nodes[1].Broker.Status(), l.Nodes[0].Broker.Status(); own.Executed+3 < other.Executed || own.MissingBlocks > 0 {
				t.Errorf("it has executed %d blocks of %d, and lacks %d", own.Executed, other.Executed, own.MissingBlocks)
			}
			c.mend(l, l.Nodes[1].Stores[0])
			l.RunFor(8 * time.Second)
			if counts := l.counts(1); !slices.Equal(counts, []int{2, 2}) {
				t.Errorf("once it is mended, the stores have %v streams", counts)
			}
		})
	}
}

func TestStreamsLeaveAStoreThatIsMerelySlowUnlessItsSiblingIsToo(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*loaded, *simhost.Process){
		"its disk": func(_ *loaded, p *simhost.Process) { p.Machine.SyncTime = 50 * time.Millisecond },
		"its machine": func(l *loaded, p *simhost.Process) {
			clock := l.relays[0].Loop
			loop.Every(clock, 130*time.Millisecond, func() {
				p.Freeze()
				clock.After(70*time.Millisecond, p.Thaw)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
			for _, store := range []*simhost.Process{l.Nodes[1].Stores[0], l.Nodes[2].Stores[0], l.Nodes[2].Stores[1]} {
				slow(l, store)
			}
			l.RunFor(4 * time.Second)
			if one, both := l.counts(1), l.counts(2); !slices.Equal(one, []int{0, 4}) || !slices.Equal(both, []int{2, 2}) {
				t.Errorf("stores have %v streams where one is slow, and %v where both are", one, both)
			}
		})
	}
}

func TestStreamsLeaveAStoreThatShowsRoomAndRefusesBundles(t *testing.T) {
	l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
	l.Nodes[1].Stores[0].Machine.Disk.SetCapacity(4 << 20)
	l.sizes = slices.Repeat([]int{100 << 10}, 4)
	l.RunFor(1500 * time.Millisecond)
	if counts, status := l.counts(1), l.Nodes[1].Broker.Status(); counts[0] > 0 || status.MissingBlocks > 0 {
		t.Errorf("the stores have %v streams, and the voter says {%v}", counts, status)
	}
}

func TestStreamsPreferASlowStoreToOneThatRefusesBundles(t *testing.T) {
	l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
	node := l.Nodes[1]
	node.Stores[0].Machine.Disk.SetCapacity(4 << 20)
	l.sizes = slices.Repeat([]int{100 << 10}, 4)
	l.RunFor(time.Second)
	l.sizes = slices.Repeat([]int{10 << 10}, 4)
	node.Stores[1].Machine.SyncTime = 300 * time.Millisecond
	l.RunFor(time.Second)
	if counts := l.counts(1); counts[0] > 0 {
		t.Errorf("the stores have %v streams, and the voter says {%v}", counts, node.Broker.Status())
	}
}

func TestALoneStoreThatGoesOnRefusingBundlesPullsFewAgain(t *testing.T) {
	l := startLoaded(t, 1, 1000, 1000, 1000, 1000)
	store := l.Nodes[1].Stores[0]
	store.Machine.Disk.SetCapacity(4 << 20)
	l.sizes = slices.Repeat([]int{100 << 10}, 4)
	l.RunFor(1500 * time.Millisecond)
	pulled, streamed := 0, 0
	for from := range wire.MemberID(4) {
		pulled += store.Usage.With(simhost.Party{Channel: pull.Channel.Name, Member: from}).Read
		streamed += store.Usage.With(simhost.Party{Channel: channel.Stream.Name, Member: from, Calls: true}).Read
	}
	if l.Nodes[1].Broker.Status().MissingBlocks == 0 || pulled > streamed/4 {
		t.Errorf("it pulled %d bytes beside %d from relays, and the voter says {%v}", pulled, streamed, l.Nodes[1].Broker.Status())
	}
}

func TestALoneStoreThatRefusedBundlesKeepsThemOnceItHasRoom(t *testing.T) {
	l := startLoaded(t, 1, 1000, 1000, 1000, 1000)
	node := l.Nodes[1]
	node.Stores[0].Machine.Disk.SetCapacity(4 << 20)
	l.sizes = slices.Repeat([]int{100 << 10}, 4)
	l.RunFor(500 * time.Millisecond)
	node.Stores[0].Machine.Disk.SetCapacity(1 << 40)
	if l.RunFor(700 * time.Millisecond); node.Broker.Status().MissingBlocks > 0 {
		t.Errorf("the voter says {%v}", node.Broker.Status())
	}
}

func TestARelayThatCannotReachItsStoreIsGivenAnother(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
	member, store := l.streams(0)[0][0], l.Nodes[0].Stores[0].Machine
	l.Cut(l.relays[member].Machine, store)
	l.Cut(store, l.relays[member].Machine)
	l.RunFor(15 * time.Second)
	if at := l.streams(0); !slices.Contains(at[1], member) || len(at[0]) != 2 {
		t.Errorf("member %d's relay cannot reach the first store, and they have %v", member, at)
	}
}

func TestAStreamThatStaysElsewhereGetsTheLeastGrant(t *testing.T) {
	c := start(t, identitytest.Stores(3))
	first, second := rogueOf(t, c, 2), rogueOf(t, c, 3)
	for _, r := range []*rogue{first, second} {
		r.sendAt(transport.Target{Address: identitytest.StoreAddress(0, 0)})
		c.RunFor(100 * time.Millisecond)
	}
	if status := second.statuses[0]; status.Store == "" || status.Grant == 0 {
		t.Errorf("the second at one store is told {%v}", status)
	}
	if c.RunFor(4 * time.Second); second.statuses[0].Grant != 0 {
		t.Errorf("once it has stayed, it is told {%v}", second.statuses[0])
	}
	second.sendAt(transport.Target{Address: second.statuses[0].Store})
	if c.RunFor(200 * time.Millisecond); second.statuses[0].Store != "" || second.statuses[0].Grant == 0 {
		t.Errorf("once it has moved, it is told {%v}", second.statuses[0])
	}
}

func TestARelayThatComesBackAtAnotherStoreKeepsItsGrant(t *testing.T) {
	c := start(t, identitytest.Stores(3))
	r := rogueOf(t, c, 2)
	r.sendAt(transport.Target{Address: identitytest.StoreAddress(0, 0)})
	rogueOf(t, c, 3).sendAt(transport.Target{Address: identitytest.StoreAddress(0, 1)})
	c.RunFor(100 * time.Millisecond)
	r.conns[0].Close()
	c.RunFor(4 * time.Second)
	r.sendAt(transport.Target{Address: identitytest.StoreAddress(0, 1)})
	if c.RunFor(200 * time.Millisecond); r.statuses[0].Grant == 0 {
		t.Errorf("it is told {%v}", r.statuses[0])
	}
}

func TestAMoveSendsNothingTwiceAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
	heavy := l.streams(0)[0]
	// Bundles are always on their way to the store that is left, and those to the other overtake them.
	l.Nodes[0].Stores[0].Machine.Latency = time.Millisecond
	for _, member := range heavy {
		l.sizes[member] = 60 << 10
	}
	read := func(id wire.MemberID) (bytes int) {
		for _, store := range l.Nodes[id].Stores {
			for _, member := range heavy {
				bytes += store.Usage.With(simhost.Party{Channel: channel.Stream.Name, Member: member, Calls: true}).Read
			}
		}
		return bytes
	}
	l.RunFor(5 * time.Second)
	if at := l.streams(0); slices.Contains(at[0], heavy[0]) == slices.Contains(at[0], heavy[1]) {
		t.Fatalf("members %v send the most, and the stores have %v", heavy, at)
	}
	clear(l.sizes)
	if l.RunFor(200 * time.Millisecond); read(0) > read(1)+30<<10 || pulled(l.Cluster, 0) > 0 {
		t.Errorf("it read %d bytes where another read %d, and pulled %d bundles", read(0), read(1), pulled(l.Cluster, 0))
	}
}

func TestStreamsStayPutWhileMostStoresAreSlow(t *testing.T) {
	l := startLoaded(t, 3, 1000, 1000, 1000, 1000)
	for _, store := range l.Nodes[1].Stores[:2] {
		store.Machine.SyncTime = 450 * time.Millisecond
	}
	l.RunFor(3 * time.Second)
	stores := l.Nodes[1].Broker.Status().Stores
	if counts := l.counts(1); slices.Contains(counts, 0) || stores[0].State != wire.StoreCondition_SLOW || stores[1].State != wire.StoreCondition_SLOW {
		t.Errorf("the stores have %v streams, and are %v", counts, stores)
	}
}

func TestAStoreThatFallsBehindForAMomentKeepsSomeStreams(t *testing.T) {
	l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
	l.RunFor(time.Second)
	disk := l.Nodes[1].Stores[0].Machine
	disk.SyncTime = 500 * time.Millisecond
	l.RunFor(100 * time.Millisecond)
	disk.SyncTime = 0
	l.RunFor(time.Second)
	if counts, state := l.counts(1), l.Nodes[1].Broker.Status().Stores[0].State; !slices.Equal(counts, []int{1, 3}) || state != wire.StoreCondition_SLOW {
		t.Errorf("the stores have %v streams, and the first is %v", counts, state)
	}
}

func TestAFrozenStoreLosesAllItsStreamsAtOnce(t *testing.T) {
	l := startLoaded(t, 2, 1000, 1000, 1000, 1000)
	l.RunFor(time.Second)
	l.Nodes[1].Stores[0].Freeze()
	l.RunFor(550 * time.Millisecond)
	change := measure.Change{Action: measure.MovedStream, Reason: "its store is slow, full or gone"}
	// It had half of the four relays' streams, and half of the voters' idle ones.
	if moves := l.Nodes[1].Loop.Measures().Snapshot().Changes[change]; moves != 4 {
		t.Errorf("%d streams have been moved", moves)
	}
}

func TestStreamsDoNotHerdOntoTheLastStoreThatWasNeverSlow(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, 1000, 1000, 1000, 1000)
	for _, store := range l.Nodes[1].Stores[:3] {
		store.Machine.SyncTime = 100 * time.Millisecond
		l.RunFor(1800 * time.Millisecond)
	}
	if counts := l.counts(1); slices.Max(counts) > 2 {
		t.Errorf("the stores have %v streams", counts)
	}
}

func TestStreamsSoonLeaveTheFirstStoreThatCameBack(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, 1000, 1000, 1000, 1000)
	for id := range wire.MemberID(8) {
		l.Relay(id % 4)
	}
	for _, store := range l.Nodes[1].Stores[1:] {
		store.Kill()
	}
	l.RunFor(3 * time.Second)
	change := measure.Change{Action: measure.MovedStream, Reason: "that evens out the stores"}
	before := l.Nodes[1].Loop.Measures().Snapshot().Changes[change]
	for k := 1; k < 4; k++ {
		l.RestartStore(1, k)
	}
	l.RunFor(2500 * time.Millisecond)
	if moves := l.Nodes[1].Loop.Measures().Snapshot().Changes[change] - before; moves < 8 || moves > 9 {
		t.Errorf("%d of 12 streams have been moved", moves)
	}
}
