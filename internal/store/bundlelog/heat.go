package bundlelog

import (
	"sync"

	"github.com/tallyway/tallylog/internal/disk"
)

const (
	zoneSize = 512 << 10
	// warmReads small requests cost a disk about as much as one for a whole zone.
	warmReads = 16
	// After coldReads a zone is taken to have left the page cache.
	coldReads = 2048
	heatSlots = 1 << 15
	// spread is a prime above the zones in a segment, so that neighbours use different slots.
	spread = 10007

	// Each excerpt found in a zone that was read whole earns one credit. For guessCost of
	// them, a zone is read whole at its first excerpt.
	guessCost = 2 * warmReads
	maxCredit = 512 * guessCost

	// leastHint is as much of one hint as every system heeds.
	leastHint = 128 << 10
)

// heat counts recent reads of each zone of the segments. One lane has about one event in a
// zone, and wants only that. Many lanes together want every byte, and large reads serve them
// with far fewer requests to the disk.
type heat struct {
	mu     sync.Mutex
	slots  []heatSlot
	credit int
}

type heatSlot struct {
	zone  uint32
	reads uint16
	whole bool // it was asked for
}

// prefetch asks the disk for an excerpt, and returns the work that this adds, in small requests.
func (h *heat) prefetch(f disk.File, e *Excerpt) (work int) {
	offset := e.offset()
	switch was, is := h.touch(uint32(e.Place.Segment)*spread + uint32(offset/zoneSize)); {
	case was:
		return 0
	case !is:
		f.Prefetch(offset, int64(len(e.Into)))
		return 1
	}
	for at, end := offset-offset%zoneSize, offset-offset%zoneSize+zoneSize; at < end; at += leastHint {
		f.Prefetch(at, end-at)
	}
	return warmReads
}

// touch counts a read, and reports whether the zone was asked for whole, and whether it is to be now.
func (h *heat) touch(zone uint32) (was, is bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.slots == nil {
		h.slots = make([]heatSlot, heatSlots)
	}
	slot := &h.slots[zone%heatSlots]
	if slot.zone != zone || slot.reads == coldReads {
		*slot = heatSlot{zone: zone}
	}
	slot.reads++
	switch was = slot.whole; {
	case was:
		h.credit = min(h.credit+1, maxCredit)
	case slot.reads == warmReads:
		slot.whole = true
	case h.credit >= guessCost:
		slot.whole, h.credit = true, h.credit-guessCost
	}
	return was, slot.whole
}
