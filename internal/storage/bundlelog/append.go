package bundlelog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// maxWrite bounds one write of several bundles, and so the hole that a power loss
// can leave before a later, synced write.
const maxWrite = 4 << 20

// maxHole bounds the room that refused writes leave empty in one segment, well within what a scan passes
// over. A file system that copies on write may refuse any number of writes, and then take one again.
const maxHole = 4 * maxWrite

// write is room that has been claimed for some bundles.
type write struct {
	segment segment.Segment
	start   Place
	length  int64
	bundles []*batch.Bundle
}

// Append writes and syncs loose bundles. Calls may overlap. After any error but
// disk.ErrFull, every later call fails, and the broker must stop.
func (l *Log) Append(bundles []*batch.Bundle) error {
	defer l.excerpts.forNew()()
	defer l.wholes.forNew()()
	return l.storeLoose(bundles)
}

// AppendOld is Append for history, which gives way to new bundles.
func (l *Log) AppendOld(bundles []*batch.Bundle) error {
	defer l.wholes.forHistory(maxOvertaking)()
	return l.storeLoose(bundles)
}

func (l *Log) storeLoose(bundles []*batch.Bundle) error {
	return l.store(bundles, func(b *batch.Bundle, p Place) { l.hold(b.Ref, p) })
}

// store calls stored for each bundle, with the lock held, once all are synced.
func (l *Log) store(bundles []*batch.Bundle, stored func(*batch.Bundle, Place)) error {
	var writes []write
	var err error
	for rest := bundles; len(rest) > 0 && err == nil; {
		var w write
		if w, err = l.claim(rest); err == nil {
			writes, rest = append(writes, w), rest[len(w.bundles):]
			if err = l.write(w); err != nil {
				l.refused.Add(w.length)
			}
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if disk.IsFull(err) {
		err = disk.ErrFull
	} else if err != nil && l.failed == nil {
		l.failed = fmt.Errorf("storing bundles: %w", err)
	}
	err = cmp.Or(l.failed, err)
	for _, w := range writes {
		l.writing = slices.DeleteFunc(l.writing, func(p Place) bool { return p == w.start })
		for p, i := w.start, 0; i < len(w.bundles) && err == nil; i++ {
			p.Size = uint32(len(w.bundles[i].Bytes))
			stored(w.bundles[i], p)
			p.Offset += frameOverhead + p.Size
		}
	}
	return err
}

// claim takes room for at least the first of the bundles.
func (l *Log) claim(bundles []*batch.Bundle) (write, error) {
	l.placing.Lock()
	defer l.placing.Unlock()
	length, count := frameSize(bundles[0]), 1
	if l.end+length > l.active.Size || l.refused.Load() > maxHole {
		if err := l.advance(length); err != nil {
			return write{}, err
		}
	}
	for count < len(bundles) && length+frameSize(bundles[count]) <= min(l.active.Size-l.end, maxWrite) {
		length, count = length+frameSize(bundles[count]), count+1
	}
	w := write{l.active, Place{Segment: l.active.Number, Offset: uint32(l.end)}, disk.RoundUp(length), bundles[:count]}
	l.end, l.pace.written = l.end+w.length, l.pace.written+w.length

	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing, l.tail = append(l.writing, w.start), Place{Segment: l.active.Number, Offset: uint32(l.end)}
	return w, nil
}

// Expect has later segments take a size, however little the log holds, if the disk has a thousand times that free.
func (l *Log) Expect(size int64) {
	if free, _, err := l.fs.Space(); err == nil {
		l.series.Expect(min(size, free>>10))
	}
}

// advance goes on to a segment with room for some bytes. The caller holds placing.
func (l *Log) advance(length int64) error {
	if l.active.Size-l.end > l.active.Size/endShare && l.onSmallDisk() {
		l.active, _ = l.series.Shorten(l.active, l.end) // if it fails, only room is lost
	}
	next, err := l.series.Advance(length)
	if err == nil {
		l.moveTo(next)
	}
	return err
}

func (l *Log) moveTo(next segment.Segment) {
	l.active, l.end = next, 0
	l.refused.Store(0)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail = Place{Segment: next.Number}
}

func frameSize(b *batch.Bundle) int64 { return frameOverhead + int64(len(b.Bytes)) }

func (l *Log) write(w write) error {
	buffer := l.buffer.Swap(nil)
	if buffer == nil || int64(len(*buffer)) < w.length {
		buffer = new(disk.Buffer(2 * w.length))
	}
	defer l.buffer.Store(buffer)

	frames := (*buffer)[:0]
	label := [labelSize]byte{arrivedLoose}
	for _, b := range w.bundles {
		frames = w.segment.AppendFrame(frames, chapter.AppendRef(label[:1], b.Ref), b.Bytes)
	}
	clear(frames[len(frames):w.length])
	return disk.With(l.fs, w.segment.Name(), disk.Direct, func(f disk.File) error {
		if _, err := f.WriteAt(frames[:w.length], int64(w.start.Offset)); err != nil {
			return err
		}
		return l.sync(f)
	})
}

// sync takes one call at a time. A failure may have lost the bytes of any write so far, and the
// system may report it only once, so it must be noted before the next sync can succeed.
func (l *Log) sync(f disk.File) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	err := f.Sync()
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if disk.IsFull(err) {
			err = errors.New(err.Error()) // so that it cannot pass for a write that was merely refused
		}
		l.failed = cmp.Or(l.failed, fmt.Errorf("syncing bundles: %w", err))
	}
	return err
}
