package votelog

import (
	"slices"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// copyBytes is about how much Rewind appends at once.
const copyBytes = 1 << 20

// Rewind sets the must-rejoin mark, and removes every record above a height. It copies the rest before
// it removes a file, so after a failure it can be done again. The log must be opened anew afterwards.
func (l *Log) Rewind(height uint64) error {
	if err := l.SetMustRejoin(true); err != nil {
		return err
	}
	l.mu.Lock()
	old := slices.Clone(l.files)
	if len(old) > 0 {
		l.files[len(old)-1].closed = true
	}
	l.mu.Unlock()

	var kept []Record
	var size int
	for r, err := range l.Scan(0) {
		if err == nil && size >= copyBytes {
			err, kept, size = l.Append(kept), nil, 0
		}
		if err != nil {
			return err
		}
		if r.Height <= height {
			kept, size = append(kept, Record{Height: r.Height, Data: slices.Clone(r.Data)}), size+len(r.Data)
		}
	}
	if err := l.Append(kept); err != nil {
		return err
	}
	for _, f := range slices.Backward(old) {
		if err := disk.Discard(l.fs, f.Name()); err != nil {
			return err
		}
	}
	return l.fs.SyncDir()
}
