package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/payloads"
	"github.com/tallyway/tallylog/internal/storage/votelog"
)

// Backup is a folder that is being backed up to. It has no Votes, and must not be tended or trimmed. Until
// Finish it only gains, so its last manifest stays true. Latest is the checkpoint that it is being filled up to.
type Backup struct {
	*Dir
	// Manifest is nil until Begin.
	Manifest *Manifest
}

// OpenBackup starts one in an empty folder. Any other that is not a backup of the cluster is left as it is, with ErrForeign.
func OpenBackup(folder disk.FS, cluster proof.Hash) (*Backup, error) {
	label := Label{Format: BackupFormat, Cluster: cluster}
	readable, exact, err := checkLabel(folder, label)
	if err != nil {
		return nil, err
	}
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	other := slices.IndexFunc(names, func(name string) bool { return name != "lost+found" && name != labelName+disk.TempSuffix })
	if !readable && slices.Contains(names, manifestName) && slices.ContainsFunc(names, isHistory) {
		return nil, fmt.Errorf("%w: its %s is missing or damaged, so take a new one in another folder", ErrBackup, labelName)
	} else if !readable && other >= 0 {
		return nil, fmt.Errorf("%w: it is no backup, and is not empty: it holds %s", ErrForeign, names[other])
	}
	b := &Backup{}
	if b.Manifest, err = readManifest(folder, names); err != nil {
		return nil, err
	}
	if names, err = sweep(folder); err == nil && !exact {
		err = disk.WriteFile(folder, labelName, label.file())
	}
	if err == nil && !slices.Contains(names, votelog.MarkName) {
		err = disk.WriteFile(folder, votelog.MarkName)
	}
	if err == nil {
		b.Dir, err = load(folder, names)
	}
	if err != nil {
		return nil, asFull(err)
	}
	b.Bundles.scrub.done.Store(0) // each run checks everything
	_, err = b.reserve.measure()
	return b, errors.Join(err, b.Bundles.log.Resync())
}

// Begin notes which history the folder is of. Call it before anything of an era is stored, if that has kept all that is here.
func (b *Backup) Begin(opening []byte, term uint64) error {
	if b.Manifest == nil {
		b.Manifest = &Manifest{}
	} else if bytes.Equal(b.Manifest.Opening, opening) {
		return nil
	}
	b.Manifest.Opening, b.Manifest.Term = opening, term
	return b.Manifest.write(b.reserve)
}

// LooksDamaged reports whether a finished backup lacks anything that Scrub is not needed to find.
func (b *Backup) LooksDamaged() (bool, error) {
	m := b.Manifest
	if m == nil || m.Height() == 0 || b.Latest().Height > m.Checkpoint { // an unfinished run has gaps of its own
		return false, nil
	}
	b.History.Follow(m.Lost)
	for _, height := range b.Incomplete() {
		if k, ok := b.catalog.present().at(height); ok && b.needsNoMore(height) {
			b.elsewhere.locked(func() { b.elsewhere.whole = b.elsewhere.whole.with(k) })
		}
	}
	lacking, err := b.Unreadable(m.Bundles)
	return len(lacking) > 0 || b.Latest().Height < m.Checkpoint || b.missingBlocks() > 0, err
}

// Unreadable returns those of some bundles that are not loose and sound.
func (s *Dir) Unreadable(refs []batch.Ref) (lacking []batch.Ref, _ error) {
	for _, ref := range refs {
		if _, err := s.Bundles.ReadBundle(payloads.Name{Ref: ref}); IsAbsent(err) || !s.Bundles.Has(ref) {
			lacking = append(lacking, ref)
		} else if err != nil {
			return nil, err
		}
	}
	return lacking, nil
}

// Save writes the latest checkpoint again, so that the next start need not read the bundles that were filed since.
func (b *Backup) Save() error {
	b.checkpointing.Lock()
	defer b.checkpointing.Unlock()
	if b.Latest().Height == 0 {
		return nil
	}
	snapshot, err := b.ReadCheckpoint(b.Latest().Height)
	if err != nil {
		return err
	}
	return b.commit(snapshot, b.Bundles.log.Manifest(nil))
}

// Finish makes the backup that of a manifest, whose checkpoint is the latest, and then removes what only earlier
// ones needed. The caller has seen that nothing is missing.
func (b *Backup) Finish(m *Manifest) error {
	if err := b.checkChain(); err != nil {
		return err
	}
	named := slices.SortedFunc(slices.Values(m.Bundles), batch.Ref.Compare)
	b.Bundles.Discard(slices.DeleteFunc(b.Bundles.Loose(), func(ref batch.Ref) bool {
		_, found := slices.BinarySearchFunc(named, ref, batch.Ref.Compare)
		return found
	})...)
	if err := b.Save(); err != nil {
		return err
	}
	if err := m.write(b.reserve); err != nil {
		return err
	}
	b.Manifest = m
	return b.prune()
}

// checkChain finds chapters of two histories side by side, which a cluster that went back without a trace would leave.
func (b *Backup) checkChain() error {
	for next := b.History.pastLost(b.latest().chapter); next.Height > b.History.Floor(); {
		summary, err := b.Summary(0, next.Height)
		if err != nil && !IsAbsent(err) {
			return err
		} else if err != nil || summary.Hash != next.Hash {
			return fmt.Errorf("%w: its blocks up to %d are not the cluster's, so keep it, and take a new one in another folder", ErrBackup, next.Height)
		}
		next = b.History.pastLost(Gap{Height: summary.After, Hash: summary.Previous})
	}
	return nil
}

// files counts those of chapters, places and extracts.
func (b *Backup) files() (count int) {
	for _, topic := range append(b.History.extracts.topics(), 0) {
		count += b.catalogOf(topic).all().len()
	}
	places := b.Bundles.places
	places.locked(func() { count += places.known.len() })
	return count
}

func (b *Backup) prune() (err error) {
	b.checkpointing.Lock()
	latest := b.Latest().Height
	for _, height := range b.checkpoints {
		if height != latest {
			err = errors.Join(err, disk.Discard(b.reserve, checkpointName(height)))
		}
	}
	b.checkpoints = slices.DeleteFunc(b.checkpoints, func(height uint64) bool { return height != latest })
	b.checkpointing.Unlock()
	// Each call of Trim removes only a few files.
	for before := -1; err == nil && b.files() != before; {
		before = b.files()
		err = b.Trim(b.History.Floor(), latest)
	}
	for shed := true; shed && err == nil; {
		shed, err = b.Bundles.log.Shed()
	}
	return errors.Join(err, b.reserve.SyncDir())
}
