package bundlelog

import (
	"sync"

	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	zoneSize = 256 << 10
	// warmReads small requests cost a disk about as much as one for a whole zone.
	warmReads = 32
	// After coldReads a zone is taken to have left the page cache.
	coldReads    = 2048
	zoneCounters = 1 << 15
	// spread is a prime above the zones in a segment, so that neighbours use different slots.
	spread = 10007

	// Each excerpt found in a zone that was read whole earns one credit. For guessCost of
	// them, a zone is read whole at its first excerpt.
	guessCost = warmReads
	maxCredit = 512 * guessCost

	// Beyond keptZones, one is evicted once idleReads excerpts have passed it by. Its pages are
	// then used again, which in a virtual machine is far quicker than touching new ones.
	keptZones = 1024
	idleReads = 1 << 16
	// looksPerZone is how many are considered for that whenever another is read.
	looksPerZone = 8

	// leastHint is as much of one hint as every system heeds.
	leastHint = 128 << 10
)

// readahead counts recent reads of each zone of the segments. One lane has about one event in a
// zone, and wants only that. Many lanes together want every byte, and large reads serve them
// with far fewer requests to the disk.
type readahead struct {
	mu     sync.Mutex
	slots  []zoneCounter
	credit int
	reads  uint64 // of all zones
	kept   []zone // that were read whole, next to be considered first
	idle   []zone // to be evicted
}

type zone struct {
	segment uint64
	offset  int64
}

type zoneCounter struct {
	zone
	lastRead uint64 // by readahead.reads
	reads    uint16
	whole    bool // it was asked for
	kept     bool
}

func (h *readahead) slot(z zone) *zoneCounter {
	if h.slots == nil {
		h.slots = make([]zoneCounter, zoneCounters)
	}
	return &h.slots[(z.segment*spread+uint64(z.offset/zoneSize))%zoneCounters]
}

// prefetch asks the disk for an excerpt, and returns the work that this adds, in small requests.
func (h *readahead) prefetch(f disk.File, e *Excerpt) (work int) {
	z := e.zone()
	switch was, is := h.touch(z); {
	case was:
		return 0
	case !is:
		f.Prefetch(e.offset(), int64(len(e.Into)))
		return 1
	}
	for at, end := z.offset, z.offset+zoneSize; at < end; at += leastHint {
		f.Prefetch(at, end-at)
	}
	return warmReads
}

// hit counts a read only if its zone is in the page cache, and reports whether it is.
func (h *readahead) hit(z zone) bool {
	h.mu.Lock()
	slot := h.slot(z)
	cached := slot.zone == z && slot.whole && slot.reads < coldReads
	h.mu.Unlock()
	if cached {
		h.touch(z)
	}
	return cached
}

// touch counts a read, and reports whether the zone was asked for whole, and whether it is to be now.
func (h *readahead) touch(z zone) (was, is bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	slot := h.slot(z)
	if slot.zone != z || slot.reads == coldReads {
		*slot = zoneCounter{zone: z, kept: slot.zone == z && slot.kept}
	}
	h.reads++
	slot.reads, slot.lastRead = slot.reads+1, h.reads
	switch was = slot.whole; {
	case was:
		h.credit = min(h.credit+1, maxCredit)
	case slot.reads == warmReads:
		slot.whole = true
	case h.credit >= guessCost:
		slot.whole, h.credit = true, h.credit-guessCost
	}
	if slot.whole && !slot.kept {
		slot.kept, h.kept = true, append(h.kept, z)
		h.findIdle()
	}
	return was, slot.whole
}

func (h *readahead) findIdle() {
	for i := 0; i < looksPerZone && len(h.kept) > keptZones; i++ {
		z := h.kept[0]
		h.kept = h.kept[1:]
		switch slot := h.slot(z); {
		case slot.zone != z:
			h.idle = append(h.idle, z)
		case h.reads-slot.lastRead >= idleReads:
			*slot, h.idle = zoneCounter{}, append(h.idle, z)
		default:
			h.kept = append(h.kept, z)
		}
	}
}

// takeIdle returns the zones that the caller is to evict.
func (h *readahead) takeIdle() (idle []zone) {
	h.mu.Lock()
	defer h.mu.Unlock()
	idle, h.idle = h.idle, nil
	return idle
}
