package salvage_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/votelog"
)

// earlyEvents is how many events, at least, gappedBackups have below their gap.
const earlyEvents = 10

// gappedBackups have their brokers' checkpoints, and only much later votes. The whole ones are as old as those checkpoints.
func gappedBackups(t *testing.T) (_ *stopped, gapped, whole []*backup) {
	s := start(t, uint32(identity.NewestRules))
	add := s.produce("a", firstLane)
	repeat(earlyEvents+6, add, 40_000)
	s.RunFor(3 * time.Second)
	for id := range s.Nodes {
		whole = append(whole, s.beginBackup(s.disk(id)).take(""))
		gapped = append(gapped, s.beginBackup(s.disk(id)).skip("votes").take(""))
	}
	repeat(600, add, 1)
	s.stop()
	for id, b := range gapped {
		b.left = s.votes(s.disk(id))[1:]
		b.take("")
	}
	return s, gapped, whole
}

func (s *stopped) votes(d *simhost.Disk) []string {
	return slices.DeleteFunc(s.beginBackup(d).left, func(name string) bool { return !strings.HasPrefix(name, "votes-") })
}

func (s *stopped) highestVote(d *simhost.Disk) uint64 {
	c, err := votelog.Check(d.Mount(), s.beginBackup(d).left)
	if err != nil {
		s.t.Fatal(err)
	}
	return c.Height
}

func TestABackupsBrokerDoesNotReplayGivenUpBlocksFromAboveAGap(t *testing.T) {
	t.Parallel()
	s, gapped, whole := gappedBackups(t)
	s.restore(whole[0], whole[1], whole[2], gapped[3])
	s.apply(s.plan())
	s.restartAmid(s.highestVote(gapped[3].to))
}

// Damage made this gap, so the log is not marked, and keeps its records.
func TestADamagedBrokerDoesNotReplayGivenUpBlocksFromAboveAGap(t *testing.T) {
	t.Parallel()
	s, gapped, whole := gappedBackups(t)
	own, first := s.disk(3).Mount(), s.votes(s.disk(3))[0]
	for _, name := range s.beginBackup(s.disk(3)).left {
		if (name == first || strings.HasPrefix(name, "checkpoint")) && errors.Join(own.Remove(name), own.SyncDir()) != nil {
			t.Fatal("cannot remove ", name)
		}
	}
	s.restore(whole[:3]...)
	s.apply(s.plan())
	s.RunFor(3 * time.Second)
	repeat(10, s.produce("b", firstLane), 40_000)
	s.Restart(3)
	s.restartAmid(s.highestVote(gapped[3].to))
}

// restartAmid restarts broker 3 from a checkpoint that is a little below a height of the old history.
func (s *stopped) restartAmid(stale uint64) {
	s.t.Helper()
	s.Await("every broker votes", 20*time.Second, s.AllVoting)
	add := s.produce("c", firstLane)
	for s.Nodes[3].Broker.Status().Checkpoint < stale-100 {
		add(10_000)
	}
	s.Nodes[3].Kill()
	s.Restart(3)
	s.RunFor(time.Second)
	s.Await("every broker votes again", 20*time.Second, s.AllVoting)
}

// Only one folder has the last events, and their blocks lie above a gap that the other fills.
func TestBlocksAboveAGapAreKeptIfAnotherFolderFillsIt(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	add := s.produce("a", firstLane)
	repeat(600, add, 1)
	s.RunFor(300 * time.Millisecond)
	older := s.beginBackup(s.disk(0)).take("")
	repeat(3, add, 1)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	gapped := s.beginBackup(s.disk(3)).skip(s.votes(s.disk(3))[0]).skip("checkpoint").take("")

	// They outlast a start without the other folder, and are exported.
	s.disk(3).Restore(gapped.to.Snapshot())
	s.mark(s.disk(3))
	s.Restart(3)
	s.RunFor(3 * time.Second)
	s.stop()
	if values, _ := s.export(older.to, s.disk(3)); !slices.Equal(values, s.values) {
		t.Errorf("%d of %d events were exported", len(values), len(s.values))
	}
	s.Restart(3)
	s.restore(older, nil, nil)
	s.expectRecovery(len(s.values))
}

// damaged is a stopped cluster with no checkpoint, of which broker 0 has lost a sector of votes. That sets no mark.
func damaged(t *testing.T) *stopped {
	s := start(t, uint32(identity.NewestRules))
	repeat(50, s.produce("a", firstLane), 1)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	s.loseSector(0, 8)
	return s
}

func (s *stopped) loseSector(id int, sector int64) {
	err := disk.With(s.disk(id).Mount(), s.votes(s.disk(id))[0], disk.Cached, func(f disk.File) error {
		_, err := f.WriteAt(make([]byte, 4096), sector*4096)
		return errors.Join(err, f.Sync())
	})
	if err != nil {
		s.t.Fatal(err)
	}
}

// loseDisksFrom restarts the first brokers as they are, and the rest on empty disks.
func (s *stopped) loseDisksFrom(first wire.MemberID) {
	for id := range wire.MemberID(len(s.Nodes)) {
		if id >= first {
			s.disk(int(id)).Wipe()
			s.mark(s.disk(int(id)))
		}
		s.Restart(wire.Seat(id))
	}
	s.RunFor(3 * time.Second)
}

func TestABrokerThatHasFilledAGapInItsVotesCanHandOnThoseBlocks(t *testing.T) {
	t.Parallel()
	s := damaged(t)
	for id := range wire.MemberID(len(s.Nodes)) {
		s.Restart(wire.Seat(id))
	}
	s.Await("every broker votes", 20*time.Second, s.AllVoting)
	s.produce("a2", firstLane)(1)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	s.loseDisksFrom(1)
	s.expectRecovery(len(s.values))
}

// Each of two folders has the blocks that the other has lost.
func twoDamaged(t *testing.T, marked bool) *stopped {
	s := damaged(t)
	if s.loseSector(1, 16); marked {
		s.mark(s.disk(0))
		s.mark(s.disk(1))
	}
	s.loseDisksFrom(2)
	return s
}

func TestFoldersWithGapsInTheirVotesAreRecoveredWithNoMark(t *testing.T) {
	t.Parallel()
	s := twoDamaged(t, false)
	s.expectRecovery(len(s.values))
}

func TestFoldersWithGapsInTheirVotesAreRecoveredOnceTheyAreMarked(t *testing.T) {
	t.Parallel()
	s := twoDamaged(t, true)
	s.expectRecovery(len(s.values))
}

func TestAPlanNamesTheBlocksAboveAGapInALogWithNoMark(t *testing.T) {
	t.Parallel()
	s := damaged(t)
	s.loseDisksFrom(1)
	if ids, highest := s.plan().Traces(); !slices.Equal(ids, []wire.Seat{0}) || highest < uint64(len(s.values)) {
		t.Errorf("the plan says that it gives up blocks to %d of brokers %v", highest, ids)
	}
}

// The votes that the recovery gave up stay in the log, and the export takes them for the folder's latest.
func TestAFolderThatWasRecoveredWithAGapAndNoMarkIsExportedWithNoDoubt(t *testing.T) {
	t.Parallel()
	s := damaged(t)
	s.loseDisksFrom(1)
	s.expectRecovery(1)
}
