package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lost"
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

// Changed is the error for a part of a backup whose checksums hold, and that is not the cluster's.
func Changed(part string) error {
	return fmt.Errorf("%w: %s is not what the cluster's brokers signed for, so it has been changed: use another backup", ErrBackup, part)
}

// ErrUnproved is for a backup in which nothing is known to be changed, but in which damage has broken a chain of hashes.
var ErrUnproved = errors.New("the next file of its kind is missing, damaged or another: take that from another backup or, " +
	"if you trust this one, run tallylog broker mark-restored")

// CheckHistory fails unless all that can be read of a backup leads by hashes to its checkpoint. A checksum shows only
// rot, which becomes a gap. It takes what the members have voted lost.
func (v *View) CheckHistory(voted lost.Set) error {
	var unproved error
	doubt := func(k key) {
		unproved = cmp.Or(unproved, fmt.Errorf("%w: nothing proves %s, since %w", ErrBackup, k.name(kindChapter), ErrUnproved))
	}
	sealed := map[extract.Link]bool{}
	for _, steps := range voted.Steps {
		sealed[extract.Link{Height: steps.After, Hash: steps.Previous}] = true
	}
	believe := func(s *chapter.Summary) {
		for _, seal := range s.Seals {
			for _, link := range []extract.Link{extract.Last(seal), extract.Before(seal)} {
				if _, here := v.History.extracts.kept(wire.TopicID(seal.Topic)).at(link.Height); here {
					sealed[link] = true
				}
			}
		}
	}
	if height := v.Latest().Height; height > 0 {
		snapshot, err := v.ReadCheckpoint(height)
		if err != nil {
			return err
		}
		believe(snapshot.summary)
	}
	next := v.latest().chapter
	err := eachSound(v.catalog, v.History.Floor(), func(k key, f *filed) error {
		if k.height < next.Height {
			doubt(k)
		} else if f.Hash != next.Hash {
			return Changed(k.name(kindChapter))
		}
		next.Height, next.Hash = f.After, f.Previous
		believe(f.Summary)
		index, err := v.catalog.open(k)
		for i := 0; err == nil && i < index.table.Len(); i++ {
			err = v.checkBundle(index.name(i))
		}
		return err
	})
	for _, topic := range v.History.extracts.topics() {
		if floor, ok := v.History.extracts.floor(topic); ok && err == nil {
			err = eachSound(v.History.extracts.catalog(topic), floor, func(k key, f *filed) error {
				if !sealed[extract.Last(f.Seals[0])] {
					doubt(k)
				}
				believe(f.Summary)
				return v.checkExtract(f, voted)
			})
		}
	}
	for _, ref := range v.Bundles.Loose() {
		if err == nil {
			err = v.checkBundle(payloads.Name{Ref: ref})
		}
	}
	return cmp.Or(err, unproved)
}

// eachSound visits a catalog's files above a floor, newest first, and passes over damage.
func eachSound(c *catalog, floor uint64, visit func(key, *filed) error) error {
	present := c.present()
	for _, k := range slices.Backward(present[present.above(floor):]) {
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

func (v *View) checkBundle(name payloads.Name) error {
	stored, err := v.Bundles.ReadBundle(name)
	if IsAbsent(err) {
		return nil
	} else if _, fault := parseStored(stored, name.Ref); err == nil && fault != nil {
		return Changed(fmt.Sprintf("bundle %d of stream %d", name.Number, name.Stream))
	}
	return err
}

func (v *View) checkExtract(f *filed, voted lost.Set) error {
	body, err := f.readChecked(chapter.Span{Length: f.BodySize})
	if err != nil {
		return err
	}
	if built, _, err := chapter.CheckExtract(f.Summary, body, f.CutIn(v.latest().floors), voted); err != nil || built.Hash != f.Hash {
		return Changed(keyOf(f.Summary).name(kindChapter))
	}
	return nil
}
