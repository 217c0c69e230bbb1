package votelog

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// asideName is a checked file for the blocks that a marked log has been cut short of. It goes with the mark.
const asideName = "blocks-aside"

// keptStep bounds the records that SetAside writes again at once.
const keptStep = 1 << 20

// Aside returns what SetAside last wrote, or nil if that is nothing or is damaged.
func (l *Log) Aside() ([]byte, error) { return l.readOptional(asideName) }

// SetAside durably keeps encoded, and only then drops the records above a height. It is for a marked
// log, which may forget any vote, and no Append may overlap. After disk.ErrFull nothing is dropped.
func (l *Log) SetAside(above uint64, encoded []byte) error {
	if !l.MustRejoin() {
		return errors.New("vote log: only a marked one may forget votes")
	}
	if len(encoded) > 0 {
		if err := disk.WriteChecked(l.fs, asideName, encoded, nil); disk.IsFull(err) {
			return disk.ErrFull
		} else if err != nil {
			return err
		}
	}
	cut := l.closeFrom(above)
	if len(cut) == 0 {
		return nil
	}
	if err := l.appendAgain(cut, above); err != nil {
		return err
	}
	l.mu.Lock()
	l.files = slices.DeleteFunc(l.files, func(f file) bool { return cut[0].Number <= f.Number && f.Number <= cut[len(cut)-1].Number })
	l.mu.Unlock()
	for _, f := range cut {
		l.series.Release(f.Number)
	}
	for {
		if shed, err := l.series.Shed(); err != nil || !shed {
			return errors.Join(err, l.fs.SyncDir())
		}
	}
}

// closeFrom returns the files from the first with a record above a height. Later frames go elsewhere, and need none of them.
func (l *Log) closeFrom(above uint64) []file {
	l.appending.Lock()
	defer l.appending.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	first := slices.IndexFunc(l.files, func(f file) bool { return f.topHeight > above })
	if first < 0 {
		return nil
	}
	l.files[len(l.files)-1].closed, l.wholeFrom = true, l.next
	return slices.Clone(l.files[first:])
}

// appendAgain copies the records of some files up to a height, and writes a frame even if there are none.
func (l *Log) appendAgain(files []file, upTo uint64) (err error) {
	var kept []Record
	size := 0
	for _, f := range files {
		readErr := l.frames(f.Segment, 0, f.end, func(_ header, records []Record, _ int64) bool {
			for _, r := range records {
				if r.Height <= upTo {
					kept, size = append(kept, Record{Height: r.Height, Data: slices.Clone(r.Data)}), size+len(r.Data)
				}
			}
			if size >= keptStep {
				err, kept, size = l.Append(kept), nil, 0
			}
			return err == nil
		})
		if err = errors.Join(err, readErr); err != nil {
			return err
		}
	}
	return l.Append(kept)
}
