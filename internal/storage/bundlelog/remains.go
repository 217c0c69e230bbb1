package bundlelog

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// maxSpared bounds the damaged frames at the log's end that new ones do not overwrite. A scan must find those beyond them.
const maxSpared = segment.MaxGap / 2

// noteRemains follows the damaged frames between two offsets by their headers, and returns where the last ends.
func (l *Log) noteRemains(seg segment.Segment, f disk.File, end, to int64) int64 {
	for at := end; ; {
		switch p := l.noteFrame(seg, f, at, to); {
		case p.Exists():
			end = at + frameOverhead + int64(p.Size)
			at = end
		case at < disk.RoundUp(at):
			at = disk.RoundUp(at)
		default:
			return end
		}
	}
}

// noteFrame returns the place of a damaged frame that starts at one offset and ends by another, or the zero Place.
func (l *Log) noteFrame(seg segment.Segment, f disk.File, at, to int64) Place {
	length, label := seg.Claimed(f, at, labelSize)
	room := to - at - frameOverhead
	if label == nil || room <= 0 {
		return Place{}
	}
	labelled := chapter.RefAt(label[1:])
	asItLies := func(p Place) []byte { // since with a guessed size, the checksum could point at a sound bit
		frame := l.salvage(p)
		return frame[min(len(frame), frameOverhead):]
	}
	var p Place
	if size := length - labelSize; size > 0 && size <= room {
		p = Place{seg.Number, uint32(at), uint32(size)}
		l.remains[labelled] = p
		if b, err := batch.ParseBundle(asItLies(p)); err == nil { // the damage may be in the label
			if l.remains[b.Ref] = p; b.Ref == labelled {
				return p
			}
		}
	}
	// Or it may be in the length.
	most := Place{seg.Number, uint32(at), uint32(min(room, int64(batch.MaxBundleBytes)))}
	if b, err := batch.BundleAtStart(asItLies(most)); err == nil && b.Ref == labelled {
		p = Place{seg.Number, uint32(at), uint32(b.Size())}
		l.remains[labelled] = p
	}
	return p
}

func (l *Log) hasRemains(number uint64) bool {
	for _, p := range l.remains {
		if p.Segment == number {
			return true
		}
	}
	return false
}

// stray is a bundle whose frame is sound but for its tag. Either the tag is damaged, or the frame is from the file's earlier
// use. So it keeps no room on the disk and counts as no damage, and only one who asks for it by its hash gets this copy.
type stray struct {
	segment uint64
	bytes   []byte
}

// noteStrays follows such frames from where one is due, up to an offset. All together have at most maxSpared bytes.
func (l *Log) noteStrays(seg segment.Segment, f disk.File, at, to int64) {
	room := int64(maxSpared)
	for _, s := range l.strays {
		room -= int64(len(s.bytes))
	}
	for {
		switch body := segment.Untagged(f, at, min(to, at+room)); {
		case len(body) > labelSize:
			l.strays[chapter.RefAt(body[1:])] = stray{seg.Number, body[labelSize:]}
			at, room = at+segment.Overhead+int64(len(body)), room-int64(len(body))
		case at < disk.RoundUp(at):
			at = disk.RoundUp(at)
		default:
			return
		}
	}
}

// Remains returns the size of a loose bundle that was found damaged, or 0, and what reads it unchecked. Only that blocks.
func (l *Log) Remains(ref batch.Ref) (size uint32, read func() []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s, found := l.strays[ref]; found {
		return uint32(len(s.bytes)), func() []byte { return slices.Clone(s.bytes) }
	}
	p := l.remains[ref]
	return p.Size, func() []byte { return l.ReadUnchecked(p) }
}
