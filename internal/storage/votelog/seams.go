package votelog

import (
	"errors"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// seamsName is a checked file for the few votes that must outlast Trim.
const seamsName = "recoveries"

// Seams returns what SetSeams last wrote, or nil if that is nothing or is damaged.
func (l *Log) Seams() ([]byte, error) { return l.readOptional(seamsName) }

func (l *Log) readOptional(name string) ([]byte, error) {
	section, _, err := disk.ReadChecked(l.fs, name)
	if errors.Is(err, disk.ErrDamaged) {
		return nil, nil
	}
	return section, err
}

// SetSeams durably keeps the votes for the first blocks after recoveries. Calls must not overlap.
func (l *Log) SetSeams(encoded []byte) error { return disk.WriteChecked(l.fs, seamsName, encoded, nil) }
