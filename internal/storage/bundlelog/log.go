// Package bundlelog writes bundles once, in order of arrival, to segments. It finds a
// bundle by its ref only while the bundle is loose. Once it is filed in a chapter the
// caller keeps its place, and the log keeps its segment until that chapter is trimmed.
package bundlelog

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// Each bundle is one frame of a "bundles" segment. A write's frames follow each
// other, and zeros pad it to a multiple of 4 KiB.
//
//	u8 0 for a bundle that arrived loose, or from earlier releases, 1 for one that was filed at once
//	u64 stream, u64 number, hash [32]
//	the bundle, as its relay sent it
const (
	arrivedLoose byte = 0

	labelSize     = 1 + chapter.RefSize
	frameOverhead = segment.Overhead + labelSize
)

// lockedStep bounds the bundles that are looked at while Append may be waiting.
const lockedStep = 256

// ErrMissing is returned for data that this broker does not have now.
var ErrMissing = errors.New("not stored on this broker")

// Place is where a bundle's frame starts. The zero Place is nowhere.
type Place struct {
	Segment uint64
	Offset  uint32
	Size    uint32 // of the bundle
}

// Exists reports whether p is somewhere.
func (p Place) Exists() bool { return p.Segment != 0 }

// Padded returns the most that a bundle of a size takes in a segment.
func Padded(size int) int64 { return disk.RoundUp(frameOverhead + int64(size)) }

func (p Place) padded() int64 { return Padded(int(p.Size)) }

// Occupied returns the bytes of the pages that some places lie in.
func Occupied(places []Place) int64 {
	pages := map[Place]bool{}
	for _, p := range places {
		for at := p.Offset - p.Offset%disk.Align; p.Exists() && at < p.Offset+frameOverhead+p.Size; at += disk.Align {
			pages[Place{Segment: p.Segment, Offset: at}] = true
		}
	}
	return int64(len(pages)) * disk.Align
}

// Log is safe for concurrent use.
type Log struct {
	fs        disk.FS
	series    *segment.Series
	readahead readahead
	excerpts  *turns
	wholes    *turns                 // apart, so that a peer that lacks a bundle waits for no reader
	buffer    atomic.Pointer[[]byte] // for writes, which a sync.Pool would keep dropping
	scanned   []stretch              // by Open
	ends      map[uint64]int64       // of each segment that Open found cut short, or of its frames if it was scanned
	goneUpTo  uint64                 // the last height of any segment that the manifest had, and the folder lacks any of
	holes     int
	warmed    int64 // bytes of the loose bundles that Open found

	placing sync.Mutex // held while room is claimed, which may mean making a segment
	active  segment.Segment
	end     int64
	pace    pace
	refused atomic.Int64 // bytes of the writes that failed since active began

	syncing sync.Mutex // held during a sync, and until its failure is noted

	mu      sync.Mutex // never held during a disk call
	loose   map[batch.Ref]Place
	remains map[batch.Ref]Place // of those that were loose, and are damaged
	warm    map[Place][]byte    // loose bundles that Open read, until a replay takes them
	strays  map[batch.Ref]stray
	uses    uses
	expiry  expiry
	writing []Place // where each unfinished write starts
	tail    Place   // where the next write may start
	expired uint64  // the last segment whose chapters have all gone
	sparse  uint64  // one that only a few loose bundles keep, or 0
	failed  error
}

func (l *Log) hold(ref batch.Ref, p Place) {
	l.drop(ref)
	delete(l.remains, ref)
	delete(l.strays, ref)
	l.loose[ref] = p
	l.count(p, 1)
}

func (l *Log) drop(ref batch.Ref) {
	if p, ok := l.loose[ref]; ok {
		delete(l.loose, ref)
		delete(l.warm, p)
		l.count(p, -1)
	}
}

func (l *Log) count(p Place, sign int64) {
	u := l.uses.edit(p.Segment)
	u.loose += sign * (frameOverhead + int64(p.Size))
	u.loosePages += sign * p.padded()
}

func (l *Log) keep(number, height uint64) {
	u := l.uses.edit(number)
	u.lastHeight = max(u.lastHeight, height)
}

// Loose returns the bundles that are on disk and in no written chapter, in order.
// After a restart it may again include some that were discarded. It does not block.
func (l *Log) Loose() []batch.Ref {
	l.mu.Lock()
	refs := slices.Collect(maps.Keys(l.loose))
	l.mu.Unlock()
	slices.SortFunc(refs, batch.Ref.Compare)
	return refs
}

// Find returns the place of a loose bundle. It does not block.
func (l *Log) Find(ref batch.Ref) Place {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.loose[ref]
}

// Covers reports whether a place is in a segment that is here. It does not block.
func (l *Log) Covers(p Place) bool {
	_, ok := l.series.Find(p.Segment)
	return ok
}

// Discard forgets loose bundles. It does not block.
func (l *Log) Discard(refs ...batch.Ref) {
	for step := range slices.Chunk(refs, lockedStep) {
		l.mu.Lock()
		for _, ref := range step {
			l.drop(ref)
		}
		l.mu.Unlock()
	}
}

// File returns the places of loose bundles, and keeps them for the chapter at a
// height. Discard the refs once the places are durable. It does not block.
func (l *Log) File(refs []batch.Ref, height uint64) []Place {
	places := make([]Place, 0, len(refs))
	for step := range slices.Chunk(refs, lockedStep) {
		l.mu.Lock()
		for _, ref := range step {
			p := l.loose[ref]
			places = append(places, p)
			if p.Exists() {
				l.keep(p.Segment, height)
			}
		}
		l.mu.Unlock()
	}
	return places
}

// Loosen makes filed bundles loose again. It does not block.
func (l *Log) Loosen(filed map[batch.Ref]Place) {
	for ref, p := range filed {
		l.mu.Lock()
		l.hold(ref, p)
		l.mu.Unlock()
	}
}

// settled returns the place before which every write has finished.
func (l *Log) settled() Place {
	if len(l.writing) > 0 {
		return l.writing[0]
	}
	return l.tail
}

// Shed removes one released segment, and reports whether there was one.
func (l *Log) Shed() (bool, error) { return l.series.Shed() }

// Bytes returns the size of the segments in use, and of those that wait to be used again.
func (l *Log) Bytes() (used, released int64) { return l.series.Bytes() }

// Spare returns the bytes of segments that can be written: released ones, and what lies past the tail.
func (l *Log) Spare() int64 {
	l.mu.Lock()
	tail := l.tail
	l.mu.Unlock()
	_, released := l.series.Bytes()
	return released + l.series.Beyond(tail.Segment, int64(tail.Offset))
}
