package bundlelog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// use is what keeps a segment.
type use struct {
	number     uint64
	loose      int64 // bytes
	loosePages int64 // those bytes, with each bundle padded as if it were written alone
	lastHeight uint64
}

// uses are in order of number, so that a manifest of a week's segments is one copy and no sort.
type uses []use

func (us uses) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(us, number, func(u use, n uint64) int { return cmp.Compare(u.number, n) })
}

func (us uses) of(number uint64) use {
	if i, ok := us.search(number); ok {
		return us[i]
	}
	return use{number: number}
}

// edit returns one that is good until the next change.
func (us *uses) edit(number uint64) *use {
	i, ok := us.search(number)
	if !ok {
		*us = slices.Insert(*us, i, use{number: number})
	}
	return &(*us)[i]
}

func (us *uses) forget(number uint64) {
	if i, ok := us.search(number); ok {
		*us = segment.Without(*us, i)
	}
}

// expiry spares Trim the segments that chapters keep, which are nearly all.
type expiry struct {
	seen    uint64   // the newest segment that is in either list
	due     []uint64 // to be looked at
	waiting []use    // for the floor to reach their last heights as they were then, and in that order
}

func (e *expiry) wait(u use) {
	i, _ := slices.BinarySearchFunc(e.waiting, u.lastHeight+1, func(u use, height uint64) int { return cmp.Compare(u.lastHeight, height) })
	e.waiting = slices.Insert(e.waiting, i, u)
}

// take returns in order every segment that may have no chapter above a floor. The caller must put back those that stay.
func (e *expiry) take(series *segment.Series, floor uint64) (due []uint64) {
	due, e.due = e.due, nil
	for _, seg := range series.After(e.seen) {
		due, e.seen = append(due, seg.Number), seg.Number
	}
	for ; len(e.waiting) > 0 && e.waiting[0].lastHeight <= floor; e.waiting = e.waiting[1:] {
		due = append(due, e.waiting[0].number)
	}
	slices.Sort(due)
	return slices.Compact(due)
}

// Trim releases the segments that no loose bundle and no chapter above floor needs. One with a damaged
// bundle, which peers may need pieces of, stays until a later one expires. It does not block.
func (l *Log) Trim(floor uint64) {
	l.mu.Lock()
	due := l.expiry.take(l.series, floor)
	l.mu.Unlock()
	for step := range slices.Chunk(due, lockedStep) {
		l.mu.Lock()
		for _, number := range step {
			seg, exists := l.series.Find(number)
			if u := l.uses.of(number); exists && u.lastHeight > floor {
				l.expiry.wait(u)
			} else if exists {
				l.expiry.due = append(l.expiry.due, number) // the next call drops it if it has gone
				l.expire(seg, u)
			}
		}
		l.mu.Unlock()
	}
}

// expire is for a segment that no chapter keeps.
func (l *Log) expire(seg segment.Segment, u use) {
	if seg.Number >= l.settled().Segment {
		return
	} else if u.lastHeight > 0 {
		l.expired = max(l.expired, seg.Number)
	}
	switch {
	case seg.Number > l.expired && l.hasRemains(seg.Number):
	case u.loose == 0:
		l.uses.forget(seg.Number)
		l.series.Release(seg.Number)
		maps.DeleteFunc(l.strays, func(_ batch.Ref, s stray) bool { return s.segment <= seg.Number })
	case seg.Number < l.expired && u.loose <= seg.Size/2:
		l.sparse = seg.Number
	}
}
