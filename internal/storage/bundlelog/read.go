package bundlelog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// ReadLoose is ReadAt, but spares the disk the first time for a bundle that Open has read.
func (l *Log) ReadLoose(ref batch.Ref, p Place) ([]byte, error) {
	l.mu.Lock()
	bundle, ok := l.warm[p]
	if ok = ok && l.loose[ref] == p; ok { // a stale place may name another's
		delete(l.warm, p)
	}
	l.mu.Unlock()
	if ok {
		return bundle, nil
	}
	return l.ReadAt(ref, p)
}

// ReadAt returns a whole bundle from the disk itself, past the page cache. If it is
// damaged and loose, it is discarded.
func (l *Log) ReadAt(ref batch.Ref, p Place) ([]byte, error) {
	if l.Find(ref) != p { // a block may be waiting for a loose one
		defer l.wholes.forHistory(int64(p.Size))()
	}
	return l.ReadNow(ref, p)
}

// ReadNow is ReadAt for a caller that bounds its own reads, and that consumers wait for. It takes no turn.
func (l *Log) ReadNow(ref batch.Ref, p Place) ([]byte, error) {
	bundle, err := l.read(p, func(stored batch.Ref) bool { return stored == ref })
	if errors.Is(err, disk.ErrDamaged) && l.Find(ref) == p {
		l.Discard(ref)
		l.mu.Lock()
		l.remains[ref] = p
		l.mu.Unlock()
	}
	return bundle, err
}

// Bundles share a request while less than runGap lies between them, up to runBytes.
const runGap, runBytes = 8 << 10, 1 << 20

// Stored is a bundle and its place.
type Stored struct {
	Ref batch.Ref
	Place
}

func (p Place) end() int64 { return int64(p.Offset) + frameOverhead + int64(p.Size) }

// Runs sorts some bundles, and cuts them into lists for ReadRun.
func Runs(all []Stored) (runs [][]Stored) {
	slices.SortFunc(all, func(a, b Stored) int {
		return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Offset, b.Offset))
	})
	for len(all) > 0 {
		n := 1
		for n < len(all) && all[n].Segment == all[0].Segment && int64(all[n].Offset) <= all[n-1].end()+runGap && all[n].end() <= int64(all[0].Offset)+runBytes {
			n++
		}
		runs, all = append(runs, all[:n]), all[n:]
	}
	return runs
}

// ReadRun is ReadNow for neighbours, with one request. It gives nil for any that ReadNow has more to say about.
func (l *Log) ReadRun(run []Stored) [][]byte {
	bundles := make([][]byte, len(run))
	seg, ok := l.series.Find(run[0].Segment)
	from, to := int64(run[0].Offset-run[0].Offset%disk.Align), int64(0)
	for _, b := range run {
		to = max(to, b.end())
	}
	if !ok || to > seg.Size {
		return bundles
	}
	pages := disk.Buffer(disk.RoundUp(to - from))
	if disk.With(l.fs, seg.Name(), disk.Direct, func(f disk.File) error { return disk.ReadFull(f, pages, from) }) != nil {
		return bundles
	}
	for i, b := range run {
		if body, ok := seg.Body(pages[int64(b.Offset)-from : b.end()-from]); ok && chapter.RefAt(body[1:]) == b.Ref {
			bundles[i] = body[labelSize:]
		}
	}
	return bundles
}

// ReadAny reads whichever bundle is at a place, from the disk itself. It has only its ref and its bytes.
func (l *Log) ReadAny(p Place) (b *batch.Bundle, err error) {
	defer l.wholes.forHistory(int64(p.Size))()
	b = &batch.Bundle{}
	b.Bytes, err = l.read(p, func(stored batch.Ref) bool {
		b.Ref = stored
		return true
	})
	return b, err
}

// ReadUnchecked returns what can be read of the bundle at a place, or nil. If just one bit is wrong, it mends that.
func (l *Log) ReadUnchecked(p Place) []byte {
	if frame := l.salvage(p); frame != nil {
		return segment.Corrected(frame, labelSize)
	}
	return nil
}

// salvage returns what can be read of the frame at a place, or nil.
func (l *Log) salvage(p Place) (frame []byte) {
	seg, ok := l.series.Find(p.Segment)
	if !ok || int(p.Size) > batch.MaxBundleBytes {
		return nil
	}
	defer l.wholes.forHistory(int64(p.Size))()
	skip := int64(p.Offset % disk.Align)
	_ = disk.With(l.fs, seg.Name(), disk.Direct, func(f disk.File) error { // whatever the error, nothing can be read
		pages := disk.Buffer(disk.RoundUp(skip + frameOverhead + int64(p.Size)))
		disk.Salvage(f, pages, int64(p.Offset)-skip)
		frame = pages[skip:][:frameOverhead+int64(p.Size)]
		return nil
	})
	return frame
}

func (l *Log) read(p Place, expected func(batch.Ref) bool) ([]byte, error) {
	seg, ok := l.series.Find(p.Segment)
	if !ok {
		return nil, ErrMissing
	}
	skip, length := int64(p.Offset%disk.Align), frameOverhead+int64(p.Size)
	if int64(p.Offset)+length > seg.Size {
		return nil, disk.AsDamage(seg.Name(), disk.ErrDamaged)
	}
	pages := disk.Buffer(disk.RoundUp(skip + length))
	var bundle []byte
	err := disk.AsDamage(seg.Name(), disk.With(l.fs, seg.Name(), disk.Direct, func(f disk.File) error {
		if err := disk.ReadFull(f, pages, int64(p.Offset)-skip); err != nil {
			return err
		}
		body, ok := seg.Body(pages[skip : skip+length])
		if !ok || !expected(chapter.RefAt(body[1:])) {
			return disk.ErrDamaged
		}
		bundle = body[labelSize:]
		return nil
	}))
	return bundle, err
}

// Excerpt is some bytes of a stored bundle.
type Excerpt struct {
	Place Place
	At    uint32
	Into  []byte
}

func (e *Excerpt) offset() int64 { return int64(e.Place.Offset) + frameOverhead + int64(e.At) }

func (e *Excerpt) zone() zone { return zone{e.Place.Segment, e.offset() - e.offset()%zoneSize} }

// ReadExcerpts fills in excerpts through the page cache, and returns how many of the
// first it filled before any error. It checks nothing.
func (l *Log) ReadExcerpts(excerpts []Excerpt) (done int, err error) {
	defer l.evictIdle()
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
			n, err := l.readFrom(f, excerpts[done:end])
			if !l.Covers(excerpts[done].Place) {
				return ErrMissing // the file was released meanwhile, and may hold other bundles by now
			}
			done += n
			return err
		}))
	}
	return done, err
}

func (l *Log) evictIdle() {
	for _, z := range l.readahead.takeIdle() {
		if seg, ok := l.series.Find(z.segment); ok {
			// It is only a hint, and the next read reports any trouble with the file.
			_ = disk.With(l.fs, seg.Name(), disk.Cached, func(f disk.File) error {
				f.Evict(z.offset, zoneSize)
				return nil
			})
		}
	}
}

func (l *Log) readFrom(f disk.File, excerpts []Excerpt) (done int, err error) {
	for done < len(excerpts) && err == nil {
		var n int
		if rest := excerpts[done:]; l.readahead.hit(rest[0].zone()) {
			n, err = readEach(f, rest[:1])
		} else {
			n, err = l.readInTurn(f, rest)
		}
		done += n
	}
	return done, err
}

// readInTurn asks the disk for as many of the first excerpts as one turn allows, and reads them.
func (l *Log) readInTurn(f disk.File, excerpts []Excerpt) (int, error) {
	defer l.excerpts.forHistory(zoneSize)()
	asked := 0
	for work := 0; asked < min(len(excerpts), warmReads) && work < warmReads; asked++ {
		work += l.readahead.prefetch(f, &excerpts[asked])
	}
	return readEach(f, excerpts[:asked])
}

func readEach(f disk.File, excerpts []Excerpt) (done int, err error) {
	for ; done < len(excerpts); done++ {
		if err := disk.ReadFull(f, excerpts[done].Into, excerpts[done].offset()); err != nil {
			return done, err
		}
	}
	return done, nil
}
