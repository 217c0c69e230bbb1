package bundlelog

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	// The rate of writing is taken over paceTends calls of Tend, and no segment needs to last
	// for longer than paceWindows of those.
	paceTends   = 100
	paceWindows = 6
)

// pace measures the rate of writing. It belongs to whoever holds Log.placing.
type pace struct {
	tends    int
	written  int64 // in this window
	enough   int64 // size of a segment, by the last window
	measured bool
}

// Tend makes the next segment ready, so that Append need not. After a burst it gives up the
// large segments that the burst called for, which a slow load would take days to fill.
func (l *Log) Tend() error {
	if err := l.CarryForward(); err != nil {
		return err
	}
	wasteful, known := l.releaseWasteful()
	if !known {
		return l.series.Tend()
	}
	shed, err := l.series.ShedAbove(wasteful)
	if err == nil {
		err = l.series.Tend()
	}
	if err != nil || shed {
		return err
	}
	return l.leaveActive(wasteful)
}

// releaseWasteful returns the size above which a segment is too large, once the rate is known.
func (l *Log) releaseWasteful() (wasteful int64, known bool) {
	l.placing.Lock()
	defer l.placing.Unlock()
	p := &l.pace
	if p.tends++; p.tends == paceTends {
		*p = pace{enough: paceWindows * p.written, measured: true}
	}
	if !p.measured {
		return 0, false
	}
	wasteful = l.series.SlowTo(max(p.enough, paceWindows*p.written))
	l.series.ReleaseReady(wasteful)
	return wasteful, true
}

// leaveActive moves on from a segment that is too large. Its unused end stays on the disk
// until its bundles expire, so only the oldest is left: one at most is ever wasted.
func (l *Log) leaveActive(wasteful int64) error {
	l.placing.Lock()
	defer l.placing.Unlock()
	if l.active.Size <= wasteful || !l.series.IsOldest(l.active.Number) {
		return nil
	}
	if err := l.advance(0); !disk.IsFull(err) {
		return err
	}
	return nil
}

// CarryForward writes again some loose bundles that are all that keeps an expired segment.
// A relay can leave a bundle unordered for hours, and one in each segment would fill the disk.
func (l *Log) CarryForward() error {
	from, refs := l.stragglers()
	var bundles []*batch.Bundle
	for size := 0; len(refs) > 0 && size < maxWrite; refs = refs[1:] {
		stored, err := l.ReadAt(refs[0], l.Find(refs[0]))
		if err == nil {
			bundles, size = append(bundles, &batch.Bundle{Ref: refs[0], Bytes: stored}), size+len(stored)
		} else if !errors.Is(err, ErrMissing) && !errors.Is(err, disk.ErrDamaged) {
			return err
		}
	}
	if len(bundles) == 0 {
		return nil
	}
	err := l.store(bundles, func(b *batch.Bundle, p Place) {
		if l.loose[b.Ref].Segment == from { // else it was discarded meanwhile
			l.hold(b.Ref, p)
		}
	})
	if errors.Is(err, disk.ErrFull) {
		return nil
	}
	return err
}

// stragglers returns the segment that CarryForward should empty, if any, and its loose bundles.
func (l *Log) stragglers() (number uint64, refs []batch.Ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if number, l.sparse = l.sparse, 0; number == 0 {
		return 0, nil
	}
	for ref, p := range l.loose {
		if p.Segment == number {
			refs = append(refs, ref)
		}
	}
	slices.SortFunc(refs, batch.Ref.Compare)
	return number, refs
}
