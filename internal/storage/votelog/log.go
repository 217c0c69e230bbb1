// Package votelog keeps agreement's votes and blocks. A vote may be sent only after Anchor and
// Append have returned, and the log may be trusted only while MustRejoin is false.
// After any error from Append but disk.ErrFull, the broker must stop.
package votelog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// MarkName is the file whose presence forbids the broker to trust its vote log.
const MarkName = "must-rejoin"

const (
	minSegment = 256 << 10
	maxSegment = 4 << 20
	// votesRoom is left after a frame that starts a file. Else a large block's votes would take a file of their own.
	votesRoom = 32 << 10
	// Votes get an eighth of a small disk, and whole files are freed, so that must hold many.
	fewestSegments = 128
	stopSpacing    = 128 << 10
)

// Log is safe for concurrent use. Its calls block.
type Log struct {
	fs     disk.FS
	series *segment.Series
	marked atomic.Bool
	behind atomic.Bool // the outer file, since the start

	appending sync.Mutex
	next      uint64 // sequence number
	wholeFrom uint64 // as in the last synced frame
	rises     []rise // as far back as heights may be undecided
	failed    error
	opened    uint64    // next, as Open found it
	anchor    *anchored // may be nil
	// A file system that copies on write can refuse a write within a file for want of room.
	begun    segment.Segment // a new file whose first frame was refused, and where the next must go
	unproved []Record        // synced, but there was no room to prove that

	rolling     sync.Mutex
	rollDropped bool

	mu        sync.Mutex // never held during a disk call
	files     []file
	trimBelow uint64
}

// rise is a frame with a record above all earlier ones.
type rise struct{ above, sequence uint64 }

func (l *Log) risesWith(next rise) []rise {
	return slices.Concat(l.rises[max(len(l.rises)-agree.MaxInFlight, 0):], []rise{next})
}

func highest(records []Record) (height uint64) {
	for _, r := range records {
		height = max(height, r.Height)
	}
	return height
}

// file is a segment that holds synced frames.
type file struct {
	segment.Segment
	lastStart, end int64 // of the last frame
	lastSequence   uint64
	topHeight      uint64
	stops          []stop
	closed         bool // it takes no more frames
}

// stop is a place from which Scan may start, for heights above all that came before.
type stop struct {
	offset    int64
	topHeight uint64
}

func (f *file) seek(height uint64) (offset int64) {
	for _, s := range f.stops {
		if s.topHeight < height {
			offset = s.offset
		}
	}
	return offset
}

func (f *file) note(sequence uint64, records []Record, end int64) {
	if f.end/stopSpacing != end/stopSpacing {
		f.stops = append(f.stops, stop{f.end, f.topHeight})
	}
	f.lastSequence, f.lastStart, f.end = sequence, f.end, end
	f.topHeight = max(f.topHeight, highest(records))
}

// Append syncs the records, and then a witness of that. A crash keeps all of them or none.
// After disk.ErrFull they may be kept, but to give them again, in the same order, stores each once.
func (l *Log) Append(records []Record) error {
	l.appending.Lock()
	defer l.appending.Unlock()
	if l.failed != nil {
		return l.failed
	}
	had := 0
	for had < min(len(records), len(l.unproved)) && records[had].equal(l.unproved[had]) {
		had++
	}
	body := encodeRecords(records[had:])
	if len(body) > segment.MaxBody-headerSize {
		return fmt.Errorf("vote log: %d bytes are too many for one append", len(body))
	}
	if had < len(records) {
		l.unproved = l.unproved[:had]
	}
	switch err := l.append(records[had:], body); {
	case err == nil:
		l.unproved = slices.Delete(l.unproved, 0, had)
		l.behind.Store(false)
	case errors.Is(err, errUnproved):
		l.unproved = append(l.unproved, records[had:]...)
		return disk.ErrFull
	case errors.Is(err, disk.ErrFull):
		return err
	default:
		l.failed = fmt.Errorf("vote log: %w", err)
	}
	return l.failed
}

var errUnproved = errors.New("there is no room to prove that a frame was synced")

func (r Record) equal(other Record) bool {
	return r.Height == other.Height && bytes.Equal(r.Data, other.Data)
}

func (l *Log) append(records []Record, body []byte) error {
	l.releaseExpired()
	tail, expired, top := l.survey()
	h := header{sequence: l.next, wholeFrom: l.wholeFrom}
	if len(expired) > 0 {
		h.wholeFrom = max(h.wholeFrom, expired[len(expired)-1].lastSequence+1)
	}
	// Votes may come before the decisions below them, so a decision frees only the frames before the first such vote.
	rises := l.risesWith(rise{top, h.sequence})
	for _, from := range rises {
		if slices.ContainsFunc(records, func(r Record) bool { return r.Decides && r.Height >= from.above }) {
			h.wholeFrom = max(h.wholeFrom, from.sequence)
		}
	}
	need := int64(2*sealSize + len(body))
	fresh := l.begun.Size > 0 || tail.closed || tail.end+need > tail.Size
	if fresh && need > l.begun.Size {
		seg, err := l.advance(need + votesRoom)
		if err != nil {
			return err
		}
		l.begun = seg
	}
	if fresh {
		tail = file{Segment: l.begun}
	}
	h.newestSegment = l.series.Newest()
	frame := tail.AppendFrame(make([]byte, 0, sealSize+len(body)), h.encode(), body)
	unsealed, err := l.write(tail, frame, h)
	if err != nil {
		return err
	}
	l.begun = segment.Segment{}
	tail.note(l.next, records, tail.end+int64(len(frame)))
	if highest(records) > top {
		l.rises = rises
	}
	l.next, l.wholeFrom = l.next+1, h.wholeFrom

	l.mu.Lock()
	if fresh {
		l.files = append(l.files, tail)
		l.releaseUnused()
	}
	l.files[len(l.files)-1] = tail
	l.mu.Unlock()
	l.releaseExpired()
	if err = l.raise(); disk.IsFull(err) || err == nil && unsealed && l.anchor.lacksOuter() {
		return errUnproved
	}
	return err
}

// advance removes released files for room, if none is large enough to be used again.
func (l *Log) advance(need int64) (segment.Segment, error) {
	for {
		seg, err := l.series.Advance(need)
		if !disk.IsFull(err) {
			return seg, err
		}
		if shed, err := l.series.Shed(); err != nil || !shed {
			return seg, cmp.Or(err, disk.ErrFull)
		}
	}
}

// survey returns the last file, the first files that Trim has made needless, and the highest height.
func (l *Log) survey() (tail file, expired []file, top uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.files {
		tail, top = f, max(top, f.topHeight)
	}
	// The highest heights may be undecided, so they stay in case the checkpoint that covers them is damaged.
	for i, f := range l.files {
		if i == len(expired) && f.Number != tail.Number && f.topHeight < l.trimBelow && f.topHeight+agree.MaxInFlight <= top {
			expired = append(expired, f)
		}
	}
	return tail, expired, top
}

// releaseExpired gives up the needless files that a synced frame says may be missing.
// It needs no room, so a log that has filled its disk can still be trimmed.
func (l *Log) releaseExpired() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.files) > 1 && l.files[0].topHeight < l.trimBelow && l.files[0].lastSequence < l.wholeFrom {
		l.series.Release(l.files[0].Number)
		l.files = l.files[1:]
	}
}

// releaseUnused gives up the files that were made ready, and then passed over as too small.
func (l *Log) releaseUnused() {
	for _, seg := range l.series.All() {
		_, used := slices.BinarySearchFunc(l.files, seg.Number, func(f file, number uint64) int { return cmp.Compare(f.Number, number) })
		if !used {
			l.series.Release(seg.Number) // which spares those after the tail
		}
	}
}

// write returns disk.ErrFull if the frame was refused, and reports whether only its seal was.
func (l *Log) write(tail file, frame []byte, h header) (unsealed bool, err error) {
	err = disk.With(l.fs, tail.Name(), disk.Cached, func(f disk.File) error {
		// A write of part of a page would first read that page, so this one fills those of the frame and its seal.
		pages := make([]byte, disk.RoundUp(tail.end+int64(len(frame))+sealSize)-tail.end)
		copy(pages, frame)
		switch n, err := f.WriteAt(pages, tail.end); {
		case err != nil && !disk.IsFull(err):
			return err
		case n < len(frame):
			return disk.ErrFull
		}
		if err := f.Sync(); err != nil {
			return err
		}
		h.sequence, h.seal = h.sequence+1, true
		_, err := f.WriteAt(tail.AppendFrame(nil, h.encode()), tail.end+int64(len(frame)))
		if unsealed = disk.IsFull(err); unsealed {
			return nil
		} else if err != nil || !l.anchor.lacksOuter() {
			return err
		}
		return f.Sync()
	})
	return unsealed, err
}

// Scan yields the records at or above a height, in the order of their appending.
// It passes over damaged ones.
func (l *Log) Scan(fromHeight uint64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		l.mu.Lock()
		files := slices.Clone(l.files)
		l.mu.Unlock()
		for _, f := range files {
			if f.topHeight < fromHeight {
				continue
			}
			more := true
			err := l.frames(f.Segment, f.seek(fromHeight), f.end, func(_ header, records []Record, _ int64) bool {
				for _, r := range records {
					more = more && (r.Height < fromHeight || yield(Record{Height: r.Height, Data: slices.Clone(r.Data)}, nil))
				}
				return more
			})
			if err != nil && more && !errors.Is(err, fs.ErrNotExist) { // else trimmed meanwhile
				yield(Record{}, err)
				return
			}
			if !more {
				return
			}
		}
	}
}

// frames visits the sound frames in part of a segment, until visit returns false. It must keep no record's data.
func (l *Log) frames(seg segment.Segment, from, to int64, visit func(h header, records []Record, end int64) bool) error {
	return disk.With(l.fs, seg.Name(), disk.Cached, func(f disk.File) error {
		for frame, err := range seg.Scan(f, from, to) {
			if err != nil {
				return err
			}
			if h, records, ok := decode(frame.Body); ok && !visit(h, records, frame.End()) {
				break
			}
		}
		return nil
	})
}

// Trim lets records below a height go, whole files at a time. It does not block.
func (l *Log) Trim(below uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trimBelow = max(l.trimBelow, below)
}

// Tend makes the next file ready, so that Append need not.
func (l *Log) Tend() error { return cmp.Or(l.tendAnchor(), l.series.Tend()) }

// Shed removes one released file, and reports whether there was one.
func (l *Log) Shed() (bool, error) { return l.series.Shed() }

// Bytes returns the size of the files in use, and of those that wait to be used again.
// It does not block.
func (l *Log) Bytes() (used, released int64) { return l.series.Bytes() }

// MustRejoin reports whether the log may lack votes that were sent. It does not block.
func (l *Log) MustRejoin() bool { return l.marked.Load() }

// SetMustRejoin sets or clears the mark durably.
func (l *Log) SetMustRejoin(marked bool) error {
	l.appending.Lock()
	defer l.appending.Unlock()
	var err error
	switch {
	case marked == l.marked.Load():
		return nil
	case marked:
		err = disk.WriteFile(l.fs, MarkName)
	default:
		if err = l.dropRoll(); err == nil {
			err = errors.Join(disk.Discard(l.fs, asideName), disk.Discard(l.fs, MarkName), l.fs.SyncDir())
		}
	}
	l.marked.Store(marked || err != nil)
	return err
}
