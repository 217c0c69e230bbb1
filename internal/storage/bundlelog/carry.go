package bundlelog

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// carryForward writes again some loose bundles that are all that keeps an expired segment.
// A relay can leave a bundle unordered for hours, and one in each segment would fill the disk.
func (l *Log) carryForward() error {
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

// stragglers returns the segment that carryForward should empty, if any, and its loose bundles.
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
