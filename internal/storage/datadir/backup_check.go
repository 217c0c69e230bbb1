package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// IsBackup reports whether a folder's label says that it is one.
func IsBackup(folder disk.FS) bool {
	label, _ := labelOf(folder)
	return label.IsBackup()
}

// MendBackupLabel gives one to a folder whose label cannot be read, if it has a backup's manifest and no votes.
func MendBackupLabel(folder disk.FS, cluster proof.Hash) error {
	if _, readable := labelOf(folder); readable {
		return nil
	}
	names, err := folder.List()
	if !slices.Contains(names, manifestName) || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "votes-") }) {
		return err
	} else if m, _ := readManifest(folder, names); m == nil {
		return nil
	}
	return cmp.Or(disk.Discard(folder, labelName+disk.TempSuffix), disk.WriteFile(folder, labelName, Label{Format: BackupFormat, Cluster: cluster}.file()))
}

// Changed is the error for a part of a backup whose checksums hold, and that is not the cluster's.
func Changed(part string) error {
	return fmt.Errorf("%w: %s is not what the cluster's brokers signed for, so it has been changed: use another backup", ErrBackup, part)
}

// ErrUnproved is for a copy in which nothing is known to be changed, but of which not all leads to a signature.
var ErrUnproved = errors.New("use another backup or, if you trust this one, run tallylog broker mark-restored")

const unprovedName = "unproved"

// SignCheckpoints has each later one stored with a signature. Call it before any is written.
func (s *Dir) SignCheckpoints(sign func(control.Checkpoint) []byte) { s.sign = sign }

// Signature returns that of the checkpoint with which the folder was opened, or nil.
func (s *Dir) Signature() []byte { return s.signature }

// IsUnproved reports whether DoubtUnproved made any gap or withheld any file in the last run, and so must be called again.
func (s *Dir) IsUnproved() bool { return s.unproved }

// findings is what does not lead by hashes to a folder's checkpoint, though its checksums hold.
type findings struct {
	// Files are cut off if the next of their kind is missing or damaged.
	changed, cutOff []key
	bundles         []payloads.Name
}

func (f *findings) firstChanged() string {
	if len(f.changed) > 0 {
		return f.changed[0].name(kindChapter)
	} else if len(f.bundles) > 0 {
		return fmt.Sprintf("bundle %d of stream %d", f.bundles[0].Number, f.bundles[0].Stream)
	}
	return ""
}

// CheckHistory fails unless all that can be read of a backup leads by hashes to its checkpoint. A checksum shows only
// rot, which becomes a gap. It takes what the members have voted lost.
func (v *View) CheckHistory(voted lost.Set) error {
	found, err := v.prove(voted)
	if part := found.firstChanged(); part != "" {
		return Changed(part)
	}
	return cmp.Or(err, found.unproved())
}

func (f *findings) unproved() error {
	if len(f.cutOff) == 0 {
		return nil
	}
	return fmt.Errorf("%w: nothing proves %s, since the next file of its kind is missing, damaged or another: %w", ErrBackup, f.cutOff[0].name(kindChapter), ErrUnproved)
}

// DoubtUnproved makes gaps of what has been changed and of the files behind it, and names one if there is any. Files that
// are only cut off are withheld, if the folder may have had gaps. Otherwise it gives ErrUnproved for those.
func (s *Dir) DoubtUnproved(voted lost.Set, mayHaveGaps bool) (first string, _ error) {
	found, err := s.prove(voted)
	if first, err = found.firstChanged(), cmp.Or(err, s.CheckPieces()); err != nil {
		return "", err
	} else if first == "" && (!mayHaveGaps || len(found.cutOff) == 0) {
		return "", cmp.Or(disk.Discard(s.reserve, unprovedName), found.unproved())
	} else if len(found.changed) > 0 {
		found.changed, found.cutOff = append(found.changed, found.cutOff...), nil
	}
	for ; mayHaveGaps && len(found.cutOff) > 0; found.cutOff = found.cutOff[1:] {
		s.History.withheld.Store(max(s.History.withheld.Load(), found.cutOff[0].height))
	}
	for _, k := range found.changed {
		_ = s.catalogOf(k.topic).noteChapter(k, ErrDamaged)
	}
	for _, name := range found.bundles {
		if at := (&finder{Store: s.Bundles.Store}).find(&name); at.chapter.height > 0 {
			s.Bundles.places.noteLost(at.chapter, at.index, at.Place)
		} else {
			s.Bundles.Discard(name.Ref)
		}
	}
	if !s.unproved {
		err = disk.WriteFile(s.reserve, unprovedName)
	}
	return first, cmp.Or(err, found.unproved())
}

func (s *Dir) catalogOf(topic wire.TopicID) *catalog {
	if topic == 0 {
		return s.catalog
	}
	return s.History.extracts.catalog(topic)
}

func (s *Dir) prove(voted lost.Set) (found findings, _ error) {
	s.History.Follow(voted)
	sealed := map[extract.Link]bool{}
	for _, steps := range voted.Steps {
		sealed[extract.Link{Height: steps.After, Hash: steps.Previous}] = true
	}
	believe := func(summary *chapter.Summary) {
		for _, seal := range summary.Seals {
			for _, link := range []extract.Link{extract.Last(seal), extract.Before(seal)} {
				if _, here := s.History.extracts.kept(wire.TopicID(seal.Topic)).at(link.Height); here {
					sealed[link] = true
				}
			}
		}
	}
	// judge reports whether a file is proved.
	judge := func(f *filed, changed, linked bool) bool {
		switch k := keyOf(f.Summary); {
		case changed:
			found.changed = append(found.changed, k)
		case !linked:
			found.cutOff = append(found.cutOff, k)
		default:
			believe(f.Summary)
		}
		return linked && !changed
	}
	if height := s.Latest().Height; height > 0 {
		snapshot, err := s.ReadCheckpoint(height)
		if err != nil {
			return found, err
		}
		believe(snapshot.summary)
	}
	next, proved := s.latest().chapter, true
	err := eachSound(s.catalog, s.History.Floor(), func(k key, f *filed) error {
		if k.height > s.Latest().Height { // no read comes to it, unless a later checkpoint proves its summary
			return nil
		}
		next = s.History.pastLost(next)
		proved = judge(f, k.height >= next.Height && f.Hash != next.Hash, proved && k.height == next.Height)
		next.Height, next.Hash = f.After, f.Previous
		index, err := s.catalog.open(k)
		for i := 0; err == nil && i < index.table.Len(); i++ {
			err = s.checkBundle(index.name(i), &found)
		}
		return err
	})
	for _, topic := range s.History.extracts.topics() {
		if floor, ok := s.History.extracts.floor(topic); ok && err == nil {
			err = eachSound(s.catalogOf(topic), floor, func(_ key, f *filed) error {
				changed, err := s.isChanged(f, voted)
				judge(f, changed, sealed[extract.Last(f.Seals[0])])
				return err
			})
		}
	}
	for _, ref := range s.Bundles.Loose() {
		if err == nil {
			err = s.checkBundle(payloads.Name{Ref: ref}, &found)
		}
	}
	return found, err
}

// CheckPieces makes a gap of each chapter whose body does not fit its summary. Readers check rows only against their events.
func (s *Dir) CheckPieces() error {
	return eachSound(s.catalog, s.History.Floor(), func(_ key, f *filed) (err error) {
		for i := 0; i < f.Pieces() && err == nil; i++ {
			_, err = f.readPiece(i)
		}
		return err
	})
}

// eachSound visits a catalog's files above a floor, newest first, and passes over damage.
func eachSound(c *catalog, floor uint64, visit func(key, *filed) error) error {
	for k := range c.present().beyond(floor).backward() {
		f, err := c.summary(k)
		if err == nil {
			err = visit(k, f)
		}
		if err != nil && !IsAbsent(err) {
			return err
		}
	}
	return nil
}

func (s *Dir) checkBundle(name payloads.Name, found *findings) error {
	stored, err := s.Bundles.ReadBundle(name)
	if IsAbsent(err) {
		return nil
	} else if _, fault := parseStored(stored, name.Ref); err == nil && fault != nil {
		found.bundles = append(found.bundles, name)
	}
	return err
}

// isChanged builds an extract again.
func (s *Dir) isChanged(f *filed, voted lost.Set) (bool, error) {
	body, err := f.readChecked(chapter.Span{Length: f.BodySize})
	if err != nil {
		return false, err
	}
	built, _, fault := chapter.CheckExtract(f.Summary, body, f.CutIn(s.latest().floors), voted)
	same := fault == nil && built.Hash == f.Hash
	return !same, nil
}
