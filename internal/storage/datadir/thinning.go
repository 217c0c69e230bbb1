package datadir

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// A chapter goes once its kept events are copied into extracts, but it may itself have taken the room for
// those. So when an extract is refused, the chapters that are due to go first give up their other bundles.

// thinChapters takes a few more of those that Trim could, were they extracted. It always takes the oldest, in which floors move.
func (s *Dir) thinChapters() error {
	floors, present := s.latest().floors, s.catalog.present()
	due := present.between(s.History.Floor(), min(floors.GetChapters(), s.Stable()))
	var thinned []key
	left := censusStep
	for k := range due.all() {
		whole, err := k != due.get(0) && s.isThinned(k), error(nil)
		if !whole && left > 0 {
			whole, err = s.thin(k, floors)
			left--
		}
		if err != nil {
			return asFull(err)
		} else if whole {
			thinned = append(thinned, k)
		}
	}
	s.extracting.thinned.Store(new(keysOf(thinned...)))
	return nil
}

// thin forgets where a chapter has the bundles with no kept event, and reports whether it has all the others.
func (s *Dir) thin(k key, floors *wire.Floors) (whole bool, _ error) {
	f, err := s.catalog.summary(k)
	// Only a seal with trees proves an extract that was built without some of its batches.
	if err != nil || slices.ContainsFunc(f.Seals, func(seal *wire.ExtractSeal) bool { return seal.Disk > 0 && !extract.HasTrees(seal) }) {
		return false, err
	}
	rows, err := f.readChecked(f.AllRows())
	if err != nil {
		return false, err
	}
	events := f.Stretches(f.AllRows(), rows, func(uint32) bool { return true })
	kept := func(e chapter.Stretch) bool {
		r := keptPart(e, floors)
		floor, _ := floorIn(floors, e.Lane.Topic)
		return r.From < r.To && floor < k.height
	}
	if !s.Bundles.places.present().has(k) { // the disk had no room for any of its bundles
		return !slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(events))...), kept), nil
	}

	s.Bundles.filing.Lock()
	defer s.Bundles.filing.Unlock()
	file, err := s.Bundles.places.open(k)
	if file == nil {
		return false, err
	}
	places, whole := s.Bundles.places.withoutLost(k, file.places), true
	for i := range places {
		if !slices.ContainsFunc(events[uint32(i)], kept) {
			places[i] = bundlelog.Place{}
		} else if !places[i].Exists() {
			whole = false
		}
	}
	if !slices.Equal(places, file.places) {
		err = s.Bundles.places.write(k, &placed{places: places, chapter: file.chapter, marks: file.marks})
	}
	return whole && err == nil, err
}

func (e *extracting) thinnedNow() keys { return *cmp.Or(e.thinned.Load(), &keys{}) }

// isThinned reports whether a chapter lacks only bundles that no extract needs. It does not block.
func (s *Dir) isThinned(k key) bool {
	return s.extracting.thinnedNow().has(k) && s.ExtractWaitsFor() != k.height && !s.Bundles.places.hasLost(k)
}
