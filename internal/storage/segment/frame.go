package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"sync"
	"syscall"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// A segment holds frames, with anything at all between and after them. Numbers
// are little-endian.
//
//	u64 the segment's tag
//	u32 length of the body
//	u32 CRC-32C of the length and the body
//	body
//
// The tag is random, secret and part of the file's name. So a reader finds the next
// frame after damage by searching for it, no payload can pass for a frame, and
// renaming a file empties it.
const (
	// Overhead is the size of a frame with no body.
	Overhead = 16
	// MaxBody bounds a frame's body.
	MaxBody = 64 << 20

	tagSize = 8
	// MaxGap is how far past a frame Scan looks for the next.
	MaxGap = 32 << 20
	// A scan's reads double in size between these, for as long as they find frames.
	scanStep, maxScanStep = 256 << 10, 8 << 20
)

var le = binary.LittleEndian

// AppendFrame adds to b a frame of this segment whose body is the parts, joined.
func (s Segment) AppendFrame(b []byte, parts ...[]byte) []byte {
	start := len(b)
	b = le.AppendUint64(le.AppendUint64(b, s.tag), 0)
	for _, part := range parts {
		b = append(b, part...)
	}
	frame := b[start:]
	le.PutUint32(frame[tagSize:], uint32(len(frame)-Overhead))
	le.PutUint32(frame[tagSize+4:], checksum(frame))
	return b
}

// Body checks one whole frame.
func (s Segment) Body(frame []byte) ([]byte, bool) {
	if len(frame) < Overhead || le.Uint64(frame) != s.tag || le.Uint32(frame[tagSize+4:]) != checksum(frame) {
		return nil, false
	}
	return frame[Overhead:], true
}

// Corrected returns a whole frame's body from an offset on, less the one flipped bit that the checksum locates there, if any.
// More damage can pass for that, so the caller needs a hash of its own.
func Corrected(frame []byte, from int) []byte {
	rest := frame[Overhead+from:]
	if mended, ok := disk.FlippedBack(rest, checksum(frame)^le.Uint32(frame[tagSize+4:])); ok {
		return mended
	}
	return rest
}

func checksum(frame []byte) uint32 {
	return disk.Checksum(disk.Checksum(0, frame[tagSize:tagSize+4]), frame[Overhead:])
}

// Begun reports whether a frame, sound or not, starts at an offset.
func (s Segment) Begun(f io.ReaderAt, offset int64) bool {
	w := openWindow(f, offset+tagSize)
	defer w.close()
	return s.nearlyTag(w.from(offset, tagSize))
}

// nearlyTag reports whether b starts with half of the tag's bytes in their places. A damaged tag mostly
// does, and that of a frame from the file's earlier use does once in sixty million.
func (s Segment) nearlyTag(b []byte) bool {
	same := 0
	for i := range tagSize {
		if b[i] == byte(s.tag>>(8*i)) {
			same++
		}
	}
	return same >= tagSize/2
}

// Claimed returns what the header at an offset says: the length of its body, which may be any number, and
// that body's first bytes. They are nil if there is no such header.
func (s Segment) Claimed(f io.ReaderAt, offset int64, first int) (length int64, start []byte) {
	w := openWindow(f, offset+Overhead+int64(first))
	defer w.close()
	b := w.from(offset, Overhead+int64(first))
	if !s.nearlyTag(b) {
		return 0, nil
	}
	return int64(le.Uint32(b[tagSize:])), bytes.Clone(b[Overhead:][:first])
}

// Untagged returns the body of a frame at an offset that is sound but for its tag, and ends by another offset.
// It may as well be from the file's earlier use, or be part of a payload of then.
func Untagged(f io.ReaderAt, offset, to int64) []byte {
	if offset+Overhead > to {
		return nil
	}
	w := openWindow(f, offset+Overhead)
	defer w.close()
	size := Overhead + int64(le.Uint32(w.from(offset, Overhead)[tagSize:]))
	if w.end = offset + size; size == Overhead || w.end > to {
		return nil
	}
	frame := w.from(offset, size)[:size]
	if body, sound := (Segment{tag: le.Uint64(frame)}).Body(frame); sound {
		return bytes.Clone(body)
	}
	return nil
}

// Frame is a sound frame's place and body.
type Frame struct {
	Offset int64
	Body   []byte
}

// End is the offset just past the frame.
func (f Frame) End() int64 { return f.Offset + Overhead + int64(len(f.Body)) }

// Scan yields the sound frames of a file between two offsets, and passes
// over all else, unreadable sectors included. A body is valid only until the next is asked for, or the scan ends.
func (s Segment) Scan(f io.ReaderAt, from, to int64) iter.Seq2[Frame, error] {
	return func(yield func(Frame, error) bool) {
		w := openWindow(f, to)
		defer w.close()
		tag := le.AppendUint64(nil, s.tag)
		for at, last := from, from; at+Overhead <= to && at-last < MaxGap && w.err == nil; {
			ahead := w.from(at, Overhead)
			if skip := bytes.Index(ahead, tag); skip != 0 {
				if skip < 0 {
					skip = len(ahead) - tagSize + 1
				}
				at += int64(skip)
				continue
			}
			size := Overhead + int64(le.Uint32(ahead[tagSize:]))
			if size <= min(to-at, Overhead+MaxBody) {
				if body, ok := s.Body(w.from(at, size)[:size:size]); ok {
					if w.found = true; !yield(Frame{at, body}, nil) {
						return
					}
					at, last = at+size, at+size
					continue
				}
			}
			at++
		}
		if w.err != nil {
			yield(Frame{}, w.err)
		}
	}
}

// window reads a file forward in large, aligned steps. What cannot be read shows as zeros.
type window struct {
	file       io.ReaderAt
	start, end int64
	bytes      []byte
	found      bool // a frame in bytes
	err        error
}

var windows = sync.Pool{New: func() any { return new(window) }}

func openWindow(f io.ReaderAt, end int64) *window {
	w := windows.Get().(*window)
	w.file, w.end = f, end
	return w
}

func (w *window) close() {
	*w = window{bytes: w.bytes[:0]}
	windows.Put(w)
}

// from returns at least n bytes that start at an offset.
func (w *window) from(at, n int64) []byte {
	if at+n > w.start+int64(len(w.bytes)) {
		w.move(at, n)
	}
	return w.bytes[at-w.start:]
}

func (w *window) move(at, n int64) {
	step := int64(len(w.bytes))
	if w.found {
		step, w.found = 2*step, false
	}
	w.start = at - at%disk.Align
	to := max(at+n, w.start+min(max(step, scanStep), maxScanStep))
	size := disk.RoundUp(min(to, w.end)) - w.start
	if size > int64(cap(w.bytes)) {
		w.bytes = disk.Buffer(size)
	}
	w.bytes = w.bytes[:size]
	read, err := w.file.ReadAt(w.bytes, w.start)
	if clear(w.bytes[read:]); errors.Is(err, syscall.EIO) {
		disk.Salvage(w.file, w.bytes, w.start) // a bad page fails its frame's checksum
	} else if !errors.Is(err, io.EOF) {
		w.err = errors.Join(w.err, err)
	}
}
