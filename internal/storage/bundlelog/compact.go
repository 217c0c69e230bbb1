package bundlelog

import (
	"github.com/tallyway/tallylog/internal/format/batch"
)

// Segments may hold dead bytes of up to this share of the live ones, or minDead while the disk is not low.
// So each byte that compaction frees costs at most deadShare bytes of copying.
const deadShare, minDead = 8, 4 * MinSegment

// Filed is what the bundles of some chapters take of one segment.
type Filed struct {
	Bytes   int64 // with each bundle padded, as retention counts it
	Largest int64 // of one bundle
}

// Add counts one more bundle.
func (f Filed) Add(p Place) Filed { return Filed{f.Bytes + p.padded(), max(f.Largest, p.padded())} }

// Deadest returns the segment that is most worth emptying, or 0 while all together waste little.
func (l *Log) Deadest(filed map[uint64]Filed, low bool) (number uint64) {
	all := l.series.All()
	l.mu.Lock()
	defer l.mu.Unlock()
	var allDead, allLive int64
	var worst float64
	for i, seg := range all {
		u, f := l.uses[seg.Number], filed[seg.Number]
		live := min(f.Bytes+u.loosePages, seg.Size)
		allLive += live
		// Retention is on its way through the oldest, and will free it for nothing.
		if i == 0 || seg.Number >= l.settled().Segment || u.lastHeight == 0 && u.loose == 0 {
			continue
		}
		// An end that was too short for the next bundle would be as short after a copy.
		dead := max(seg.Size-live-f.Largest, 0)
		allDead += dead
		if share := float64(dead) / float64(seg.Size); share > worst {
			number, worst = seg.Number, share
		}
	}
	if allDead <= allLive/deadShare || allDead <= minDead && !low {
		return 0
	}
	return number
}

// BytesThrough returns those of the segments that Trim would release at a floor.
func (l *Log) BytesThrough(floor uint64) (bytes int64) {
	all := l.series.All()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, seg := range all {
		if u := l.uses[seg.Number]; seg.Number < l.settled().Segment && u.lastHeight <= floor && u.loose == 0 {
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
	u := l.uses[number]
	u.lastHeight = 0
	l.uses[number], l.sparse = u, number
}
