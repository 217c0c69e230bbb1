package datadir

import (
	"cmp"
	"errors"
	"sync/atomic"
)

// scrubber is how far the scrub has come. It goes through the chapters from the oldest
// to the newest, and through each one's pieces and then its bundles. Then it does the
// extracts, topic by topic.
type scrubber struct {
	done   atomic.Uint64 // height of the last chapter finished in this pass
	passes atomic.Uint64
	// until is where this pass ends. History may grow faster than the scrub reads.
	until   uint64
	extract key // the last one begun in this pass
	current *payloadIndex
	next    int // piece, or past the pieces, bundle
}

// minScrubCost is what a small read counts for.
const minScrubCost = 16 << 10

// Scrub checks about so many more bytes of history, and notes any damage as a gap. It
// reports whether it has finished a pass, and will start over. Calls
// must not overlap with each other, or with a Mender.
func (s *Dir) Scrub(budget int64) (passed bool, err error) {
	for budget > 0 {
		if s.scrub.current == nil {
			k, found := s.nextToScrub()
			if !found {
				s.scrub.until, s.scrub.extract = 0, key{}
				s.scrub.done.Store(0)
				s.scrub.passes.Add(1)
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
	present, last := s.catalog.present(), s.scrub.extract
	s.scrub.until = cmp.Or(s.scrub.until, s.Latest().Height)
	if i := present.above(max(s.scrub.done.Load(), s.History.Floor())); last.topic == 0 && i < len(present) && present[i].height <= s.scrub.until {
		return present[i], true
	}
	for _, topic := range s.History.extracts.topics() {
		kept := s.History.extracts.kept(topic)
		if topic == last.topic {
			kept = kept[kept.above(last.height):]
		}
		if topic >= last.topic && len(kept) > 0 && kept[0].height <= s.scrub.until {
			s.scrub.extract = kept[0]
			return kept[0], true
		}
	}
	return key{}, false
}

// scrubOpen reads a chapter's summary and places afresh, or an extract's summary.
func (s *Dir) scrubOpen(k key) (err error) {
	from := s.catalog
	if k.topic != 0 {
		from = s.History.extracts.catalog(k.topic)
	}
	from.summaries.Remove(k)
	from.payloadIndexes.Remove(k)
	s.scrub.current, err = from.readPayloadIndex(k)
	s.scrub.next = 0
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
		_, err = v.readBundle(s.Bundles.Log, index)
		return int64(v.table.At(index).Size), err
	}
	if !v.isExtract() {
		s.scrub.done.Store(v.filed.Height)
	}
	s.scrub.current = nil
	return 0, nil
}
