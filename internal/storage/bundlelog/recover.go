package bundlelog

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

const (
	// MinSegment is the least by which the log grows.
	MinSegment = 1 << 20
	maxSegment = 1 << 30
	// keptToGrow stops a burst from calling for segments that are larger than all that retention keeps.
	keptToGrow = 4
	// One kept bundle holds a whole segment, so it must take many to fill a disk.
	fewestSegments = 32
	// maxBlindScan bounds what is read when every checkpoint has been lost.
	maxBlindScan = 4 << 30
	// maxWarm bounds the scanned bundles that are kept in memory.
	maxWarm = 512 << 20
	// maxUnsynced is well above all the writes that can be under way at once.
	maxUnsynced = 8 * maxWrite
)

// Config is what a log starts from.
type Config struct {
	FS    disk.FS
	Names []string // of the folder's files
	// Manifest is that of the latest sound checkpoint, or nil.
	Manifest *wire.BundleManifest
	// Height is that of the highest chapter on disk.
	Height uint64
	// Fits says whether a new segment may take so much space.
	Fits func(size int64) bool
	// Squeezed, if set, says whether it may be smaller than MinSegment.
	Squeezed func() bool
}

// Open reads only the frames that were written after the manifest. It changes no file.
func Open(cfg Config) (*Log, error) {
	_, diskSize, err := cfg.FS.Space()
	if err != nil {
		return nil, err
	}
	largest := min(max(disk.RoundUp(diskSize/fewestSegments), MinSegment), maxSegment)
	l := &Log{excerpts: newTurns(), wholes: newTurns(), fs: cfg.FS, loose: map[batch.Ref]Place{}, remains: map[batch.Ref]Place{}, strays: map[batch.Ref]stray{}, warm: map[Place][]byte{}, ends: map[uint64]int64{}}
	l.series = segment.Open(segment.Config{
		FS: cfg.FS, Kind: "bundles", MinSize: MinSegment, MaxSize: largest, KeptToGrow: keptToGrow, Shape: disk.File.Allocate, Fits: cfg.Fits, Squeezed: cfg.Squeezed,
	}, cfg.Names)
	if l.onSmallDisk() {
		l.series.Measure()
	}
	if err := l.restore(cfg.Manifest); err != nil {
		return nil, err
	}
	for _, p := range l.loose {
		// A chapter may have taken it in since, and the scan may replace it by a copy that no chapter names.
		l.keep(p.Segment, cfg.Height)
	}
	from := l.tail
	unscanned, _ := l.series.Bytes()
	for _, seg := range l.series.All() {
		tooOld := cfg.Manifest == nil && cfg.Height > 0 && unscanned > maxBlindScan
		unscanned -= seg.Size
		if seg.Number < from.Segment {
			continue
		}
		// It may hold bundles of any chapter, which the manifest does not know of.
		l.keep(seg.Number, cfg.Height)
		if seg.Number > from.Segment {
			from.Offset = 0
		}
		if !tooOld {
			if err := l.scan(seg, int64(from.Offset)); err != nil {
				return nil, err
			}
		}
	}
	l.series.Resume(l.tail.Segment)
	l.active, _ = l.series.Find(l.tail.Segment)
	l.end = int64(l.tail.Offset)
	return l, nil
}

func (l *Log) restore(m *wire.BundleManifest) error {
	l.tail = Place{Segment: m.GetScanSegment(), Offset: m.GetScanOffset()}
	for i := range min(len(m.GetSegments()), len(m.GetLastHeights())) {
		seg, found := l.series.Find(m.Segments[i])
		if found {
			l.keep(seg.Number, m.LastHeights[i])
			if err := l.measure(seg); err != nil {
				return err
			}
		}
		if _, short := l.ends[seg.Number]; !found || short {
			l.goneUpTo = max(l.goneUpTo, m.LastHeights[i])
		}
	}
	for _, b := range m.GetLoose() {
		if _, ok := l.series.Find(b.Segment); ok && len(b.Ref) == chapter.RefSize {
			l.hold(chapter.RefAt(b.Ref), Place{b.Segment, b.Offset, b.Size})
		}
	}
	return nil
}

// measure notes the end of a file that is shorter than its name says.
func (l *Log) measure(seg segment.Segment) error {
	var size int64
	err := disk.With(l.fs, seg.Name(), disk.Cached, func(f disk.File) (err error) {
		size, err = f.Size()
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // as in a folder that is inspected while it is in use
		return err
	} else if size < seg.Size {
		l.ends[seg.Number] = size
	}
	return nil
}

func (l *Log) scan(seg segment.Segment, from int64) error {
	return disk.With(l.fs, seg.Name(), disk.Direct, func(f disk.File) error {
		end := from
		for frame, err := range seg.Scan(f, from, seg.Size) {
			if err != nil {
				return err
			}
			if frame.Offset != end && frame.Offset != disk.RoundUp(end) {
				l.holes++
				l.noteRemains(seg, f, end, frame.Offset)
				l.noteStrays(seg, f, end, frame.Offset)
			}
			end = frame.End()
			l.tail = Place{Segment: seg.Number, Offset: uint32(disk.RoundUp(frame.End()))}
			if len(frame.Body) > labelSize && frame.Body[0] == arrivedLoose {
				p := Place{seg.Number, uint32(frame.Offset), uint32(len(frame.Body) - labelSize)}
				l.hold(chapter.RefAt(frame.Body[1:]), p)
				if l.warmed += frame.End() - frame.Offset; l.warmed <= maxWarm {
					l.warm[p] = slices.Clone(frame.Body[labelSize:])
				}
			}
		}
		if cut, short := l.ends[seg.Number]; !short || end < cut {
			l.ends[seg.Number] = end
		}
		if seg.Begun(f, end) || seg.Begun(f, disk.RoundUp(end)) {
			l.holes++
			if past := l.noteRemains(seg, f, end, min(end+maxSpared, seg.Size)); past > end { // so that no write destroys them
				l.tail = Place{Segment: seg.Number, Offset: uint32(disk.RoundUp(past))}
			}
		} else {
			l.noteStrays(seg, f, end, seg.Size)
		}
		if l.tail.Segment == seg.Number {
			l.scanned = append(l.scanned, stretch{seg, from, int64(l.tail.Offset)})
		}
		return nil
	})
}

// Holes returns the number of places at which Open passed over a damaged or torn frame.
func (l *Log) Holes() int { return l.holes }

// GoneUpTo returns the highest chapter that may have had bundles in a segment which Open did not find whole, or 0.
func (l *Log) GoneUpTo() uint64 { return l.goneUpTo }

// PastEnd reports whether Open found a place's segment to end before it. Ask before the first Append.
func (l *Log) PastEnd(p Place) bool {
	end, known := l.ends[p.Segment]
	return known && int64(p.Offset)+int64(p.Size) >= end
}

// stretch is part of a segment.
type stretch struct {
	segment  segment.Segment
	from, to int64
}

// Resync makes durable the last frames that Open found, which a process that was
// killed, or whose sync failed, may not have. Call it before reporting any bundle.
func (l *Log) Resync() error {
	left := int64(maxUnsynced)
	for _, s := range slices.Backward(l.scanned) {
		length := min(s.to-s.from, left)
		if err := disk.Resync(l.fs, s.segment.Name(), disk.Direct, s.to-length, s.to); err != nil {
			return err
		}
		if left -= length; left == 0 {
			break
		}
	}
	return nil
}

// Manifest returns what Open needs to know about the frames written so far, as if
// some filed bundles were discarded already. It does not block.
func (l *Log) Manifest(filed []batch.Ref) *wire.BundleManifest {
	l.mu.Lock()
	settled, loose, uses := l.settled(), maps.Clone(l.loose), slices.Clone(l.uses)
	l.mu.Unlock()
	for _, ref := range filed {
		delete(loose, ref)
	}

	m := &wire.BundleManifest{ScanSegment: settled.Segment, ScanOffset: settled.Offset}
	m.Segments, m.LastHeights = make([]uint64, len(uses)), make([]uint64, len(uses))
	for i, u := range uses {
		m.Segments[i], m.LastHeights[i] = u.number, u.lastHeight
	}
	for _, ref := range slices.SortedFunc(maps.Keys(loose), batch.Ref.Compare) {
		p := loose[ref]
		m.Loose = append(m.Loose, &wire.LooseBundle{Ref: chapter.AppendRef(nil, ref), Segment: p.Segment, Offset: p.Offset, Size: p.Size})
	}
	return m
}
