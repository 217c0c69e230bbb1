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

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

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
	l.RestartStore(wire.MemberID(id), k)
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
func (l *loaded) listStores(id wire.MemberID, stores ...int) {
	l.t.Helper()
	admin, _ := l.Client(0, identity.Admin)
	l.RunFor(time.Second)
	next, addresses := proto.CloneOf(admin.Trust.Cluster().Config), []string{}
	for _, k := range stores {
		addresses = append(addresses, identitytest.StoreAddress(id, k))
	}
	next.Version++
	identity.SetStores(next.Members[id], addresses...)
	request := &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next}}}
	for member := range wire.MemberID(3) {
		admin, _ := l.Client(member, identity.Admin)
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
			for id := range wire.MemberID(3) {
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
			for member := range wire.MemberID(len(l.Nodes)) {
				bytes += n.Usage.ReadFrom(member)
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
