package salvage_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

func (s *stopped) appendAndStop(prefix string, events int) {
	add := s.produce(prefix, firstLane)
	for range events {
		add(40_000)
	}
	s.RunFor(500 * time.Millisecond)
	s.stop()
}

// aside copies the folders of a stopped cluster.
func (s *stopped) aside() (copies []*simhost.Disk) {
	for id := range s.Nodes {
		copies = append(copies, s.without(s.disk(id)))
	}
	return copies
}

// without copies a folder, but for the files with some prefixes.
func (s *stopped) without(d *simhost.Disk, prefixes ...string) *simhost.Disk {
	copied := simhost.NewDisk(0)
	copied.Restore(d.Snapshot())
	names, _ := copied.Mount().List()
	for _, name := range names {
		if slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(name, p) }) && copied.Mount().Remove(name) != nil {
			s.t.Fatal("cannot remove ", name)
		}
	}
	return copied
}

// recoverTo goes back to one backup, which has some values.
func (s *stopped) recoverTo(backup *simhost.Disk, values []string) {
	s.disk(3).Restore(backup.Snapshot())
	s.recoverFromLast()
	s.Await("every broker votes", time.Minute, s.AllVoting)
	s.values = slices.Clone(values)
}

// forked returns a cluster that gave up some events and appended others, and its folders from before that.
func forked(t *testing.T, rules identity.Rules, lost, kept int) (*stopped, []*simhost.Disk) {
	s := start(t, uint32(rules))
	s.appendAndStop("first", 7)
	backup, values := s.aside()[3], slices.Clone(s.values)
	s.restartAll()
	s.appendAndStop("lost", lost)
	old := s.aside()
	s.recoverTo(backup, values)
	s.appendAndStop("kept", kept)
	return s, old
}

func (s *stopped) restartAll() {
	for id := range wire.MemberID(len(s.Nodes)) {
		s.Restart(wire.Seat(id))
	}
	s.Await("every broker votes", time.Minute, s.AllVoting)
}

// expectTruth tries the folders from each in turn, both ways round, and returns how many events they give.
func (s *stopped) expectTruth(name string, disks ...*simhost.Disk) (events int) {
	s.t.Helper()
	var first []string
	for i := range 2 * len(disks) {
		if disks = append(disks[1:], disks[0]); i == len(disks) {
			slices.Reverse(disks)
		}
		values, doubts := s.export(disks...)
		events = 0
		for offset, value := range values {
			if value == "" {
				continue
			} else if events++; offset >= len(s.values) || value != s.values[offset] {
				s.t.Errorf("%s, order %d: offset %d is falsely %.8q, with the doubts %q", name, i, offset, value, doubts)
				return 0
			}
		}
		if i == 0 {
			first = values
		}
		if !slices.Equal(values, first) || events < len(s.values) && len(doubts) == 0 {
			s.t.Errorf("%s, order %d: %d events of %d, with the doubts %q", name, i, events, len(s.values), doubts)
		}
	}
	return events
}

func TestNoMixOfFoldersExportsAGivenUpEvent(t *testing.T) {
	for _, rules := range []identity.Rules{2, identity.NewestRules} {
		for _, kept := range []int{1, 24} {
			t.Run(fmt.Sprint("rules ", rules, ", kept ", kept), func(t *testing.T) {
				t.Parallel()
				s, old := forked(t, rules, 14, kept)
				if events := s.expectTruth("whole", old[0], old[1], s.disk(2), s.disk(3)); events != len(s.values) {
					t.Errorf("whole folders give %d events of %d", events, len(s.values))
				}
				s.expectTruth("no chapters", old[0], old[1], s.without(s.disk(2), "chapter"))
				s.expectTruth("no votes", old[0], old[1], s.without(s.disk(2), "votes"))
				if kept > 1 {
					s.expectTruth("only checkpoints tell", old[0], old[1], s.without(s.disk(2), "votes", "chain"))
				}
			})
		}
	}
}

func TestTheClusterFileTellsThatEveryFolderWasGivenUp(t *testing.T) {
	expectTheClusterFileTells(t, identity.NewestRules)
}

func TestTheClusterFileTellsOfARecoveryUnderTheThirdRules(t *testing.T) {
	expectTheClusterFileTells(t, identity.ThirdRules)
}

func expectTheClusterFileTells(t *testing.T, rules identity.Rules) {
	t.Parallel()
	s, old := forked(t, rules, 14, 7)
	s.restartAll()
	core, _ := s.Client(0, identity.Reader)
	core.Export(identity.NewChain(s.Keys.Cluster), 5*time.Second, func(chain *identity.Chain, _ error) { s.chain = chain })
	s.RunFor(5 * time.Second)
	s.stop()
	s.expectAll(s.disk(0), s.disk(1))
	s.expectTruth("old folders", old[0], old[1])
	if values, doubts := s.export(old[0]); len(values) != 21 || len(doubts) != 1 || !strings.Contains(doubts[0], "gave up") {
		t.Errorf("one folder gives %d events, and the doubts %q", len(values), doubts)
	}
}

// A broker that was left out keeps the certificate which it is shown, before it stops.
func TestAFolderThatOnlyHeardOfARecoveryExportsWhatThatGaveUp(t *testing.T) {
	t.Parallel()
	s, old := forked(t, identity.NewestRules, 14, 7)
	chain, _, err := disk.ReadChecked(s.disk(1).Mount(), "chain")
	if err := cmp.Or(err, disk.WriteChecked(old[0].Mount(), "chain", chain, nil)); err != nil {
		t.Fatal(err)
	}
	if values, doubts := s.export(old[0]); len(values) != 21 || len(doubts) != 1 || !strings.Contains(doubts[0], "gave up") {
		t.Errorf("it gives %d events, and the doubts %q", len(values), doubts)
	}
	s.expectTruth("beside another", old[0], old[1])
}

// The second recovery goes back to the history that the first gave up.
func TestARecoveryThatWasItselfGivenUpIsNotExported(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.ThirdRules))
	s.appendAndStop("first", 1)
	backup, values := s.aside()[3], slices.Clone(s.values)
	s.restartAll()
	s.appendAndStop("kept", 30)
	later, kept := s.aside()[3], s.values
	s.recoverTo(backup, values)
	s.appendAndStop("lost", 7)
	old := s.aside()
	s.recoverTo(later, kept)
	s.appendAndStop("last", 1)
	s.expectAll(s.disk(2), s.disk(3))
	s.expectTruth("both", old[0], old[1], s.disk(2), s.disk(3))
}

// The forger's reports name its checkpoint, and its folder bears the label of a member that did not sign them.
func TestOneMemberDoesNotCountTwiceForACheckpoint(t *testing.T) {
	t.Parallel()
	s, other := run(t, "a", 7, 2), run(t, "b", 21, 2)
	forged := other.without(other.disk(0), "votes")
	folder, err := datadir.Open(forged.Mount(), s.Keys.Cluster.ID, 0)
	if err != nil {
		t.Fatal(err)
	}
	forger, c := s.Keys.Notary(2), folder.Latest()
	record := wire.Encode(&wire.Agreement{
		Block:       wire.Encode(&wire.Block{Reports: []*wire.Signed{forger.Sign(control.DomainReport, &wire.Report{Checkpoint: c.Height, CheckpointHash: c.Hash[:]})}}),
		Certificate: []*wire.Signed{{Body: wire.Encode(&wire.Vote{Kind: agree.Accept, Height: 1, Block: c.Hash[:]})}},
	})
	if err := folder.Votes.Append([]datadir.VoteRecord{{Height: 1, Data: record}}); err != nil {
		t.Fatal(err)
	}
	s.expectTruth("relabelled", forged, s.disk(1))
}
