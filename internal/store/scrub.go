package store

import (
	"errors"
	"sync/atomic"
)

// scrubber is how far the scrub has come. It goes through the chapters from the oldest
// to the newest, and through each one's pieces and then its bundles.
type scrubber struct {
	done    atomic.Uint64 // height of the last chapter finished in this pass
	passes  atomic.Uint64
	current *volume
	next    int // piece, or past the pieces, bundle
}

// minScrubCost is what a small read counts for.
const minScrubCost = 16 << 10

// Scrub checks about so many more bytes of history, and notes any damage as a gap. It
// reports whether it has reached the latest checkpoint, and will start over. Calls
// must not overlap with each other, or with a Mender.
func (s *Store) Scrub(budget int64) (passed bool, err error) {
	for budget > 0 {
		if s.scrub.current == nil {
			present := s.shelf.present()
			i := present.above(max(s.scrub.done.Load(), s.History.Floor()))
			if i == len(present) || present[i].height > s.Latest().Height {
				s.scrub.done.Store(0)
				s.scrub.passes.Add(1)
				return true, nil
			}
			budget -= minScrubCost
			err = s.scrubOpen(present[i])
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

// scrubOpen reads a chapter's summary and places afresh.
func (s *Store) scrubOpen(k key) (err error) {
	s.shelf.summaries.Remove(k)
	s.shelf.volumes.Remove(k)
	s.scrub.current, err = s.shelf.readVolume(k)
	s.scrub.next = 0
	return err
}

func (s *Store) scrubStep() (cost int64, err error) {
	v, step := s.scrub.current, s.scrub.next
	s.scrub.next++
	switch index := step - v.filed.Pieces(); {
	case v.filed.Height <= s.History.Floor():
	case index < 0:
		if _, err = v.filed.readChecked(v.filed.Piece(step)); !errors.Is(err, ErrDamaged) {
			return v.filed.Piece(step).Length, err
		}
	case index < v.table.Len():
		_, err = v.readBundle(s.Bundles.Log, index)
		return int64(v.table.At(index).Size), err
	}
	s.scrub.done.Store(v.filed.Height)
	s.scrub.current = nil
	return 0, nil
}
