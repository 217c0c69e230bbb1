package salvage_test

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/votelog"
)

// backup is a copy of a running server's folder, which gets the files that it listed at its start.
type backup struct {
	t        *testing.T
	from, to *simhost.Disk
	left     []string
}

func (s *stopped) beginBackup(from *simhost.Disk) *backup {
	names, err := from.Mount().List()
	if err != nil {
		s.t.Fatal(err)
	}
	return &backup{s.t, from, simhost.NewDisk(0), names}
}

// take copies the files that are left, of those whose names start so.
func (b *backup) take(prefix string) *backup {
	b.left = slices.DeleteFunc(b.left, func(name string) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		content, err := disk.ReadFile(b.from.Mount(), name)
		if err == nil && !strings.HasSuffix(name, disk.TempSuffix) {
			err = disk.WriteFile(b.to.Mount(), name, content)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			b.t.Fatal(err)
		}
		return true
	})
	return b
}

// skip has those files vanish before the copy comes to them.
func (b *backup) skip(prefix string) *backup {
	b.left = slices.DeleteFunc(b.left, func(name string) bool { return strings.HasPrefix(name, prefix) })
	return b
}

func (s *stopped) mark(d *simhost.Disk) {
	if err := disk.WriteFile(d.Mount(), votelog.MarkName); err != nil {
		s.t.Fatal(err)
	}
}

// restore starts the stopped brokers on marked backups, or on empty disks for nil.
func (s *stopped) restore(backups ...*backup) {
	for id, b := range backups {
		if b == nil {
			s.disk(id).Wipe()
		} else {
			s.disk(id).Restore(b.take("").to.Snapshot())
			s.mark(s.disk(id))
		}
		s.Restart(wire.Seat(id))
	}
	s.RunFor(3 * time.Second)
}

// expectRecovery wants the cluster to go on with at least so many of the events, and to outlive a restart.
func (s *stopped) expectRecovery(least int) {
	s.t.Helper()
	plan := s.plan()
	if len(plan.Searching()) > 0 || len(plan.Holders()) == 0 {
		s.t.Fatalf("brokers %v have executed block %d, and %v are searching", plan.Holders(), plan.Statement.GetHeight(), plan.Searching())
	}
	s.apply(plan)
	s.Await("every broker votes", 20*time.Second, s.AllVoting)
	old := slices.Clone(s.values)
	s.produce("b", firstLane)(1)
	s.stop()
	for id := range wire.MemberID(len(s.Nodes)) {
		s.Restart(wire.Seat(id))
	}
	s.Await("every broker votes again", 20*time.Second, s.AllVoting)
	s.produce("c", firstLane)(1)
	s.RunFor(3 * time.Second)
	s.stop()
	for id, n := range s.Nodes {
		disks := []*simhost.Disk{s.disk(id)}
		for _, p := range n.Stores {
			disks = append(disks, p.Machine.Disk)
		}
		values, doubts := s.export(disks...)
		kept := len(values) - 2
		if kept < least || kept > len(old) || !slices.Equal(values, slices.Concat(old[:kept], s.values[len(old):])) || len(doubts) > 0 {
			s.t.Errorf("broker %d has %d events, not %d or more old ones and 2 new, with the doubts %q", id, len(values), least, doubts)
		}
	}
}

func (s *stopped) problems(d *simhost.Disk) string {
	in, err := datadir.Inspect(d.Mount(), func(int, int) error { return nil })
	if err != nil {
		s.t.Fatal(err)
	}
	return strings.Join(in.Problems, "\n")
}

func repeat(n int, add func(int), size int) {
	for range n {
		add(size)
	}
}

func TestBlocksThatOneBackupLacksTheBundlesOfAreKeptIfAnotherHasThose(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	add := s.produce("a", firstLane)
	add(1)
	s.RunFor(300 * time.Millisecond)
	oldVotes, oldBundles := s.beginBackup(s.disk(0)).take("votes"), s.beginBackup(s.disk(3)).take("bundles")
	repeat(3, add, 1)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	// The blocks outlast a start without the other folder, and are exported.
	s.disk(3).Restore(oldBundles.take("").to.Snapshot())
	s.mark(s.disk(3))
	s.Restart(3)
	s.RunFor(3 * time.Second)
	s.stop()
	if values, _ := s.export(oldVotes.take("").to, s.disk(3)); !slices.Equal(values, s.values) {
		t.Errorf("%d of %d events were exported", len(values), len(s.values))
	}
	s.Restart(3)
	s.restore(oldVotes, nil, nil)
	s.expectRecovery(4)
}

func TestMarkedBrokersWhoseStoresAreDownGiveNothingUp(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules), identitytest.Stores(1))
	add := s.produce("a", firstLane)
	repeat(8, add, 40_000)
	repeat(3, add, 1)
	s.stop()
	for id, n := range s.Nodes {
		n.Stores[0].Kill()
		s.mark(s.disk(id))
		s.Restart(wire.Seat(id))
	}
	s.RunFor(10 * time.Second)
	if plan := s.plan(); len(plan.Searching()) == 0 {
		t.Fatal("with the stores down, the plan waits for no search")
	}
	for id := range wire.MemberID(len(s.Nodes)) {
		s.RestartStore(wire.Seat(id), 0)
	}
	s.RunFor(5 * time.Second)
	s.expectRecovery(11)
}

// slowBackup begins a copy after 60 events and a pause, and ends it after 30 more, which take six checkpoints.
func slowBackup(t *testing.T, pause time.Duration) (*stopped, *backup) {
	s := start(t, uint32(identity.NewestRules))
	add := s.produce("a", firstLane)
	repeat(60, add, 40_000)
	s.RunFor(pause)
	b := s.beginBackup(s.disk(3)).take("bundles")
	for range 30 {
		add(40_000)
		s.RunFor(50 * time.Millisecond)
	}
	s.stop()
	return s, b
}

func TestInspectAndThePlanTellOfABackupWithNoCheckpoint(t *testing.T) {
	t.Parallel()
	s, b := slowBackup(t, 3*time.Second)
	if problems := s.problems(b.skip("votes").skip("checkpoint").take("").to); !strings.Contains(problems, "no checkpoint") {
		t.Errorf("the problems are %q", problems)
	}
	s.restore(nil, nil, nil, b)
	if ids, highest := s.plan().Traces(); !slices.Equal(ids, []wire.Seat{3}) || highest < 60 {
		t.Errorf("the plan says that it gives up blocks to %d of brokers %v", highest, ids)
	}
}

// The store's copy has filed the voter's last bundles in a chapter that the voter's copy does not know.
func TestABackupOfAVoterAndALaterOneOfItsStoreAreRecovered(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules), identitytest.Stores(1))
	add := s.produce("a", firstLane)
	repeat(8, add, 40_000)
	s.RunFor(300 * time.Millisecond)
	voter := s.beginBackup(s.disk(3)).take("")
	repeat(10, add, 40_000)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	for id, n := range s.Nodes {
		if n.Stores[0].Kill(); id != 3 {
			n.Stores[0].Machine.Disk.Wipe()
		}
	}
	if values, _ := s.export(voter.to, s.Nodes[3].Stores[0].Machine.Disk); !slices.Equal(values, s.values[:8]) {
		t.Errorf("%d events were exported", len(values))
	}
	for id := range wire.MemberID(len(s.Nodes)) {
		s.RestartStore(wire.Seat(id), 0)
	}
	s.restore(nil, nil, nil, voter)
	s.expectRecovery(8)
}

// Those stores have filed the backup's last bundles, and find them only once their empty voters have its checkpoint.
func TestARecoveryKeepsTheBlocksWhoseBundlesOnlyOtherMembersStoresHave(t *testing.T) {
	t.Parallel()
	s, voter := voterBackupBesideOthersStores(t, 2100) // the first votes are trimmed, so an empty voter must jump
	for id := range wire.MemberID(len(s.Nodes)) {
		s.RestartStore(wire.Seat(id), 0)
	}
	s.restore(nil, nil, nil, voter)
	s.RunFor(10 * time.Second)
	s.apply(s.plan())
	s.Await("every broker votes", 20*time.Second, s.AllVoting)
	s.produce("b", firstLane)(1)
	s.RunFor(3 * time.Second)
	s.stop()
	if values, doubts := s.export(s.disk(0), s.Nodes[0].Stores[0].Machine.Disk); !slices.Equal(values, s.values) {
		t.Errorf("%d of %d events were kept, with the doubts %q", len(values), len(s.values), doubts)
	}
}

// voterBackupBesideOthersStores backs up broker 3's voter, goes on past some checkpoints, and loses its store.
// The values are those of the backup.
func voterBackupBesideOthersStores(t *testing.T, early int) (*stopped, *backup) {
	s := start(t, uint32(identity.NewestRules), identitytest.Stores(1))
	add := s.produce("a", firstLane)
	repeat(early, add, 1)
	repeat(28, add, 40_000)
	s.RunFor(300 * time.Millisecond)
	repeat(2, add, 1)
	s.RunFor(300 * time.Millisecond)
	voter, values := s.beginBackup(s.disk(3)).take(""), slices.Clone(s.values)
	repeat(10, add, 40_000)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	for _, n := range s.Nodes {
		n.Stores[0].Kill()
	}
	s.Nodes[3].Stores[0].Machine.Disk.Wipe()
	s.values = values
	return s, voter
}

// The broker with the blocks has looked for their bundles in vain, and the one with the bundles has only just started.
func TestARecoveryKeepsTheBlocksWhoseBundlesALateBrokerHas(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	add := s.produce("a", firstLane)
	add(1)
	s.RunFor(300 * time.Millisecond)
	oldVotes, oldBundles := s.beginBackup(s.disk(0)).take("votes"), s.beginBackup(s.disk(3)).take("bundles")
	repeat(3, add, 1)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	s.disk(1).Wipe()
	s.disk(2).Wipe()
	for id, b := range []*backup{0: oldVotes, 3: oldBundles} {
		if b != nil {
			s.disk(id).Restore(b.take("").to.Snapshot())
			s.mark(s.disk(id))
		}
		if id != 0 {
			s.Restart(wire.Seat(id))
		}
	}
	s.RunFor(10 * time.Second)
	s.Restart(0)
	plan := s.plan()
	for tries := 0; len(plan.Unheard())+len(plan.Searching()) > 0 && tries < 5; tries++ { // it may still be replaying its log
		s.RunFor(time.Duration(tries) * time.Second)
		plan = s.plan()
	}
	if ids, _ := plan.Traces(); len(plan.Accounts) != len(s.Nodes) || plan.Accounts[0] == nil || len(ids) > 0 {
		t.Fatalf("the plan gives up blocks of brokers %v, or has not heard all. Of searches it says: %v", ids, plan.Searching())
	}
	s.apply(plan)
	s.Await("every broker votes", 20*time.Second, s.AllVoting)
	s.produce("b", firstLane)(1)
	s.RunFor(3 * time.Second)
	s.stop()
	s.expectAll(s.disk(3))
}

func TestAVotersBackupIsExportedFromOtherMembersLaterStores(t *testing.T) {
	t.Parallel()
	s, voter := voterBackupBesideOthersStores(t, 0)
	if values, doubts := s.export(voter.to, s.Nodes[0].Stores[0].Machine.Disk); !slices.Equal(values, s.values) {
		t.Errorf("%d of %d events were exported, with the doubts %q", len(values), len(s.values), doubts)
	}
}

// The copy gets a late restart file, and not the places of the chapters that were filed meanwhile.
func TestABackupOfAStoreThatOutlastsACheckpointIsExportedAndRecovered(t *testing.T) {
	t.Parallel()
	for _, events := range []int{1, 8} { // before and after the first chapter
		s := start(t, uint32(identity.NewestRules), identitytest.Stores(1))
		add := s.produce("a", firstLane)
		repeat(events, add, 40_000)
		s.RunFor(300 * time.Millisecond)
		own := s.Nodes[3].Stores[0].Machine.Disk
		voter, store := s.beginBackup(s.disk(3)).take(""), s.beginBackup(own).take("bundles")
		store.skip("restart")
		store.left = append(store.left, "restart") // even if it is yet to be made
		repeat(10, add, 40_000)
		s.RunFor(300 * time.Millisecond)
		s.stop()
		if values, _ := s.export(voter.to, store.take("").to); !slices.Equal(values, s.values[:events]) {
			t.Fatalf("%d of %d events were exported", len(values), events)
		}
		for _, n := range s.Nodes {
			n.Stores[0].Kill()
			n.Stores[0].Machine.Disk.Wipe()
		}
		own.Restore(store.to.Snapshot())
		for id := range wire.MemberID(len(s.Nodes)) {
			s.RestartStore(wire.Seat(id), 0)
		}
		s.restore(nil, nil, nil, voter)
		s.expectRecovery(events)
	}
}

// Each kind of file is copied at one of three moments, between which checkpoints pass and one topic's chapters go.
func TestACopyOfARunningFolderNeverGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	s := start(t, newest, func(c *wire.Cluster) { c.Topics[0].Lanes = 1 }, twoTopics)
	add, brief := s.produce("a", firstLane), s.produce("b", lane.ID{Topic: wire.TopicID(s.Keys.Cluster.TopicNamed("brief").GetId())})
	var moments []*simhost.Disk
	for range 3 {
		for range 8 {
			add(10)
			brief(100_000)
			s.RunFor(300 * time.Millisecond)
		}
		moments = append(moments, s.beginBackup(s.disk(3)).take("").to)
	}
	for range 12 {
		torn, picked := simhost.NewDisk(0), ""
		for _, kind := range []string{"bundles", "chapter", "checkpoint", "extract", "label", "places", "votes"} {
			at := s.Rand().IntN(len(moments))
			b := s.beginBackup(moments[at])
			b.to, picked = torn, picked+fmt.Sprint(kind, at, " ")
			b.take(kind)
		}
		values, _ := s.export(torn)
		for i, value := range values {
			if value != "" && value != s.values[i] {
				t.Errorf("%s: offset %d was exported as %q", picked, i, value)
			}
		}
		s.Nodes[3].Kill()
		s.disk(3).Restore(torn.Snapshot())
		s.mark(s.disk(3))
		s.Restart(3)
		add(10)
		s.Await(picked+"is mended", time.Minute, func() bool {
			status := s.Nodes[3].Broker.Status()
			return s.AllVoting() && status.GetMissingBlocks() == 0 && status.GetExecuted() >= s.Nodes[0].Broker.Status().GetExecuted()
		})
		s.RunFor(2 * time.Second)
		if values, doubts := s.export(s.beginBackup(s.disk(3)).take("").to); !slices.Equal(values, s.values) {
			t.Fatalf("%s: the broker has %d of %d events, with the doubts %q", picked, len(values), len(s.values), doubts)
		}
	}
}

func TestBackupsWhoseVotesAreLaterThanTheirBundlesAreRecovered(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.FourthRules, identity.NewestRules} {
		s := start(t, uint32(rules))
		add := s.produce("a", firstLane)
		repeat(8, add, 40_000)
		s.RunFor(300 * time.Millisecond)
		older := s.beginBackup(s.disk(0)).take("")
		add(1)
		s.RunFor(300 * time.Millisecond)
		torn := s.beginBackup(s.disk(3)).take("bundles")
		repeat(3, add, 1)
		s.RunFor(300 * time.Millisecond)
		s.stop()
		s.restore(older, nil, nil, torn)
		if ids, _ := s.plan().Traces(); !slices.Contains(ids, 3) {
			t.Errorf("the plan says that it gives up blocks of brokers %v", ids)
		}
		s.expectRecovery(9)
	}
}

// The lock is of a block that the folder had not seen decided, and that a recovery would decide.
func TestEveryMomentOfABlockMayFallBetweenABackupsBundlesAndItsVotes(t *testing.T) {
	t.Parallel()
	for writes, acknowledged := 1, false; !acknowledged; writes++ {
		s := start(t, newest)
		add := s.produce("a", firstLane)
		add(1)
		s.RunFor(300 * time.Millisecond)
		torn := s.beginBackup(s.disk(3)).take("bundles")
		from := s.disk(3).Syncs()
		var watch func()
		watch = func() {
			if s.disk(3).Syncs() >= from+writes {
				torn.take("")
			} else {
				s.Nodes[3].Loop.After(10*time.Microsecond, watch)
			}
		}
		s.Nodes[3].Loop.Post(watch)
		add(1)
		acknowledged = len(torn.left) > 0
		s.stop()
		s.restore(nil, nil, nil, torn)
		s.plan() // which starts the search for a locked block's bundles
		s.RunFor(3 * time.Second)
		s.expectRecovery(1)
	}
}

func TestABackupThatOutlastsTheNewestCheckpointsIsExportedAndRecovered(t *testing.T) {
	t.Parallel()
	s, b := slowBackup(t, 300*time.Millisecond)
	if values, _ := s.export(b.take("").to); len(values) < 60 || !slices.Equal(values, s.values[:len(values)]) {
		t.Errorf("%d events were exported", len(values))
	}
	s.restore(nil, nil, nil, b)
	s.expectRecovery(60)
}

// The chapters go that the copy has yet to read, and the extracts that replace them are not on its list.
func TestABackupThatOutlastsOneTopicsRetentionHasTheOtherTopicsEvents(t *testing.T) {
	known.Bug(t)
	s := start(t, newest, twoTopics)
	kept := s.produce("a", firstLane)
	brief := s.produce("b", lane.ID{Topic: wire.TopicID(s.Keys.Cluster.TopicNamed("brief").GetId())})
	load := func() {
		for range 20 {
			kept(10)
			brief(100_000)
			s.RunFor(200 * time.Millisecond)
		}
	}
	load()
	b := s.beginBackup(s.disk(3)).take("bundles")
	load()
	s.RunFor(8 * time.Second)
	s.stop()
	if values, doubts := s.export(b.skip("votes").take("").to); len(values) < 10 || !slices.Equal(values, s.values[:len(values)]) {
		t.Errorf("%d events were exported, with the doubts %q", len(values), doubts)
	}
}

// The copy has read its newest checkpoint before the proof was added, and has outlasted its votes.
func TestABackupWhoseNewestCheckpointHasNoProofIsRecovered(t *testing.T) {
	known.Bug(t)
	s := start(t, newest)
	add := s.produce("a", firstLane)
	for range 22 {
		add(40_000)
		s.RunFor(50 * time.Millisecond)
	}
	s.stop()
	b := s.beginBackup(s.disk(3)).skip("votes").take("")
	checkpoint := fmt.Sprintf("checkpoint-%016d", s.Nodes[3].Broker.Status().Checkpoint)
	section, _, err := disk.ReadChecked(b.to.Mount(), checkpoint)
	if err != nil || disk.WriteChecked(b.to.Mount(), checkpoint, section, nil) != nil {
		t.Fatal("cannot cut ", checkpoint)
	}
	s.restore(nil, nil, nil, b)
	s.expectRecovery(1)
}
