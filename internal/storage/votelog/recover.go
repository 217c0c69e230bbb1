package votelog

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/segment"
)

// Create starts a new log, in a folder that has none.
func Create(folder disk.FS) error {
	l, err := newLog(folder, nil)
	if err != nil {
		return err
	}
	return l.Append(nil)
}

func newLog(folder disk.FS, names []string) (*Log, error) {
	_, diskSize, err := folder.Space()
	if err != nil {
		return nil, err
	}
	largest := min(max(disk.RoundUp(diskSize/fewestSegments), minSegment), maxSegment)
	cfg := segment.Config{FS: folder, Kind: "votes", MinSize: minSegment, MaxSize: largest, Shape: segment.Prewrite}
	l := &Log{fs: fewOf(folder, names), series: segment.Open(cfg, names), next: 1, wholeFrom: 1}
	l.marked.Store(slices.Contains(names, MarkName))
	return l, nil
}

// Open reads the log among a folder's names. It drops a torn tail, and sets the
// must-rejoin mark if there is no log, or any sign that synced frames were lost
// since the latest decision.
func Open(folder disk.FS, names []string) (*Log, error) {
	l, err := openOnce(folder, names)
	if disk.IsFull(err) { // a frame that only the cache had is gone by now
		return openOnce(folder, names)
	}
	return l, err
}

func openOnce(folder disk.FS, names []string) (*Log, error) {
	l, err := newLog(folder, names)
	if err != nil {
		return nil, err
	}
	lost, err := l.load()
	if err != nil {
		return nil, err
	}
	if l.opened = l.next; lost {
		if err := l.SetMustRejoin(true); err != nil {
			return nil, err
		}
		l.wholeFrom = l.next
	}
	if tail, _, _ := l.survey(); tail.Number > 0 {
		if err := disk.Resync(folder, tail.Name(), disk.Cached, tail.lastStart, tail.end); err != nil {
			return nil, err
		}
	}
	// A broker that could not start on a full disk could not free any of it.
	if err := l.Append(nil); !errors.Is(err, disk.ErrFull) {
		return l, err
	}
	return l, nil
}

// Condition is what Open would find.
type Condition struct {
	Marked, Lost bool
	Height       uint64 // of the highest record
}

// Check reads the log among a folder's names, and changes nothing.
func Check(folder disk.FS, names []string) (c Condition, err error) {
	l, err := newLog(folder, names)
	if err != nil {
		return c, err
	}
	c.Marked = l.MustRejoin()
	c.Lost, err = l.load()
	for _, f := range l.files {
		c.Height = max(c.Height, f.topHeight)
	}
	return c, err
}

func (l *Log) load() (lost bool, err error) {
	var (
		last        header
		lastMissing uint64 // sequence number
		active, top uint64
		empty       []uint64
	)
	for _, seg := range l.series.All() {
		found := file{Segment: seg}
		err := l.frames(seg, 0, seg.Size, func(h header, records []Record, end int64) bool {
			if h.sequence > l.next {
				lastMissing = h.sequence - 1
			}
			last, active, l.next = h, seg.Number, h.sequence
			if !h.seal {
				found.note(h.sequence, records, end)
				l.next++
			}
			if height := highest(records); height > top {
				l.rises, top = l.risesWith(rise{top, h.sequence}), height
			}
			return true
		})
		if err != nil {
			return false, err
		}
		if found.end > 0 {
			l.files = append(l.files, found)
		} else {
			empty = append(empty, seg.Number)
		}
	}
	cut, err := l.cutShort(active, last)
	lost = cut || len(l.files) == 0 || lastMissing >= last.wholeFrom
	if lost {
		// What follows the last sound frame is unknown, so write to none of it.
		active = max(l.series.Newest(), last.newestSegment)
		if len(l.files) > 0 {
			tail := &l.files[len(l.files)-1]
			tail.closed = true
		}
	}
	l.wholeFrom = max(last.wholeFrom, 1)
	l.series.Resume(active)
	for _, number := range empty {
		l.series.Release(number)
	}
	return lost, err
}

// cutShort reports whether a file that could hold frames after the last one found
// is missing or truncated.
func (l *Log) cutShort(active uint64, last header) (cut bool, err error) {
	for number := max(active, 1); number <= max(last.newestSegment, l.series.Newest()) && !cut && err == nil; number++ {
		seg, ok := l.series.Find(number)
		if !ok {
			return true, nil
		}
		if number == active && last.seal {
			continue
		}
		err = disk.With(l.fs, seg.Name(), disk.Cached, func(f disk.File) error {
			size, err := f.Size()
			cut = size < seg.Size && (number == active || size < sealSize)
			return err
		})
	}
	return cut, err
}

// OpenView reads the log among a folder's names for Scan and MustRejoin alone, and changes nothing.
func OpenView(folder disk.FS, names []string) (*Log, error) {
	l, err := newLog(folder, names)
	if err != nil {
		return nil, err
	}
	lost, err := l.load()
	l.marked.Store(lost || l.MustRejoin())
	return l, err
}
