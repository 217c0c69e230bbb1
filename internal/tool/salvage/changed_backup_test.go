package salvage_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker"
	taking "github.com/tallyway/tallylog/internal/broker/backup"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// rewrite edits the message in the first checked file of a kind, and mends its checksum.
func rewrite[M proto.Message](kind string, m M, edit func(M)) func(disk.FS) error {
	return func(dir disk.FS) error {
		names, _ := dir.List()
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, kind) })]
		section, end, unread := disk.ReadChecked(dir, name)
		file, err := disk.ReadFile(dir, name)
		if err = errors.Join(err, unread, wire.Decode(section, m)); err != nil {
			return err
		}
		edit(m)
		return disk.WriteChecked(dir, name, wire.Encode(m), file[end:])
	}
}

// rewriteBundles changes the last byte of each, and mends its frame's checksum.
func rewriteBundles(dir disk.FS) error {
	names, err := dir.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "bundles-") }) {
		file, unread := disk.ReadFile(dir, name)
		tag, _ := strconv.ParseUint(name[strings.LastIndex(name, "-")+1:], 16, 64)
		for _, frame := range bytes.Split(file, binary.LittleEndian.AppendUint64(nil, tag))[1:] {
			if body := frame[8:][:binary.LittleEndian.Uint32(frame)]; len(body) > 100 {
				body[len(body)-1]++
				binary.LittleEndian.PutUint32(frame[4:], disk.Checksum(disk.Checksum(0, frame[:4]), body))
			}
		}
		err = errors.Join(err, unread, disk.WriteFile(dir, name, file))
	}
	return err
}

func rewriteCheckpoint(dir disk.FS) error {
	return rewrite("checkpoint-", &wire.StoredCheckpoint{}, func(c *wire.StoredCheckpoint) {
		var state wire.StateSnapshot
		_ = wire.Decode(c.Content.State, &state)
		state.Control.Time++
		c.Content.State = wire.Encode(&state)
	})(dir)
}

func TestABrokerRefusesABackupThatHasBeenChanged(t *testing.T) {
	t.Parallel()
	s := start(t, newest, twoTopics)
	s.load(firstLane, 10, 200*time.Millisecond)
	s.load(lane.ID{Topic: wire.TopicID(s.Keys.Cluster.TopicNamed("brief").GetId())}, 100_000, 100*time.Millisecond)
	s.RunFor(6 * time.Second)
	to := s.Machine("backup")
	s.Backup(to)
	var settings broker.Config
	s.Nodes[0].Kill()
	s.Restart(0, func(c *broker.Config) { settings = *c })
	for part, change := range map[string]func(disk.FS) error{
		"its checkpoint": rewriteCheckpoint,
		"block":          rewrite("backup", &wire.StoredBackup{}, func(m *wire.StoredBackup) { m.Decisions[len(m.Decisions)-1].Certificate = nil }),
		"chapter-":       rewrite("chapter-", &wire.ChapterSummary{}, func(c *wire.ChapterSummary) { c.Time++ }),
		"extract-":       rewrite("extract-", &wire.ChapterSummary{}, func(c *wire.ChapterSummary) { c.Time++ }),
		"bundle":         rewriteBundles,
	} {
		d := simhost.NewDisk(0)
		d.Restore(to.Disk.Snapshot())
		settings.Disk = d.Mount()
		if err := change(settings.Disk); err != nil {
			t.Fatal(err)
		}
		if _, err := broker.Start(settings); !errors.Is(err, datadir.ErrBackup) || !strings.Contains(err.Error(), part) || !datadir.IsBackup(settings.Disk) {
			t.Errorf("with a change to %s, the start gave %v", part, err)
		}
	}
	dir := to.Disk.Mount()
	names, _ := dir.List()
	second := names[1+slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "extract-1-") })]
	if err := cmp.Or(dir.Remove(second), taking.Check(dir, settings.Genesis, settings.Trust.Chain(), settings.Log)); !errors.Is(err, datadir.ErrUnproved) {
		t.Errorf("without %s, the check gave %v", second, err)
	}
}

// asCopy has a broker see that its folder is not where it was made.
func asCopy(c *broker.Config) { c.Anchor.Birth = func(string) (uint64, error) { return 1, nil } }

func TestABrokerBelievesNoChangedBackupThatIsLabelledAsItsOwnFolder(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	repeat(24, s.produce("a", firstLane), 40_000)
	s.RunFor(2 * time.Minute)
	to := s.Machine("backup")
	s.Backup(to)
	var settings broker.Config
	relabelled := func(change func(disk.FS) error) disk.FS {
		s.Nodes[0].Kill()
		s.disk(0).Restore(to.Disk.Snapshot())
		dir := s.disk(0).Mount()
		unchanged := change(dir)
		if _, err := datadir.Open(dir, s.Keys.Cluster.ID, 0); cmp.Or(unchanged, err) != nil {
			t.Fatal("it cannot be changed: ", unchanged, err)
		}
		return dir
	}
	for i, change := range []func(disk.FS) error{rewriteBundles, rewrite("chapter-", &wire.ChapterSummary{}, func(c *wire.ChapterSummary) { c.Time++ })} {
		relabelled(change)
		s.Restart(0, asCopy, func(c *broker.Config) { settings = *c })
		if s.Nodes[0].Broker.Status().MissingBlocks == 0 {
			t.Errorf("change %d is believed", i)
		}
		s.Await("it is mended", time.Minute, func() bool { return s.AllVoting() && s.Nodes[0].Broker.Status().MissingBlocks == 0 })
		s.Nodes[0].Kill()
		s.expectAll(s.disk(0))
	}
	for part, change := range map[string]func(disk.FS) error{
		"its checkpoint": rewriteCheckpoint,
		"its block": rewrite("backup", &wire.StoredBackup{}, func(m *wire.StoredBackup) {
			last := len(m.Decisions) - 1
			m.Decisions[last].Block = m.Decisions[last-1].Block
		}),
	} {
		settings.Disk = relabelled(change)
		if _, err := broker.Start(settings); !errors.Is(err, datadir.ErrUnproved) || !strings.Contains(err.Error(), part) {
			t.Errorf("with a change to %s, the start gave %v", part, err)
		}
	}
}

func TestABrokerKnowsItsOwnCheckpointInACopyThatHasNoVotes(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	repeat(12, s.produce("a", firstLane), 40_000)
	s.Nodes[0].Kill()
	s.disk(0).Restore(s.beginBackup(s.disk(0)).skip("votes").take("").to.Snapshot())
	s.Restart(0, asCopy)
	s.Await("it votes", time.Minute, s.AllVoting)
}

// A power loss can leave a fresh copy so.
func TestABackupWithAnEmptyLabelIsStillRestoredAsOne(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	repeat(12, s.produce("a", firstLane), 40_000)
	to := s.Machine("backup")
	s.Backup(to)
	s.Nodes[0].Kill()
	s.disk(0).Restore(to.Disk.Snapshot())
	if err := disk.WriteFile(s.disk(0).Mount(), "label"); err != nil {
		t.Fatal(err)
	}
	s.Restart(0, asCopy)
	s.Await("it votes", time.Minute, s.AllVoting)
}

func TestACopyOfABrokersFolderKeepsTheChaptersBeforeAMissingOne(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	repeat(30, s.produce("a", firstLane), 40_000)
	s.Nodes[0].Kill()
	dir := s.disk(0).Mount()
	names, _ := dir.List()
	third := names[2+slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "chapter-") })]
	var after, height uint64
	if _, err := fmt.Sscanf(third, "chapter-%d-%d", &after, &height); cmp.Or(err, dir.Remove(third)) != nil {
		t.Fatal("cannot remove ", third)
	}
	s.Restart(0, asCopy)
	if missing := s.Nodes[0].Broker.Status().MissingBlocks; missing != height-after {
		t.Errorf("without %s, it misses %d blocks", third, missing)
	}
}

func TestAForgedChapterBehindAGapIsFetchedAgainOnceThatIsFilled(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	repeat(30, s.produce("a", firstLane), 40_000)
	s.Nodes[0].Kill()
	dir := s.disk(0).Mount()
	names, _ := dir.List()
	second := names[1+slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "chapter-") })]
	if err := cmp.Or(dir.Remove(second), rewrite("chapter-", &wire.ChapterSummary{}, func(c *wire.ChapterSummary) { c.Time++ })(dir)); err != nil {
		t.Fatal(err)
	}
	s.Restart(0, asCopy)
	s.RunFor(10 * time.Second)
	if s.Nodes[0].Kill(); s.problems(s.disk(0)) != "" {
		t.Error(s.problems(s.disk(0)))
	}
}

// openCopy opens broker 0's folder as its broker would a copy, but with no peer to fill any gap.
func (s *stopped) openCopy(folder disk.FS) (*datadir.Dir, error) {
	return taking.Opening{
		Genesis: s.Keys.Cluster, Known: identity.NewChain(s.Keys.Cluster), Notary: s.Keys.Notary(0), Records: order.Certified,
		Anchor: datadir.Anchor{Birth: func(string) (uint64, error) { return 1, nil }}, Log: slog.New(slog.DiscardHandler),
	}.Open(folder)
}

func TestHistoryBehindAGapInACopyAnswersNobodyUntilItIsProved(t *testing.T) {
	t.Parallel()
	s := start(t, newest, twoTopics)
	add, brief := s.produce("a", firstLane), s.produce("b", lane.ID{Topic: wire.TopicID(s.Keys.Cluster.TopicNamed("brief").GetId())})
	for range 60 {
		add(10)
		brief(100_000)
		s.RunFor(100 * time.Millisecond)
	}
	s.RunFor(5 * time.Second)
	repeat(30, add, 40_000)
	s.Nodes[0].Kill()
	for _, kind := range []string{"chapter-", "extract-1-"} {
		for _, forged := range []bool{false, true} {
			d := simhost.NewDisk(0)
			d.Restore(s.disk(0).Snapshot())
			folder := d.Mount()
			sound, err := s.openCopy(folder)
			if err != nil {
				t.Fatal(err)
			}
			names, _ := folder.List()
			names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, kind) })
			var topic wire.TopicID
			if kind == "chapter-" {
				names = names[len(names)-4:]
			} else if topic = 1; forged { // the start finds such a change, since it builds each extract again
				continue
			}
			var after, height uint64
			_, _ = fmt.Sscanf(names[1], kind+"%d-%d", &after, &height)
			if forged {
				err = rewrite(names[0], &wire.ChapterSummary{}, func(c *wire.ChapterSummary) { c.Time++ })(folder)
			}
			gap, unread := sound.Summary(topic, height)
			body, unreadBody := sound.ReadPiece(topic, height, 0)
			unremoved := folder.Remove(names[1])
			dir, unopened := s.openCopy(folder)
			if err = errors.Join(err, unread, unreadBody, unremoved, unopened, dir.Tend()); err != nil {
				t.Fatal(err)
			}
			extent, _ := gap.Lane(firstLane)
			read := func(offset uint64) error {
				_, err := dir.History.ReadLane(firstLane, offset, 1)
				return err
			}
			if behind, past := read(extent.Start.End-1), read(extent.End.End); !datadir.IsAbsent(behind) || past != nil {
				t.Errorf("without %s, a read behind it gives %v, and one past it %v", names[1], behind, past)
			}
			put := dir.PutChapter
			if topic != 0 {
				put = dir.PutExtract
			}
			if err := errors.Join(put(gap, body), dir.Tend(), read(extent.Start.End-1), read(0)); datadir.IsAbsent(err) != forged || !forged && err != nil {
				t.Errorf("with %s back, and a forgery before it (%t), reads give %v", names[1], forged, err)
			}
		}
	}
}

// Those releases signed no checkpoint and kept no anchor, so their originals look like copies.
func TestACopyThatPosesAsAFolderOfTheThirdRulesIsCheckedToo(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.ThirdRules))
	s.RunFor(3 * time.Minute)
	s.Nodes[0].Kill()
	folder := s.disk(0).Mount()
	names, _ := folder.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "checkpoint-") })
	for _, older := range names[:len(names)-1] {
		if err := folder.Remove(older); err != nil {
			t.Fatal(err)
		}
	}
	if err := rewriteCheckpoint(folder); err != nil {
		t.Fatal(err)
	}
	if dir, err := s.openCopy(folder); err == nil && dir.Latest().Height > 0 {
		t.Error("its changed checkpoint is believed")
	}
}
