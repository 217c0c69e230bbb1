package broker_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// upgrading is four brokers on the first rules, of which the last has a build with no others.
type upgrading struct {
	*brokertest.Cluster
	t       *testing.T
	stopped error // the last broker
}

const oldBroker = 3

func startUpgrading(t *testing.T) *upgrading {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules, c.Settings.RetentionAge = 0, int64(4*time.Second) }).Cheap()
	u := &upgrading{Cluster: brokertest.Start(t, keys, 1), t: t}
	u.Nodes[oldBroker].Kill()
	u.startOldBuild()
	u.Await("it votes", 10*time.Second, u.AllVoting)
	return u
}

func (u *upgrading) startOldBuild() {
	u.stopped = nil
	u.Restart(oldBroker, func(c *broker.Config) {
		c.Trust.NewestRules = identity.FirstRules
		c.Fatal = func(err error) { u.stopped = err }
	})
}

func (u *upgrading) ask(c *client.Client, request *wire.Request) (result *wire.Result, err error) {
	c.Loop.Post(func() { c.Submit(request, 10*time.Second, func(r *wire.Result, e error) { result, err = r, e }) })
	u.Await("the request ends", time.Minute, func() bool { return result != nil || err != nil })
	return result, err
}

func (u *upgrading) vote(without ...uint32) {
	request := &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: control.Upgraded(u.Keys.Cluster, identity.NewestRules), Without: without}}}
	for member := range wire.Seat(3) {
		admin, _ := u.Client(wire.MemberID(member), identity.Admin)
		result, err := u.ask(admin, request)
		if err != nil {
			u.t.Fatal(err)
		}
		request = &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: result.GetProposal().GetId()}}}
	}
}

func (u *upgrading) switched() bool {
	return identity.Rules(u.Nodes[0].Broker.Status().Rules) == identity.NewestRules
}

func (u *upgrading) wantOutdated(when string) {
	u.t.Helper()
	u.Await("the old broker stops "+when, time.Minute, func() bool { return u.stopped != nil })
	if !errors.Is(u.stopped, identity.ErrOutdated) {
		u.t.Fatalf("%s it stopped with: %v", when, u.stopped)
	}
	u.Nodes[oldBroker].Kill()
}

func TestAHalfUpgradedClusterSwitchesWhenItsLastBrokerHasTheRules(t *testing.T) {
	u := startUpgrading(t)
	u.vote()
	if u.RunFor(3 * time.Second); u.switched() || u.stopped != nil || !u.AllVoting() {
		t.Fatalf("the cluster did not go on under the old rules: %v", u.stopped)
	}
	u.Nodes[oldBroker].Kill()
	u.Restart(oldBroker)
	u.Await("the rules change", 10*time.Second, func() bool { return u.switched() && u.AllVoting() })
}

func TestABrokerThatLacksTheRulesStopsWhereverItMeetsThem(t *testing.T) {
	u := startUpgrading(t)
	u.vote(oldBroker)
	u.wantOutdated("at the vote")
	executed := u.Nodes[oldBroker].Broker.Status().Executed
	u.RunFor(3 * time.Second)

	u.startOldBuild()
	u.wantOutdated("at its next start")
	history, _ := u.Client(0, identity.Reader)
	result, err := u.ask(history, &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{HistoryFrom: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	if executed, at := max(executed, u.Nodes[oldBroker].Broker.Status().Executed), result.GetCluster().GetHistory()[0].Height; executed >= at {
		t.Errorf("it executed block %d, and the rules changed in block %d", executed, at)
	}

	u.Nodes[oldBroker].Machine.Disk.Wipe()
	u.startOldBuild()
	u.wantOutdated("on an empty disk")

	u.Restart(oldBroker)
	u.Await("a new build has a checkpoint of the new rules", time.Minute, func() bool {
		return u.AllVoting() && u.Nodes[oldBroker].Broker.Status().Checkpoint > result.Height
	})
	node := u.Nodes[oldBroker]
	node.Kill()
	trust := identity.NewTrust(u.Keys.Cluster)
	trust.NewestRules = identity.FirstRules
	_, err = broker.Start(broker.Config{Loop: node.Loop, Disk: node.Machine.Disk.Mount(), Genesis: u.Keys.Cluster, Trust: trust, Notary: u.Keys.Notary(oldBroker)})
	if !errors.Is(err, identity.ErrOutdated) {
		t.Errorf("on that checkpoint the old build started with: %v", err)
	}
}

func TestAClientThatLacksTheRulesSaysSo(t *testing.T) {
	u := startUpgrading(t)
	old, _ := u.Client(0, identity.Reader)
	old.Trust.NewestRules = identity.FirstRules
	ping := &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}
	if _, err := u.ask(old, ping); err != nil {
		t.Fatal(err)
	}
	u.vote(oldBroker)
	u.RunFor(time.Second)
	if _, err := u.ask(old, ping); !errors.Is(err, identity.ErrOutdated) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("got %v", err)
	}
}

// The members go without the old broker, and have overlooked that another is dead. That one
// comes back on an empty disk, and needs the old broker's votes to rejoin.
func TestAnUpgradeNeverLeavesTooFewBrokersToGoOn(t *testing.T) {
	const other = 2
	u := startUpgrading(t)
	u.Nodes[other].Kill()
	u.RunFor(15 * time.Second)
	u.vote(oldBroker)
	if u.RunFor(3 * time.Second); u.switched() || u.stopped != nil {
		t.Fatalf("the rules changed, and two brokers of four are left: %v", u.stopped)
	}
	u.Nodes[other].Machine.Disk.Wipe()
	u.Restart(other)
	u.wantOutdated("once the other is back")
	u.Await("three brokers go on", time.Minute, func() bool { return u.switched() && u.AllVoting() })
}

// startStored starts four members with two stores each, which keep all their history.
func startStored(t *testing.T) *loaded {
	return startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Settings = keepAll()
		identitytest.Stores(2)(c)
	})
}

func (l *loaded) storeDisk(id, k int) *simhost.Disk { return l.Nodes[id].Stores[k].Machine.Disk }

// fullestStore returns the store of a member that has filed the most.
func (l *loaded) fullestStore(id int) (fullest int) {
	var most int64
	for k := range l.Nodes[id].Stores {
		if found, _ := datadir.Inspect(copyOf(l.storeDisk(id, k)).Mount(), func(_, _ int) error { return nil }); found != nil && found.Bundles > most {
			fullest, most = k, found.Bundles
		}
	}
	return fullest
}

func copyOf(d *simhost.Disk) *simhost.Disk {
	scratch := simhost.NewDisk(0)
	scratch.Restore(d.Snapshot())
	return scratch
}

// swapStoreDisk restarts a store with other contents.
func (l *loaded) swapStoreDisk(id, k int, contents simhost.Snapshot) {
	l.Nodes[id].Stores[k].Kill()
	l.storeDisk(id, k).Restore(contents)
	l.RestartStore(wire.Seat(id), k)
}

// awaitWhole waits for the last member.
func (l *loaded) awaitWhole() {
	l.t.Helper()
	l.RunFor(time.Second)
	l.Await("the history is whole", time.Minute, func() bool { return l.AllVoting() && l.status(3).MissingBlocks == 0 })
}

// expectStored reads the first lane from copies of the last member's folders, and looks for bundles that should have been freed.
func (l *loaded) expectStored(stores ...int) {
	l.t.Helper()
	const id = 3
	l.awaitWhole()
	// A folder says which bundles are loose only as of its last filing.
	for height := l.status(id).Checkpoint + 1; l.status(id).Checkpoint <= height; {
		l.appendMany(2, 15_000)
		l.RunFor(200 * time.Millisecond)
	}
	voter, err := datadir.OpenView(copyOf(l.Nodes[id].Machine.Disk).Mount())
	if err != nil {
		l.t.Fatal(err)
	}
	_, encoded, readErr := voter.LatestCheckpoint()
	ordering, err := state.ControlOf(l.Keys.Cluster, encoded)
	if err := errors.Join(readErr, err); err != nil {
		l.t.Fatal(err)
	}
	for _, k := range stores {
		view, err := datadir.OpenView(copyOf(l.storeDisk(id, k)).Mount())
		if err != nil {
			l.t.Fatal(err)
		}
		voter.Attach(view.Store)
		if leaked := slices.DeleteFunc(view.Store.Loose(), func(ref batch.Ref) bool { return !ordering.Streams().Passed(ref) }); len(leaked) > 0 {
			l.t.Errorf("store %d has %d loose bundles that are behind the checkpoint", k, len(leaked))
		}
	}
	for at := uint64(0); ; {
		run, err := voter.History.ReadLane(lane.ID{Topic: 1}, at, 1<<20)
		if err != nil {
			l.t.Fatalf("offset %d of %d: %v", at, l.acked, err)
		}
		if at += uint64(len(run.Entries)); len(run.Entries) == 0 {
			if at+2 < uint64(l.acked) {
				l.t.Errorf("the folders have %d of %d events", at, l.acked)
			}
			return
		}
	}
}

// listStores changes the stores of a member to some of those that it began with.
func (l *loaded) listStores(id wire.Seat, stores ...int) {
	l.t.Helper()
	admin, _ := l.Client(0, identity.Admin)
	l.RunFor(time.Second)
	next, addresses := proto.CloneOf(admin.Trust.Cluster().Config), []string{}
	for _, k := range stores {
		addresses = append(addresses, identitytest.StoreAddress(wire.MemberID(id), k))
	}
	next.Version++
	identity.SetStores(next.Members[id], addresses...)
	request := &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next}}}
	for member := range wire.Seat(3) {
		admin, _ := l.Client(wire.MemberID(member), identity.Admin)
		result := l.request(admin, request, 10*time.Second)
		if result.GetProposal() == nil {
			l.t.Fatalf("the change of stores gave %v", result)
		}
		request = &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: result.GetProposal().GetId()}}}
	}
}

func TestAStoreWithAnEmptyOldOrDamagedDiskIsRefilled(t *testing.T) {
	for name, spoil := range map[string]func(d *simhost.Disk, old simhost.Snapshot){
		"empty": func(d *simhost.Disk, _ simhost.Snapshot) { d.Wipe() },
		"old":   func(d *simhost.Disk, old simhost.Snapshot) { d.Restore(old) },
		"damaged": func(d *simhost.Disk, _ simhost.Snapshot) {
			names, _ := d.Mount().List()
			first := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "bundles-") })]
			for offset := int64(0); offset < 50_000; offset += 1000 {
				d.FlipBit(first, offset)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := startStored(t)
			l.appendMany(11, 7_000)
			k := l.fullestStore(3)
			old := l.storeDisk(3, k).Snapshot()
			l.appendMany(20, 7_000)
			l.Nodes[3].Stores[k].Kill()
			spoil(l.storeDisk(3, k), old)
			l.RestartStore(3, k)
			l.RunFor(50 * time.Millisecond)
			if found, _ := datadir.Inspect(copyOf(l.storeDisk(3, k)).Mount(), func(_, _ int) error { return nil }); l.status(3).MissingBlocks == 0 && len(found.Problems) == 0 {
				t.Fatal("nothing was lost")
			}
			l.expectStored(0, 1)
		})
	}
}

func TestAStoreThatStaysAwayIsReplacedByItsSibling(t *testing.T) {
	l := startStored(t)
	l.appendMany(20, 7_000)
	k := l.fullestStore(3)
	l.Nodes[3].Stores[k].Kill()
	l.Await("its history is missed", time.Second, func() bool { return l.status(3).MissingBlocks > 0 })
	l.appendMany(10, 7_000)
	l.expectStored(1 - k)
}

// With two of the four members stopped, the copy can come from nowhere but the store itself.
func TestADrainedStoreIsCopiedWithoutPeers(t *testing.T) {
	for name, listed := range map[string]int{"to its sibling": 1, "to the voter": 0} {
		t.Run(name, func(t *testing.T) {
			l := startStored(t)
			l.appendMany(30, 7_000)
			l.RunFor(time.Second)
			rest := []int{1 - l.fullestStore(3)}[:listed]
			for id := range 3 {
				for _, p := range l.Nodes[id].Stores {
					p.Kill()
				}
			}
			l.listStores(3, rest...)
			l.awaitWhole()
			for id := range wire.Seat(3) {
				l.RestartStore(id, 0)
				l.RestartStore(id, 1)
			}
			l.RunFor(3 * time.Second)
			l.expectStored(rest...)
		})
	}
}

// No peer has a store to serve from, so the voter can only find its bundles where they are.
func TestAVoterWithAnEmptyDiskFindsItsBundlesFiled(t *testing.T) {
	l := startStored(t)
	l.appendMany(30, 7_000)
	l.RunFor(time.Second)
	for id := range 3 {
		for _, p := range l.Nodes[id].Stores {
			p.Kill()
		}
	}
	l.Nodes[3].Kill()
	l.Nodes[3].Machine.Disk.Wipe()
	l.Restart(3)
	l.awaitWhole()
	if s := l.status(3); s.Checkpoint < l.status(0).Checkpoint {
		t.Errorf("it is at the checkpoint of height %d", s.Checkpoint)
	}
}

func TestAStoresHistoryIsRefilledWithoutCrossingAVoter(t *testing.T) {
	const events, size = 40, 500_000
	l := startStored(t)
	l.appendMany(events, size)
	l.RunFor(time.Second)
	read := func() (bytes int) {
		for _, n := range l.Nodes {
			for member := range wire.Seat(len(l.Nodes)) {
				bytes += n.Usage.ReadFrom(wire.MemberID(member))
			}
		}
		return bytes
	}
	before := read()
	l.swapStoreDisk(3, l.fullestStore(3), simhost.Snapshot{})
	if l.awaitWhole(); read()-before > events*size/10 {
		t.Errorf("voters read %d bytes", read()-before)
	}
	l.expectStored(0, 1)
}

func TestAMemberWithoutStoresRefillsFromMembersWithThem(t *testing.T) {
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Settings = keepAll()
		identitytest.Stores(2, 2, 2, 0)(c)
	})
	l.appendMany(40, 70_000)
	l.Nodes[3].Kill()
	l.Nodes[3].Machine.Disk.Wipe()
	l.Restart(3)
	l.expectStored()
}

func TestAVoterThatJumpsRefillsItsStores(t *testing.T) {
	l := startStored(t)
	l.appendMany(10, 7_000)
	l.Nodes[3].Kill()
	l.Nodes[3].Machine.Disk.Wipe()
	l.appendMany(30, 7_000)
	l.Restart(3)
	l.expectStored(0, 1)
}

func TestExtractsAreMadeWhileStoresAreWipedRolledBackAndDrained(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) {
		c.Groups = nil
		identitytest.Stores(2)(c)
	})
	var want []string
	load := func() {
		for range 20 {
			want = append(want, fmt.Sprint(len(want)))
			l.appendBoth(want[len(want)-1])
			l.appendMany(1, 100_000)
		}
	}
	load()
	proof := &wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: otherTopic, Offset: 3}}}
	before := l.ask(proof)
	for id := range l.Nodes {
		k := l.fullestStore(id)
		old := l.storeDisk(id, k).Snapshot()
		load()
		if id%2 == 0 {
			old = simhost.Snapshot{}
		}
		l.swapStoreDisk(id, k, old)
		l.RunFor(time.Second)
	}
	k := l.fullestStore(3)
	l.listStores(3, 1-k)
	load()
	l.awaitWhole()
	l.Nodes[3].Stores[k].Kill()
	l.appendMany(150, 100_000)
	l.awaitWhole()

	if values, err := l.readOther(uint64(len(want))); err != nil || !slices.Equal(values, want) {
		t.Errorf("read %q, %v", values, err)
	}
	if after := l.ask(proof); before.Event == nil || !bytes.Equal(wire.Encode(before), wire.Encode(after)) {
		t.Errorf("the event's proof was %v, and is %v", before, after)
	}
	l.expectExtracted(int64(len(want)))
	// A store's size swings by 10 MiB as segments are made ready and freed, so a leak shows in its least.
	sizes := map[string][]int64{}
	for range 12 {
		l.appendMany(17, 100_000)
		l.RunFor(time.Second)
		for id := range l.Nodes {
			for _, s := range l.status(id).Stores {
				sizes[s.Address] = append(sizes[s.Address], s.StoredBytes>>20)
			}
		}
	}
	for address, seen := range sizes {
		if slices.Min(seen) > 16 || slices.Max(seen) > 26 {
			t.Errorf("with 8 MiB kept, %s had %v MiB", address, seen)
		}
	}
}

func TestManySmallBundlesAreRefilledFromOnePeerWithoutAPause(t *testing.T) {
	t.Parallel()
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Settings = keepAll()
		c.Settings.CheckpointBytes = 4 << 20
		identitytest.Stores(0, 0, 0, 2)(c)
	})
	for l.status(3).Checkpoint == 0 {
		l.appendMany(20, 1)
	}
	l.RunFor(100 * time.Millisecond)
	l.Nodes[1].Kill()
	l.Nodes[2].Kill()
	for k := range l.Nodes[3].Stores {
		l.swapStoreDisk(3, k, simhost.Snapshot{})
	}
	l.RunFor(time.Second)
	asked := l.Nodes[0].Usage.With(simhost.Party{Channel: pull.HistoryChannel.Name, Member: 3, Calls: true}).Frames
	if missing := l.status(3).MissingBlocks; missing > 0 || asked < 2*pull.MaxAsked {
		t.Errorf("after %d pulls, it lacks %d blocks", asked, missing)
	}
}

// Each small event takes a page, which the first rules do not count. A full disk takes no
// more, so what they did count would never reach retention_bytes.
func TestDisksThatFilledUnderTheFirstRulesGetRoomAfterTheUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	const retention, events = 2 << 20, 3500
	for capacity, fills := range map[int64]bool{20 << 20: true, 1 << 30: false} {
		l := startLoadedWith(t, 4, func(c *wire.Cluster) {
			c.Rules, c.Settings = 0, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: retention, CheckpointBytes: 32 << 10}
		})
		for _, n := range l.Nodes {
			n.Machine.Disk.SetCapacity(capacity)
		}
		sent := 0
		for sent < events && l.append(10, 5*time.Second) {
			sent++
		}
		if stopped := sent < events; stopped != fills {
			t.Fatalf("disks of %d MiB took %d events", capacity>>20, sent)
		}

		(&upgrading{Cluster: l.Cluster, t: t}).vote()
		for sent := range 200 {
			if !l.append(10, 20*time.Second) {
				t.Fatalf("disks of %d MiB take %d appends after the upgrade", capacity>>20, sent)
			}
		}
		l.RunFor(3 * time.Second)
		reader, _ := l.Client(0, identity.Reader)
		topic := l.request(reader, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}, time.Second).GetTopic()
		if start, kept := topic.Starts[0], topic.Ends[0]-topic.Starts[0]; !fills && start > 0 || kept < retention/4096/2 {
			t.Errorf("disks of %d MiB lost %d events, and keep %d", capacity>>20, start, kept)
		}
	}
}

func TestAVoteForNewRulesWaitsForStores(t *testing.T) {
	t.Parallel()
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Rules, c.Members[3].Stores = uint32(identity.FifthRules), [][]byte{[]byte(identitytest.StoreAddress(3, 0))}
	})
	install := func(rules identity.Rules) {
		l.Nodes[3].Stores[0].Kill()
		l.RestartStore(3, 0, func(c *broker.Config) { c.Trust.NewestRules = rules })
		l.RunFor(15 * time.Second)
	}
	install(identity.FifthRules)
	l.Carry(control.Upgraded(l.Keys.Cluster, identity.SixthRules), 0, 1, 2)
	if l.RunFor(3 * time.Second); l.status(0).Rules != uint32(identity.FifthRules) {
		t.Fatal("the rules changed")
	}
	if install(identity.SixthRules); l.status(0).Rules != uint32(identity.SixthRules) {
		t.Error("the rules did not change once the store had them")
	}
}
