package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
	"github.com/tallyway/tallylog/internal/storage/votelog"
)

// Inspection is what a data folder holds, and what is wrong with it.
type Inspection struct {
	Label      *Label // nil if neither copy can be read
	Votes      votelog.Condition
	Backup     *Manifest          // nil unless the folder is a finished backup
	Checkpoint control.Checkpoint // the newest sound one
	Floor      uint64
	// Chapters, Events and Bundles count the history between Floor and Checkpoint.
	Chapters, Events, Bundles int64
	Loose                     int
	// Elsewhere counts those of the Bundles that a voter leaves to its stores.
	Elsewhere int64
	// Extracts counts what topics keep at or below Floor, and ExtractedEvents their offsets.
	Extracts, ExtractedEvents int64
	// Bytes is the pages that all of that history takes, in its own files and in segments.
	Bytes int64
	// Problems is empty for a folder that is sound and whole.
	Problems []string
}

func (in *Inspection) problem(format string, args ...any) {
	in.Problems = append(in.Problems, fmt.Sprintf(format, args...))
}

// Inspect checks every byte that a stopped broker would rely on, and changes nothing.
// It calls progress as it goes through the chapters; an error from that ends it.
func Inspect(folder disk.FS, progress func(done, total int) error) (*Inspection, error) {
	in := &Inspection{}
	if err := in.readLabel(folder); err != nil {
		return nil, err
	}
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	if in.Label != nil && in.Label.IsStore() || in.Label == nil && slices.Contains(names, restartName) {
		return in, in.checkStore(folder, names, progress)
	}
	if in.Label != nil && in.Label.IsBackup() {
		if in.Backup, names, err = finishedBackup(folder, names); errors.Is(err, ErrBackup) {
			in.problem("%v", err)
			return in, nil
		}
	} else if in.Votes, err = votelog.Check(folder, names); in.Votes.Lost {
		in.problem("the vote log has lost synced records, so the broker will vote only after a rejoin")
	}
	if err != nil {
		return nil, err
	}
	s, err := load(folder, names)
	if err != nil {
		return nil, err
	}
	if err := s.followStored(in.Backup); err != nil && !IsAbsent(err) {
		return nil, err
	}
	// Chapters may have gone since the checkpoint that names the floor.
	oldest, _, err := s.oldestChapter(s.History.Floor())
	if oldest != nil {
		_, err = s.passAbsent(oldest)
	}
	if err != nil && !IsAbsent(err) {
		return nil, err
	}
	in.Checkpoint, in.Floor = s.Latest(), s.History.Floor()
	if in.Backup != nil {
		err = in.checkManifest(s)
	} else {
		err = errors.Join(in.checkReach(s, folder, names), in.checkLoose(s.Bundles.Store))
	}
	if err := errors.Join(err, in.checkCheckpoints(s), in.checkChapters(s, progress), in.checkExtracts(s)); err != nil {
		return nil, err
	}
	lacking := s.lacking(true)
	oneByOne := func(chapters keys) (int, bool) {
		if k, _ := chapters.last(); s.elsewhere.any() { // whose folders may have what this one never had
			return 1, s.Bundles.places.hasLost(k)
		}
		return lacking(chapters.newest(1))
	}
	s.visitUnvoted(s.latest().chapter.Height, oneByOne, func(top, bottom uint64, absent bool, _ *key) bool {
		if absent {
			in.problem("the index of blocks %d to %d is missing or damaged", bottom+1, top)
		} else if !s.needsNoMore(top) {
			in.problem("bundles of blocks %d to %d are missing or damaged", bottom+1, top)
		}
		return true
	})
	return in, nil
}

func (in *Inspection) readLabel(folder disk.FS) error {
	data, err := disk.ReadFile(folder, labelName)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: it has no file named %s, so it is not a broker's", ErrForeign, labelName)
	} else if err != nil && !errors.Is(disk.AsDamage(labelName, err), ErrDamaged) {
		return err
	}
	label, readable := parseLabel(data)
	if readable {
		if err := label.checkFormat(); err != nil {
			return err
		}
		in.Label = &label
	}
	if !bytes.Equal(data, label.file()) {
		in.problem("%s is damaged", labelName)
	}
	return nil
}

func (in *Inspection) checkCheckpoints(s *Dir) error {
	for _, height := range s.checkpoints {
		if _, err := s.ReadCheckpoint(height); IsAbsent(err) {
			in.problem("%s is damaged", checkpointName(height))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkManifest passes over the bundles that it does not name, which an unfinished run may have torn.
func (in *Inspection) checkManifest(s *Dir) error {
	if in.Checkpoint.Height != in.Backup.Checkpoint {
		in.problem("%s is missing or damaged", checkpointName(in.Backup.Checkpoint))
	}
	lacking, err := s.Unreadable(in.Backup.Bundles)
	if in.Loose = len(in.Backup.Bundles) - len(lacking); len(lacking) > 0 {
		in.problem("%d bundles of the blocks since the checkpoint are missing or damaged", len(lacking))
	}
	return err
}

// checkReach tells of history that no recovery or export could use.
func (in *Inspection) checkReach(s *Dir, folder disk.FS, names []string) error {
	const cause = "which can happen to a copy of a running broker's folder"
	votes, err := votelog.OpenView(folder, names)
	if err != nil {
		return err
	}
	from, top := in.Checkpoint.Height, s.TopChapter()
	reach := from
	for r, err := range votes.Scan(from + 1) {
		if err != nil {
			return err
		} else if r.Height == reach+1 {
			reach++
		}
	}
	switch {
	case !in.Votes.Lost && in.Votes.Height <= reach: // a chapter above it was fetched for a jump
	case from == 0 && reach < top:
		in.problem("there are chapters up to block %d, but no checkpoint, and no votes that lead to them from block 1, %s: "+
			"a recovery or export can use none of them", top, cause)
	case reach < top:
		in.problem("there are chapters up to block %d, but the later checkpoints and the votes that lead to them are gone, %s: "+
			"a recovery or export from this folder alone goes back to about block %d", top, cause, reach)
	}
	return nil
}

// checkStore checks a store's folder. Only its voter knows which bundles it should have.
func (in *Inspection) checkStore(folder disk.FS, names []string, progress func(done, total int) error) error {
	s, err := loadStore(folder, names)
	if err != nil {
		return err
	}
	if _, err := readRestart(folder); err != nil && slices.Contains(names, restartName) {
		in.problem("%s is damaged", restartName)
	}
	kept := s.places.present()
	for i := range kept.len() {
		if err := progress(i, kept.len()); err != nil {
			return err
		}
		if err := in.checkPlaces(s, kept.get(i)); err != nil {
			return err
		}
	}
	return in.checkLoose(s)
}

func (in *Inspection) checkPlaces(s *Store, k key) error {
	file, err := s.places.open(k)
	if file == nil {
		in.problem("%s is damaged", k.name(kindPlaces))
		return err
	}
	sound := true
	for i := nextPlace(file.places, 0); i < len(file.places); i = nextPlace(file.places, i+1) {
		if _, err := file.read(s.log, i); IsAbsent(err) {
			sound = false
		} else if err != nil {
			return err
		} else {
			in.Bundles++
		}
	}
	if !sound {
		in.problem("bundles of blocks %d to %d are missing or damaged", k.after+1, k.height)
	}
	in.Chapters, in.Bytes = in.Chapters+1, in.Bytes+s.places.bytes(file.places)
	return nil
}

func (in *Inspection) checkLoose(s *Store) error {
	unreadable := s.log.Holes()
	for _, ref := range s.Loose() {
		if _, err := s.ReadBundle(payloads.Name{Ref: ref}); IsAbsent(err) {
			unreadable++
		} else if err != nil {
			return err
		} else {
			in.Loose++
		}
	}
	if unreadable > 0 {
		in.problem("bundles since the last checkpoint are damaged, or torn by a power loss, in %d places", unreadable)
	}
	return nil
}

// checkChapters goes from the newest down, since each is proved by the one after it.
func (in *Inspection) checkChapters(s *Dir, progress func(done, total int) error) error {
	kept := s.catalog.present().between(in.Floor, in.Checkpoint.Height)
	last := s.latest().chapter
	newer := &chapter.Summary{Bounds: chapter.Bounds{After: last.Height}, Previous: last.Hash}
	for k := range kept.backward() {
		if err := progress(kept.beyond(k.height).len(), kept.len()); err != nil {
			return err
		}
		summary, err := in.scrub(s, k)
		if IsAbsent(err) {
			continue
		} else if err != nil {
			return err
		}
		if newer.After == k.height && newer.Previous != summary.Hash {
			in.problem("%s is not the chapter that later history names", k.name(kindChapter))
		}
		in.Chapters, in.Events, in.Bundles = in.Chapters+1, in.Events+summary.Events(), in.Bundles+int64(summary.Bundles())
		newer = summary
	}
	return nil
}

func (in *Inspection) checkExtracts(s *Dir) error {
	x := s.History.extracts
	for _, topic := range x.topics() {
		for k := range x.kept(topic).all() {
			if summary, err := in.scrub(s, k); err != nil && !IsAbsent(err) {
				return err
			} else if err == nil && k.height <= in.Floor {
				in.Extracts, in.ExtractedEvents = in.Extracts+1, in.ExtractedEvents+summary.Events()
			}
		}
	}
	if err := x.dropHollow(0, math.MaxInt); err != nil {
		return err
	}
	x.visitGaps(func(topic wire.TopicID, top, bottom uint64) {
		in.problem("what topic %d keeps of blocks %d to %d is missing or damaged", topic, bottom+1, top)
	})
	return nil
}

// scrub checks a chapter or extract, and counts its bytes.
func (in *Inspection) scrub(s *Dir, k key) (*chapter.Summary, error) {
	if err := s.scrubOpen(k); err != nil {
		return nil, err
	}
	v := s.scrub.current
	in.Bytes += disk.RoundUp(v.filed.bodyAt + v.filed.BodySize)
	if !v.isExtract() {
		if err := in.countPlaces(s, v); err != nil {
			return nil, err
		}
	}
	for s.scrub.current != nil {
		if _, err := s.scrubStep(); err != nil && !IsAbsent(err) {
			return nil, err
		}
	}
	return v.filed.Summary, nil
}

func (in *Inspection) countPlaces(s *Dir, v *payloadIndex) error {
	stored, err := s.Bundles.places.of(v.chapter())
	places := make([]bundlelog.Place, v.table.Len())
	copy(places, stored)
	for i := range places {
		if places[i].Exists() {
			places[i].Size = v.table.At(i).Size
		} else if s.elsewhere.any() {
			in.Elsewhere++
		}
	}
	if stored != nil {
		in.Bytes += s.Bundles.places.bytes(places)
	}
	return err
}
