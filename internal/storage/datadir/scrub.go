package datadir

import (
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/storage/bundlelog"
)

// progress is how far the scrub of a folder has come.
type progress struct {
	done   atomic.Uint64 // height of the last chapter finished in this pass
	left   atomic.Uint64 // blocks from there to until
	passes atomic.Uint64
	// until is where this pass ends. History may grow faster than the scrub reads.
	until uint64
	// A store's scrub is at this bundle of this chapter.
	chapter key
	next    int
}

// nextOf returns the chapter that the pass comes to next, given the highest that a new pass would.
func (p *progress) nextOf(present keys, floor, top uint64) (key, bool) {
	p.until = cmp.Or(p.until, top)
	if k, ok := present.between(max(p.done.Load(), floor), p.until).first(); ok {
		p.left.Store(p.until - k.after)
		return k, true
	}
	return key{}, false
}

func (p *progress) finish() {
	p.until, p.chapter = 0, key{}
	p.done.Store(0)
	p.left.Store(0)
	p.passes.Add(1)
}

// scrubber is the rest of a voter's scrub. It goes through the chapters from the oldest
// to the newest, and through each one's pieces and then its bundles. Then it does the
// extracts, topic by topic.
type scrubber struct {
	extract key // the last one begun in this pass
	current *payloadIndex
	next    int // piece, or past the pieces, bundle
}

// minScrubCost is what a small read counts for.
const minScrubCost = 16 << 10

// Scrub checks about so many more bytes of history, and notes any damage as a gap. It
// reports whether it has finished a pass, and will start over. Calls
// must not overlap.
func (s *Dir) Scrub(budget int64) (passed bool, err error) {
	for budget > 0 {
		if s.scrub.current == nil {
			k, found := s.nextToScrub()
			if !found {
				s.scrub.extract = key{}
				s.Bundles.scrub.finish()
				return true, nil
			}
			budget -= minScrubCost
			err = s.scrubOpen(k)
		} else {
			var cost int64
			cost, err = s.scrubStep()
			budget -= max(cost, minScrubCost)
		}
		if err != nil && !IsAbsent(err) {
			return false, err
		}
	}
	return false, nil
}

func (s *Dir) nextToScrub() (key, bool) {
	pass, last := &s.Bundles.scrub, s.scrub.extract
	if k, found := pass.nextOf(s.catalog.present(), s.History.Floor(), s.Latest().Height); found && last.topic == 0 {
		return k, true
	}
	for _, topic := range s.History.extracts.topics() {
		kept := s.History.extracts.kept(topic)
		if topic == last.topic {
			kept = kept.beyond(last.height)
		}
		if k, ok := kept.upTo(pass.until).first(); ok && topic >= last.topic {
			s.scrub.extract = k
			return k, true
		}
	}
	return key{}, false
}

// scrubOpen reads a chapter's summary and places afresh, or an extract's summary.
func (s *Dir) scrubOpen(k key) (err error) {
	from := s.catalogOf(k.topic)
	from.summaries.Remove(k)
	from.payloadIndexes.Remove(k)
	s.Bundles.places.cache.Remove(k)
	s.scrub.current, err = from.open(k)
	s.scrub.next = 0
	from.summaries.Remove(k) // or the scrub alone would fill the cache
	return err
}

func (s *Dir) scrubStep() (cost int64, err error) {
	v, step := s.scrub.current, s.scrub.next
	s.scrub.next++
	switch index := step - v.filed.Pieces(); {
	case v.filed.Height <= s.History.FloorOf(v.filed.Topic):
	case index < 0:
		if _, err = v.filed.readChecked(v.filed.Piece(step)); !errors.Is(err, ErrDamaged) {
			return v.filed.Piece(step).Length, err
		}
	case index < v.table.Len() && !v.isExtract():
		places, err := s.Bundles.places.of(v.chapter())
		if err != nil {
			return 0, err
		}
		if index = nextPlace(places, index); index < min(len(places), v.table.Len()) {
			s.scrub.next = v.filed.Pieces() + index + 1
			_, err = s.Bundles.ReadBundle(v.name(index))
			return int64(v.table.At(index).Size), err
		}
	}
	if !v.isExtract() {
		s.Bundles.scrub.done.Store(v.filed.Height)
	}
	s.scrub.current = nil
	return 0, nil
}

// nextPlace returns the first index from one on whose bundle is here, or one past the end.
func nextPlace(places []bundlelog.Place, index int) int {
	for index < len(places) && !places[index].Exists() {
		index++
	}
	return index
}

// Scrub is like that of a Dir. It goes through the chapters' bundles from the oldest to the newest.
func (s *Store) Scrub(budget int64) (passed bool, err error) {
	for pass := &s.scrub; budget > 0; {
		present := s.places.present()
		k, found := pass.nextOf(present, s.floor.Load(), present.top())
		if !found {
			pass.finish()
			return true, nil
		}
		if k != pass.chapter {
			pass.chapter, pass.next = k, 0
			s.places.cache.Remove(k)
		}
		file, err := s.places.open(k)
		if err != nil {
			return false, err
		}
		if file != nil {
			pass.next = nextPlace(file.places, pass.next)
		}
		if budget -= minScrubCost; file == nil || pass.next >= len(file.places) {
			pass.done.Store(k.height)
			continue
		}
		p := file.places[pass.next]
		if s.places.isLost(k, pass.next, p) {
			// The voter has not had it forgotten, as when it heard of the damage before it had accepted this store.
			s.noteDamaged(k)
		} else if _, err := file.read(s.log, pass.next); IsAbsent(err) {
			s.places.noteLost(k, pass.next, p)
		} else if err != nil {
			return false, err
		}
		budget -= max(int64(p.Size)-minScrubCost, 0)
		pass.next++
	}
	return false, nil
}
