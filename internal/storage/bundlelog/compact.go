package bundlelog

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// Segments may hold dead bytes of up to this share of the live ones, or minDead while the disk is not low.
// So each byte that compaction frees costs at most deadShare bytes of copying.
const deadShare, minDead = 8, 4 * MinSegment

// A segment on a small disk gives back an unused end of more than this share.
const endShare = 2 * deadShare

// onSmallDisk reports whether even the largest segments can have such an end.
func (l *Log) onSmallDisk() bool {
	_, total, err := l.fs.Space()
	return err == nil && total < fewestSegments*endShare*maxWrite
}

// Filed is what the bundles of some chapters take of one segment.
type Filed struct {
	Bytes   int64 // with each bundle padded, as retention counts it
	Largest int64 // of one bundle
}

// Add counts one more bundle.
func (f Filed) Add(p Place) Filed { return Filed{f.Bytes + p.padded(), max(f.Largest, p.padded())} }

// usesNow returns a copy, so that no append waits for a walk over every segment.
func (l *Log) usesNow() (_ uses, settled Place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.uses), l.settled()
}

// Deadest returns the segment that is most worth emptying, or 0 while all together waste little.
func (l *Log) Deadest(filed map[uint64]Filed, low bool) (number uint64) {
	all, cutsEnds := l.series.All(), low && l.onSmallDisk()
	uses, settled := l.usesNow()
	var allDead, allLive int64
	var worst float64
	for i, seg := range all {
		u, f := uses.of(seg.Number), filed[seg.Number]
		live := min(f.Bytes+u.loosePages, seg.Size)
		allLive += live
		// An end that was too short for the next bundle would be as short after a copy, unless it is cut off.
		dead := max(seg.Size-live-f.Largest, 0)
		if cutsEnds {
			dead = seg.Size - live
		}
		switch {
		case low && seg.Number == settled.Segment && live <= maxWrite: // no append will fill it
			dead = max(int64(settled.Offset)-live, 0)
		// While appends go on, retention is on its way through the oldest, and will free it for nothing.
		case i == 0 && !low || seg.Number >= settled.Segment || u.lastHeight == 0 && u.loose == 0:
			continue
		}
		allDead += dead
		if share := float64(dead) / float64(seg.Size); share > worst {
			number, worst = seg.Number, share
		}
	}
	if low && worst*deadShare > 1 || allDead > allLive/deadShare && (low || allDead > minDead) {
		return number
	}
	return 0
}

// Leave has no more written to a segment, so that it can be emptied. The next need not exist yet.
func (l *Log) Leave(number uint64) error {
	l.placing.Lock()
	defer l.placing.Unlock()
	if l.active.Number != number {
		return nil
	} else if err := l.advance(0); !disk.IsFull(err) {
		return err
	}
	l.series.Resume(number + 1)
	l.moveTo(segment.Segment{Number: number + 1})
	return nil
}

// BytesThrough returns those of the segments that Trim would release at a floor.
func (l *Log) BytesThrough(floor uint64) (bytes int64) {
	all := l.series.All()
	uses, settled := l.usesNow()
	for _, seg := range all {
		if u := uses.of(seg.Number); seg.Number < settled.Segment && u.lastHeight <= floor && u.loose == 0 {
			bytes += seg.Size
		}
	}
	return bytes
}

// Copy writes bundles again for the chapter at a height, and returns their new places. Errors are as for Append.
func (l *Log) Copy(bundles []*batch.Bundle, height uint64) (places []Place, err error) {
	err = l.store(bundles, func(_ *batch.Bundle, p Place) {
		l.keep(p.Segment, height)
		places = append(places, p)
	})
	return places, err
}

// Vacate says that no chapter has a place in a segment any more. Its loose bundles are
// carried forward, and then Trim releases it. Calls must not overlap with File.
func (l *Log) Vacate(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.uses.edit(number).lastHeight, l.sparse, l.expiry.due = 0, number, append(l.expiry.due, number)
}
