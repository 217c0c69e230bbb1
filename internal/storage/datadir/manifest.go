package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/votelog"
)

// manifestName is a checked file that holds a wire.StoredBackup.
const manifestName = "backup"

// ErrBackup is for a backup that cannot be used as it is.
var ErrBackup = errors.New("unusable backup")

// Manifest says what a backup is worth. Whatever else its folder has is from a run that did not end.
type Manifest struct {
	// Opening names the era of the history that the folder holds. Term tells apart the histories of the first era.
	Opening []byte
	Term    uint64
	// Chain leads from the cluster's founding to the keys and era of the last block.
	Chain      []*wire.Link
	Checkpoint uint64
	// Decisions are the blocks after the checkpoint, with their votes. One of them proves it.
	Decisions []*wire.Agreement
	Bundles   []batch.Ref // that those order
	Time      int64       // of the last
	Lost      lost.Set    // by the members' votes up to then
}

// Height is that of the last block, or 0 if the backup is unfinished.
func (m *Manifest) Height() uint64 { return m.Checkpoint + uint64(len(m.Decisions)) }

func (m *Manifest) write(folder disk.FS) error {
	stored := &wire.StoredBackup{Opening: m.Opening, Term: new(m.Term), Chain: m.Chain, Checkpoint: m.Checkpoint, Decisions: m.Decisions, Time: m.Time, Lost: m.Lost.Encode()}
	for _, ref := range m.Bundles {
		stored.Bundles = append(stored.Bundles, chapter.AppendRef(nil, ref))
	}
	return asFull(disk.WriteChecked(folder, manifestName, wire.Encode(stored), nil))
}

// readManifest returns nil for a folder in which no run has stored anything.
func readManifest(folder disk.FS, names []string) (*Manifest, error) {
	if !slices.Contains(names, manifestName) && !slices.ContainsFunc(names, isHistory) {
		return nil, nil
	}
	section, _, err := disk.ReadChecked(folder, manifestName)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	var stored wire.StoredBackup
	if err != nil || wire.Decode(section, &stored) != nil || slices.ContainsFunc(stored.Bundles, func(ref []byte) bool { return len(ref) != chapter.RefSize }) {
		return nil, fmt.Errorf("%w: its manifest, the file named %s, is missing or damaged, so take a new one in another folder", ErrBackup, manifestName)
	}
	m := &Manifest{Opening: stored.Opening, Term: stored.GetTerm(), Chain: stored.Chain, Checkpoint: stored.Checkpoint, Decisions: stored.Decisions, Time: stored.Time}
	m.Lost, _ = lost.Parse(stored.Lost) // without it, holes only count as damage
	for _, ref := range stored.Bundles {
		m.Bundles = append(m.Bundles, chapter.RefAt(ref))
	}
	return m, nil
}

func isHistory(name string) bool {
	return strings.HasPrefix(name, checkpointPrefix) || strings.HasPrefix(name, "bundles-")
}

// finishedBackup returns a backup's manifest, and those of its folder's names that count.
func finishedBackup(folder disk.FS, names []string) (*Manifest, []string, error) {
	m, err := readManifest(folder, names)
	if err != nil {
		return nil, nil, err
	} else if m == nil || m.Height() == 0 {
		return nil, nil, fmt.Errorf("%w: it was never finished, so run tallylog backup on it again", ErrBackup)
	}
	return m, slices.DeleteFunc(slices.Clone(names), m.leavesOut), nil
}

func (m *Manifest) leavesOut(name string) bool {
	for _, kind := range []string{kindChapter, kindPlaces, kindIncomplete} {
		if k, ok := parseKey(name, kind); ok {
			return k.height > m.Checkpoint
		}
	}
	if k, ok := parseExtractKey(name); ok {
		return k.height > m.Checkpoint
	}
	return strings.HasPrefix(name, checkpointPrefix) && name != checkpointName(m.Checkpoint) || strings.HasPrefix(name, "votes-")
}

// restoreIfBackup makes a backup the marked folder of a broker, whose vote log has only the manifest's
// decisions. The label changes last, so after a crash it starts over.
func restoreIfBackup(folder disk.FS, as Label) error {
	if label, _ := labelOf(folder); !label.IsBackup() {
		return nil
	}
	names, err := sweep(folder)
	if err != nil {
		return err
	}
	m, kept, err := finishedBackup(folder, names)
	if err != nil {
		return err
	}
	for _, name := range names {
		if m.leavesOut(name) {
			if err := folder.Remove(name); err != nil {
				return err
			}
		}
	}
	if err := folder.SyncDir(); err != nil {
		return err
	}
	votes, err := votelog.Open(folder, kept) // which marks it, since it has no log
	if err == nil && len(m.Chain) > 0 {
		err = votes.SetChain(wire.Encode(&wire.Links{Links: m.Chain}))
	}
	for i := 0; i < len(m.Decisions) && err == nil; {
		var records []VoteRecord
		for size := 0; i < len(m.Decisions) && size < restoreStep; i++ {
			data := wire.Encode(m.Decisions[i])
			records, size = append(records, VoteRecord{Height: m.Checkpoint + uint64(i) + 1, Data: data, Decides: true}), size+len(data)
		}
		err = votes.Append(records)
	}
	if err == nil {
		err = disk.WriteFile(folder, labelName, as.file())
	}
	if err != nil {
		return fmt.Errorf("restoring a backup: %w", err)
	}
	return disk.Discard(folder, manifestName)
}

// restoreStep is about the bytes of decisions that go in one frame of the vote log.
const restoreStep = 128 << 10
