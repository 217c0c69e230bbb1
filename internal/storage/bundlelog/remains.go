package bundlelog

import (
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
		switch length, label := seg.Claimed(f, at, labelSize); {
		case label != nil && at+segment.Overhead+length <= to:
			p := Place{seg.Number, uint32(at), uint32(length - labelSize)}
			l.remains[chapter.RefAt(label[1:])] = p
			if b, err := batch.ParseBundle(l.ReadUnchecked(p)); err == nil { // the damage may be in the label
				l.remains[b.Ref] = p
			}
			end = at + segment.Overhead + length
			at = end
		case at < disk.RoundUp(at):
			at = disk.RoundUp(at)
		default:
			return end
		}
	}
}

func (l *Log) hasRemains(number uint64) bool {
	for _, p := range l.remains {
		if p.Segment == number {
			return true
		}
	}
	return false
}

// Remains returns where a loose bundle was found damaged, or the zero Place. It does not block.
func (l *Log) Remains(ref batch.Ref) Place {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.remains[ref]
}
