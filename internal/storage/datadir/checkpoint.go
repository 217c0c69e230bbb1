package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// A checkpoint is a checked file that holds a wire.StoredCheckpoint. The fourth release appended its proof, as a second section with a wire.OrderDecisions.
const checkpointPrefix = "checkpoint-"

// newestKept checkpoints stay beside the stable one, so that damage to one costs little,
// and peers that write theirs at different moments still offer one in common.
const newestKept = 3

// Snapshot is the content of a checkpoint.
type Snapshot struct {
	control.Checkpoint
	State   []byte
	summary *chapter.Summary
}

// mark is a written checkpoint, and the last chapter up to it. That ends there, unless the next is unfinished.
type mark struct {
	control.Offer
	chapter Gap
	floors  *wire.Floors
}

func (s *Dir) latest() mark { return (*s.recent.Load())[0] }

func (s *Dir) setLatest(snapshot *Snapshot) {
	m := mark{control.Offer{Checkpoint: snapshot.Checkpoint, Size: uint64(proto.Size(snapshot.content()))}, snapshot.LastChapter(), snapshot.summary.Floors}
	older := *s.recent.Load()
	s.recent.Store(new(append([]mark{m}, older[:min(len(older), newestKept-1)]...)))
}

// Offers returns the newest checkpoints. A broker that lacks a chapter offers only stable
// ones: else all who could build that chapter might jump over it. Offers does not block.
func (s *Dir) Offers() (offers []control.Offer) {
	recent, whole := *s.recent.Load(), !s.Condition().LacksChapters
	for _, m := range recent {
		if m.Height > 0 && (whole || m.Height <= s.Stable()) {
			offers = append(offers, m.Offer)
		}
	}
	return offers
}

// ParseSnapshot reads what Bytes returned on another broker, if it has a given hash.
func ParseSnapshot(b []byte, hash proof.Hash) (*Snapshot, error) {
	var content wire.CheckpointContent
	if err := wire.Decode(b, &content); err != nil || contentHash(chapter.Hash(content.Summary), content.State) != hash {
		return nil, errors.New("not the checkpoint that was asked for")
	}
	return newSnapshot(&content)
}

func contentHash(summary proof.Hash, state []byte) proof.Hash {
	return proof.Sum(proof.KindCheckpoint, summary[:], state)
}

func newSnapshot(content *wire.CheckpointContent) (*Snapshot, error) {
	summary, err := chapter.ParseSummary(content.GetSummary())
	if err != nil {
		return nil, err
	}
	return snapshotOf(summary, content.State), nil
}

func snapshotOf(summary *chapter.Summary, state []byte) *Snapshot {
	return &Snapshot{control.Checkpoint{Height: summary.Height, Hash: contentHash(summary.Hash, state)}, state, summary}
}

func (s *Snapshot) content() *wire.CheckpointContent {
	return &wire.CheckpointContent{State: s.State, Summary: s.summary.Bytes}
}

// LastChapter names the last chapter that ends at or below the checkpoint.
func (s *Snapshot) LastChapter() Gap {
	height, hash := s.summary.LastFinished()
	return Gap{Height: height, Absent: true, Hash: hash, Ahead: true}
}

// Bytes encodes the snapshot for another broker.
func (s *Snapshot) Bytes() []byte { return wire.Encode(s.content()) }

// Latest returns the newest checkpoint that is written. It does not block.
func (s *Dir) Latest() control.Checkpoint { return s.latest().Checkpoint }

// LatestCheckpoint returns the newest checkpoint and its state, which is nil if there is none.
func (s *Dir) LatestCheckpoint() (control.Checkpoint, []byte, error) {
	if s.Latest().Height == 0 {
		return control.Checkpoint{}, nil, nil
	}
	snapshot, err := s.ReadCheckpoint(s.Latest().Height)
	if err != nil {
		return control.Checkpoint{}, nil, err
	}
	return snapshot.Checkpoint, snapshot.State, nil
}

// Checkpoints returns the heights that ReadCheckpoint may have, rising.
func (s *Dir) Checkpoints() []uint64 {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	return slices.Clone(s.checkpoints)
}

// ReadCheckpoint returns the checkpoint at a height, or ErrDamaged if it is damaged or gone.
func (s *Dir) ReadCheckpoint(height uint64) (*Snapshot, error) {
	_, snapshot, err := readCheckpoint(s.reserve, height)
	return snapshot, err
}

// Proof returns the blocks that an earlier release appended to a checkpoint, or nil if there are none or they are damaged.
func (s *Dir) Proof(height uint64) ([]byte, error) {
	blocks, err := disk.ReadAppended(s.reserve, checkpointName(height))
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return blocks, err
}

// TopChapter returns the height of the highest chapter that has a file. It does not block.
func (s *Dir) TopChapter() uint64 { return s.catalog.all().top() }

func checkpointName(height uint64) string { return fmt.Sprintf("%s%016d", checkpointPrefix, height) }

func readCheckpoint(folder disk.FS, height uint64) (*wire.StoredCheckpoint, *Snapshot, error) {
	section, _, err := disk.ReadChecked(folder, checkpointName(height))
	if err != nil {
		return nil, nil, err
	}
	stored := &wire.StoredCheckpoint{}
	if wire.Decode(section, stored) == nil {
		if snapshot, err := newSnapshot(stored.Content); err == nil && snapshot.Height == height {
			return stored, snapshot, nil
		}
	}
	return nil, nil, disk.AsDamage(checkpointName(height), ErrDamaged)
}

// findCheckpoints makes the newest sound checkpoint the latest, and returns it, or nils.
func (s *Dir) findCheckpoints(names []string) (*wire.StoredCheckpoint, *chapter.Summary, error) {
	s.recent.Store(&[]mark{{}})
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, checkpointPrefix)
		if height, err := strconv.ParseUint(digits, 10, 64); ok && err == nil && name == checkpointName(height) {
			s.checkpoints = append(s.checkpoints, height)
		}
	}
	for _, height := range slices.Backward(s.checkpoints) {
		stored, snapshot, err := readCheckpoint(s.reserve, height)
		if err == nil {
			s.setLatest(snapshot)
			return stored, snapshot.summary, nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, nil, err
		}
	}
	return nil, nil, nil
}

// WriteCheckpoint makes durable the oldest cut chapter, and the state as of its end.
// After ErrFull call it again later; after any other error the broker must stop.
func (s *Dir) WriteCheckpoint(c *Chapter, state []byte) (control.Checkpoint, error) {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	previous := s.latest().chapter
	if c.After != previous.Height {
		return control.Checkpoint{}, fmt.Errorf("the chapter after height %d does not follow the one that ends at %d", c.After, previous.Height)
	}
	summary, body, err := c.Finish(previous.Hash)
	if err != nil {
		return control.Checkpoint{}, err
	}
	snapshot := snapshotOf(summary, state)
	if err := s.dropStrays(summary); err != nil {
		return control.Checkpoint{}, err
	}
	refs, err := s.file(summary, body, c.Table)
	if err != nil {
		return control.Checkpoint{}, asFull(err)
	}
	if err := s.commit(snapshot, s.Bundles.log.Manifest(refs)); err != nil {
		return control.Checkpoint{}, err
	}
	s.History.written(c)
	s.Bundles.Discard(refs...)
	return snapshot.Checkpoint, nil
}

// file puts a chapter in the catalog, and returns its bundles that are loose here. A full broker
// that stored none of them, here or in its stores, leaves it as a gap, since those who stored them
// have it. Its reserve then lasts for checkpoints, without which it could never free anything.
func (s *Dir) file(summary *chapter.Summary, body [][]byte, table chapter.Table) ([]batch.Ref, error) {
	if summary.Unfinished {
		return nil, nil
	}
	refs, err := s.Bundles.place(chapterOf(summary), table)
	if err != nil {
		return nil, err
	}
	if table.Len() > 0 && len(refs) == 0 && !s.elsewhere.mayHaveAbove(summary.After) && !s.reserve.spares(summary.BodySize) {
		return nil, nil
	}
	if s.elsewhere.any() {
		s.elsewhere.locked(func() { s.elsewhere.awaiting = s.elsewhere.awaiting.with(keyOf(summary)) })
	}
	return refs, s.catalog.putChapter(summary, body...)
}

func (s *Dir) commit(snapshot *Snapshot, manifest *wire.BundleManifest) error {
	stored := &wire.StoredCheckpoint{
		Content: snapshot.content(), Manifest: manifest, Floor: s.History.Floor(), Stable: s.Stable(), Copied: s.copied.Load(), Proven: s.Proven(),
		// Damage is noted only in memory, so after a restart the scrub must come to it again.
		Scrubbed: min(s.Bundles.scrub.done.Load(), s.WholeThrough()), Stores: s.elsewhere.any(),
	}
	if s.sign != nil {
		stored.Signature = s.sign(snapshot.Checkpoint)
	}
	if err := disk.WriteChecked(s.reserve, checkpointName(snapshot.Height), wire.Marshal(stored)); err != nil {
		return asFull(err)
	}
	if i, found := slices.BinarySearch(s.checkpoints, snapshot.Height); !found {
		s.checkpoints = slices.Insert(s.checkpoints, i, snapshot.Height)
	}
	s.setLatest(snapshot)
	return nil
}

// Install jumps ahead to a proven checkpoint of other brokers, and leaves a gap behind
// it. Nothing may be added to History meanwhile. Chapters that were cut and not yet
// written are dropped, and their bundles stay loose. Errors are as for WriteCheckpoint.
func (s *Dir) Install(snapshot *Snapshot) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if latest := s.Latest(); snapshot.Height <= latest.Height {
		return fmt.Errorf("the checkpoint at height %d is not ahead of this broker's, at %d", snapshot.Height, latest.Height)
	}
	if err := s.dropStrays(snapshot.summary); err != nil {
		return err
	}
	if err := s.commit(snapshot, s.Bundles.log.Manifest(nil)); err != nil {
		return err
	}
	s.NoteProven(snapshot.Height)
	s.History.restart(snapshot.summary)
	return nil
}

// Trim removes chapters at or below floor and expired extracts, but none above the stable
// checkpoint, and removes old checkpoints. It does a little at a time, and nothing while a checkpoint
// is being written, so that its caller can go on to Tend: call it again and again.
func (s *Dir) Trim(floor, stable uint64) error {
	s.NoteStable(stable)
	if !s.checkpointing.TryLock() {
		return nil
	}
	defer s.checkpointing.Unlock()
	latest := s.Latest().Height
	floor = min(floor, stable, latest)
	old, err := s.catalog.trim(floor)
	s.elsewhere.locked(func() {
		s.elsewhere.whole, s.elsewhere.awaiting = s.elsewhere.whole.beyond(old.top()), s.elsewhere.awaiting.beyond(old.top())
	})
	err = errors.Join(err, s.Bundles.Trim(floor), s.History.extracts.trim(min(stable, latest)))

	upToLatest, _ := slices.BinarySearch(s.checkpoints, latest+1)
	oldestKept := uint64(0)
	if upToLatest >= newestKept {
		oldestKept = s.checkpoints[upToLatest-newestKept]
	}
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(height uint64) bool {
		old := height < oldestKept && height != stable && height != s.Proven()
		if old {
			err = errors.Join(err, disk.DiscardSlowly(s.reserve, checkpointName(height)))
		}
		return old
	})
	return err
}

// Trimmed returns the floor that Trim last used, which is the one for the stores. It does not block.
func (s *Dir) Trimmed() uint64 { return s.Bundles.floor.Load() }

func asFull(err error) error {
	if disk.IsFull(err) {
		return ErrFull
	}
	return err
}
