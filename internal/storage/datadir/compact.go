package datadir

import (
	"errors"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// A segment stays for as long as any of its bundles does. The rest of it may be bundles that were
// never ordered, or refilled history that has expired since, and retention counts neither. So the
// kept bundles are copied out of the emptiest segments.

// One call of compact reads the places of so many chapters, and copies about so many bytes.
const censusStep, compactStep = 16, 8 << 20

// weighStep is the segments that one call of compact may weigh, on average, while none is worth emptying.
const weighStep = 512

// full is more than any segment has.
const full = 1 << 40

// census is how much of each segment the chapters keep. It is taken from their places, so it holds
// whatever was lost in a crash. It belongs to whoever holds Store.filing.
type census struct {
	// table is set if the places may lack their sizes.
	table func(key) (chapter.Table, error)
	// shares has no pointers, since the collector would follow one for each of a million chapters.
	shares   map[shareName]share
	segments map[uint64]bundlelog.Filed
	users    map[uint64][]blocks                // by segment
	remains  map[key]map[uint32]bundlelog.Place // of the chapters that have any
	emptying uint64                             // the segment that is being compacted, or 0
	rest     int                                // calls until the segments are weighed again
}

// blocks is the key of a chapter, in half the room.
type blocks struct{ after, height uint64 }

// shareName numbers a chapter's shares from 0.
type shareName struct {
	blocks
	number int
}

// share is the bytes that a chapter keeps of one segment.
type share struct {
	segment uint64
	bytes   int64
}

// sharesOf lists a chapter's.
func (c *census) sharesOf(k key) (all []share) {
	for name := (shareName{blocks: blocks{k.after, k.height}}); c.shares[name].segment != 0; name.number++ {
		all = append(all, c.shares[name])
	}
	return all
}

// hold adds to what a chapter keeps of a segment.
func (c *census) hold(k key, segment uint64, more bundlelog.Filed) {
	user, shares, all := blocks{k.after, k.height}, c.sharesOf(k), c.segments[segment]
	number := slices.IndexFunc(shares, func(s share) bool { return s.segment == segment })
	if number < 0 {
		number, c.users[segment] = len(shares), append(c.users[segment], user)
	}
	name := shareName{user, number}
	c.shares[name] = share{segment, c.shares[name].bytes + more.Bytes}
	c.segments[segment] = bundlelog.Filed{Bytes: all.Bytes + more.Bytes, Largest: max(all.Largest, more.Largest)}
}

// set replaces what a chapter keeps.
func (c *census) set(k key, places []bundlelog.Place) {
	if c.shares == nil {
		c.shares, c.segments, c.users = map[shareName]share{}, map[uint64]bundlelog.Filed{}, map[uint64][]blocks{}
		c.remains = map[key]map[uint32]bundlelog.Place{}
	}
	user := blocks{k.after, k.height}
	for number, s := range c.sharesOf(k) {
		delete(c.shares, shareName{user, number})
		all, users := c.segments[s.segment], c.users[s.segment]
		all.Bytes -= s.bytes
		if c.segments[s.segment], c.users[s.segment] = all, segment.Without(users, slices.Index(users, user)); len(users) == 1 {
			delete(c.segments, s.segment)
			delete(c.users, s.segment)
		}
	}
	kept := map[uint64]bundlelog.Filed{}
	for _, p := range places {
		if p.Exists() {
			kept[p.Segment] = kept[p.Segment].Add(p)
		}
	}
	for segment, f := range kept {
		c.hold(k, segment, f)
	}
}

// doubt has a chapter hold the segments of some more places, until it is set again. They count as dead.
func (c *census) doubt(k key, places []bundlelog.Place) {
	for _, p := range places {
		c.hold(k, p.Segment, bundlelog.Filed{})
	}
}

// pin has a segment count as full until a chapter that holds it is set again. The chapter keeps all
// that it holds, since its places may be in doubt.
func (c *census) pin(k key, segment uint64) { c.hold(k, segment, bundlelog.Filed{Bytes: full}) }

// sizedPlaces returns a copy of a chapter's places, which is empty if it has none. If the chapter
// is damaged their sizes cannot be told, and each counts for the most that a bundle can have.
func (s *Store) sizedPlaces(k key) (file placed, sized bool, err error) {
	stored, err := s.places.open(k)
	if stored == nil {
		return placed{}, true, err
	}
	file = placed{places: slices.Clone(stored.places), chapter: stored.chapter, marks: stored.marks, remains: stored.remains}
	if s.census.table == nil || !slices.ContainsFunc(file.places, func(p bundlelog.Place) bool { return p.Exists() && p.Size == 0 }) {
		return file, true, nil
	}
	table, err := s.census.table(k)
	if err != nil && !IsAbsent(err) {
		return placed{}, false, err
	}
	sized = table.Len() == len(file.places)
	for i := range file.places {
		if p := &file.places[i]; p.Exists() && sized {
			p.Size = table.At(i).Size
		} else if p.Exists() {
			p.Size = uint32(batch.MaxBundleBytes)
		}
	}
	return file, sized, nil
}

// recount takes the census a step further, and reports whether it is up to date.
func (s *Store) recount() (current bool, err error) {
	step := censusStep
	if s.IsLow() { // after a start, a week's chapters would otherwise keep compaction waiting for hours
		step *= censusStep
	}
	changed, more := s.places.takeChanged(step)
	for _, k := range changed {
		file, _, err := s.sizedPlaces(k)
		if err == nil {
			err = s.weighFiles(k.height-1, k.height) // while the file is cached, so that a voter's start has none read
		}
		if err != nil {
			return false, err
		}
		s.census.set(k, file.places)
		if s.census.remains[k] = file.remains; len(file.remains) == 0 {
			delete(s.census.remains, k)
		}
	}
	return !more, nil
}

// heldSegments counts as full those with the remains of bundles, which may be the last, unless there is no room to mend any.
func (s *Store) heldSegments() map[uint64]bundlelog.Filed {
	held := s.census.segments
	if len(s.census.remains) > 0 && !s.IsFull() {
		held = maps.Clone(held)
		for _, remains := range s.census.remains {
			for _, p := range remains {
				held[p.Segment] = bundlelog.Filed{Bytes: full}
			}
		}
	}
	return held
}

// compact does one step towards emptying the segment that wastes most. Calls must not overlap.
func (s *Store) compact() error {
	if !s.filing.TryLock() {
		return nil
	}
	defer s.filing.Unlock()
	c := &s.census
	for budget := int64(compactStep); budget > 0; {
		if current, err := s.recount(); !current {
			return err
		}
		if c.emptying == 0 && c.rest > 0 {
			c.rest--
			return nil
		}
		held := s.heldSegments()
		if held[c.emptying].Bytes >= full {
			c.emptying = 0
		}
		if c.emptying == 0 {
			if c.emptying = s.log.Deadest(held, s.IsLow()); c.emptying == 0 {
				c.rest = len(held) / weighStep
				return nil
			} else if err := s.log.Leave(c.emptying); err != nil {
				return err
			}
		}
		users := c.users[c.emptying]
		if len(users) == 0 {
			s.log.Vacate(c.emptying)
			c.emptying = 0
			// The few loose bundles that are left in it may need a new segment too.
			s.compacting.Store(true)
			defer s.compacting.Store(false)
			return s.log.CarryForward()
		}
		copied, err := s.copyOut(key{after: users[0].after, height: users[0].height}, c.emptying, budget)
		if err = asFull(err); errors.Is(err, ErrFull) || IsAbsent(err) {
			c.emptying = 0 // another may need less room
			return nil
		} else if err != nil {
			return err
		}
		budget -= max(copied, compactStep/censusStep)
	}
	return nil
}

// copyOut moves about so many bytes of a chapter's bundles out of a segment. The old copies
// stay readable until the new places are durable.
func (s *Store) copyOut(k key, segment uint64, budget int64) (copied int64, err error) {
	file, sized, err := s.sizedPlaces(k)
	switch {
	case err != nil:
		return 0, err
	case !sized:
		s.census.pin(k, segment)
		return 0, ErrMissing
	case len(file.places) == 0:
		s.census.set(k, nil)
		return 0, ErrMissing
	}
	var bundles []*batch.Bundle
	var indexes []int
	for i := 0; i < len(file.places) && copied < budget; i++ {
		p := file.places[i]
		if p.Segment != segment {
			continue
		}
		switch b, err := file.read(s.log, i); {
		case IsAbsent(err):
			s.places.noteLost(k, i, p)
			file.places[i] = bundlelog.Place{}
		case err != nil:
			return 0, err
		default:
			bundles, indexes = append(bundles, b), append(indexes, i)
		}
		copied += bundlelog.Padded(int(p.Size))
	}
	s.compacting.Store(true)
	places, err := s.log.Copy(bundles, k.height)
	s.compacting.Store(false)
	if err != nil {
		return 0, err
	}
	for i, p := range places {
		file.places[indexes[i]] = p
	}
	if err = s.places.write(k, &file); err != nil {
		// The new file may have its name all the same, so its segments must stay until a write succeeds.
		s.census.doubt(k, places)
	}
	return copied, err
}

// fits reports whether a new segment may take some bytes. Compaction may borrow a quarter of the reserve, since it
// gives back more, and a burst of bundles that are now dead may have taken all other room.
func (s *Store) fits(size int64) bool {
	if s.squeezed() {
		size -= s.reserve.lastSeen().reserved() / 4
	}
	return s.reserve.spares(size)
}

// squeezed reports whether bundles are being copied out of a segment, on a disk that needs it back.
func (s *Store) squeezed() bool { return s.compacting.Load() && s.IsLow() }
