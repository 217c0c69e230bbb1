package bundlelog

import (
	"errors"
	"sync"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/disk"
	"github.com/tallyway/tallylog/internal/store/chapter"
)

// ReadLoose is ReadAt, but spares the disk the first time for a bundle that Open has read.
func (l *Log) ReadLoose(ref batch.Ref, p Place) ([]byte, error) {
	l.mu.Lock()
	bundle, ok := l.warm[p]
	delete(l.warm, p)
	l.mu.Unlock()
	if ok {
		return bundle, nil
	}
	return l.ReadAt(ref, p)
}

// ReadAt returns a whole bundle from the disk itself, past the page cache. If it is
// damaged and loose, it is discarded.
func (l *Log) ReadAt(ref batch.Ref, p Place) ([]byte, error) {
	seg, ok := l.series.Find(p.Segment)
	if !ok {
		return nil, ErrMissing
	}
	skip, length := int64(p.Offset%disk.Align), frameOverhead+int64(p.Size)
	pages := disk.Buffer(disk.RoundUp(skip + length))
	var bundle []byte
	err := disk.AsDamage(seg.Name(), disk.With(l.fs, seg.Name(), disk.Direct, func(f disk.File) error {
		if err := disk.ReadFull(f, pages, int64(p.Offset)-skip); err != nil {
			return err
		}
		body, ok := seg.Body(pages[skip : skip+length])
		if !ok || chapter.RefAt(body[1:]) != ref {
			return disk.ErrDamaged
		}
		bundle = body[labelSize:]
		return nil
	}))
	if errors.Is(err, disk.ErrDamaged) && l.Find(ref) == p {
		l.Discard(ref)
	}
	return bundle, err
}

// Excerpt is some bytes of a stored bundle.
type Excerpt struct {
	Place Place
	At    uint32
	Into  []byte
}

func (e *Excerpt) offset() int64 { return int64(e.Place.Offset) + frameOverhead + int64(e.At) }

// ReadExcerpts fills in excerpts through the page cache, and returns how many of the
// first it filled before any error. It checks nothing.
func (l *Log) ReadExcerpts(excerpts []Excerpt) (done int, err error) {
	for done < len(excerpts) && err == nil {
		number, end := excerpts[done].Place.Segment, done
		for end < len(excerpts) && excerpts[end].Place.Segment == number {
			end++
		}
		seg, ok := l.series.Find(number)
		if !ok {
			return done, ErrMissing
		}
		err = disk.AsDamage(seg.Name(), disk.With(l.fs, seg.Name(), disk.Cached, func(f disk.File) error {
			// Asking for all before reading any lets the disk work on them together.
			for i := done; i < end; i++ {
				l.heat.prefetch(f, &excerpts[i])
			}
			for ; done < end; done++ {
				if err := disk.ReadFull(f, excerpts[done].Into, excerpts[done].offset()); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	return done, err
}

const (
	zoneSize = 128 << 10
	// A zone is read whole at its warmReads-th excerpt. After coldReads it is taken to
	// have left the page cache.
	warmReads = 3
	coldReads = 255
	heatSlots = 1 << 15
)

// heat counts recent reads of each zone of the segments. One lane has an event in
// few zones, and wants only that event. Many lanes together want every byte, and
// large reads serve them with far fewer requests to the disk.
type heat struct {
	mu    sync.Mutex
	slots []heatSlot
}

type heatSlot struct {
	zone  uint32
	reads uint8
}

func (h *heat) prefetch(f disk.File, e *Excerpt) {
	offset, length := e.offset(), int64(len(e.Into))
	switch reads := h.touch(uint32(e.Place.Segment)*spread + uint32(offset/zoneSize)); {
	case reads < warmReads:
		f.Prefetch(offset, length)
	case reads == warmReads:
		f.Prefetch(offset-offset%zoneSize, zoneSize)
	}
}

// spread is a prime above the zones in a segment, so that neighbours use different slots.
const spread = 10007

func (h *heat) touch(zone uint32) uint8 {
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
	return slot.reads
}
