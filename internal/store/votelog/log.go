// Package votelog keeps agreement's votes and blocks. A vote may be sent only after
// Append has returned, and the log may be trusted only while MustRejoin is false.
// After any error from Append but disk.ErrFull, the broker must stop.
package votelog

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/disk"
	"github.com/tallyway/tallylog/internal/store/segment"
)

// MarkName is the file whose presence forbids the broker to trust its vote log.
const MarkName = "must-rejoin"

const (
	minSegment  = 256 << 10
	maxSegment  = 16 << 20
	stopSpacing = 128 << 10
)

// Log is safe for concurrent use. Its calls block.
type Log struct {
	fs     disk.FS
	series *segment.Series
	marked atomic.Bool

	appending sync.Mutex
	next      uint64 // sequence number
	wholeFrom uint64
	failed    error

	mu        sync.Mutex // never held during a disk call
	files     []file
	trimBelow uint64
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
	for _, r := range records {
		f.topHeight = max(f.topHeight, r.Height)
	}
}

// Append writes the records with one sync. A crash keeps all of them or none.
func (l *Log) Append(records []Record) error {
	body := encodeRecords(records)
	if len(body) > segment.MaxBody-headerSize {
		return fmt.Errorf("vote log: %d bytes are too many for one append", len(body))
	}
	l.appending.Lock()
	defer l.appending.Unlock()
	if l.failed == nil {
		if err := l.append(records, body); errors.Is(err, disk.ErrFull) {
			return err
		} else if err != nil {
			l.failed = fmt.Errorf("vote log: %w", err)
		}
	}
	return l.failed
}

func (l *Log) append(records []Record, body []byte) error {
	tail, expired := l.survey()
	if len(expired) > 0 {
		l.wholeFrom = max(l.wholeFrom, expired[len(expired)-1].lastSequence+1)
	}
	if need := int64(2*sealSize + len(body)); tail.closed || tail.end+need > tail.Size {
		seg, err := l.series.Advance(need)
		if disk.IsFull(err) {
			return disk.ErrFull
		} else if err != nil {
			return err
		}
		tail = file{Segment: seg}
	}
	h := header{sequence: l.next, wholeFrom: l.wholeFrom, newestSegment: l.series.Newest()}
	frame := tail.AppendFrame(make([]byte, 0, sealSize+len(body)), h.encode(), body)
	if err := l.write(tail, frame, h); err != nil {
		return err
	}
	tail.note(l.next, records, tail.end+int64(len(frame)))
	l.next++

	l.mu.Lock()
	defer l.mu.Unlock()
	// Only now does a synced frame say that the expired files may be missing.
	for _, f := range expired {
		l.series.Release(f.Number)
	}
	l.files = slices.DeleteFunc(l.files[len(expired):], func(f file) bool { return f.Number == tail.Number })
	l.files = append(l.files, tail)
	return nil
}

// survey returns the last file, and the first files that Trim has made needless.
func (l *Log) survey() (tail file, expired []file) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, f := range l.files {
		tail = f
		if i == len(expired) && i < len(l.files)-1 && f.topHeight < l.trimBelow {
			expired = append(expired, f)
		}
	}
	return tail, expired
}

func (l *Log) write(tail file, frame []byte, h header) error {
	return disk.With(l.fs, tail.Name(), disk.Cached, func(f disk.File) error {
		if _, err := f.WriteAt(frame, tail.end); err != nil {
			return err
		}
		if err := f.Sync(); err != nil {
			return err
		}
		h.sequence, h.seal = h.sequence+1, true
		_, err := f.WriteAt(tail.AppendFrame(nil, h.encode()), tail.end+int64(len(frame)))
		return err
	})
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
					more = more && (r.Height < fromHeight || yield(r, nil))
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

// frames visits the sound frames in part of a segment, until visit returns false.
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
func (l *Log) Tend() error { return l.series.Tend() }

// Bytes returns the size of the log's files. It does not block.
func (l *Log) Bytes() int64 {
	used, released := l.series.Bytes()
	return used + released
}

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
		err = errors.Join(disk.Discard(l.fs, MarkName), l.fs.SyncDir())
	}
	l.marked.Store(marked || err != nil)
	return err
}
