package votelog

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// These checked files hold the little that must outlast Trim. Writes of one must not overlap.
const (
	seamsName  = "recoveries"
	chainName  = "chain"
	pledgeName = "pledge"
	// asideName is of earlier releases. It goes with the mark.
	asideName = "blocks-aside"
)

// Aside returns the blocks that an earlier release found above a gap in a marked log, or nil.
func (l *Log) Aside() ([]byte, error) { return l.readOptional(asideName) }

// Seams returns what SetSeams last wrote, or nil if that is nothing or is damaged.
func (l *Log) Seams() ([]byte, error) { return l.readOptional(seamsName) }

// SetSeams durably keeps the votes for the first blocks after recoveries within the first era.
func (l *Log) SetSeams(encoded []byte) error { return disk.WriteChecked(l.fs, seamsName, encoded, nil) }

// Chain returns what SetChain last wrote, or nil if that is nothing or is damaged. Peers have it too.
func (l *Log) Chain() ([]byte, error) { return l.readOptional(chainName) }

// SetChain durably keeps the certificates that lead to the broker's era.
func (l *Log) SetChain(encoded []byte) error { return disk.WriteChecked(l.fs, chainName, encoded, nil) }

// Pledge returns what SetPledge last wrote, or nil. A log whose pledge is damaged has forgotten a promise, and so is marked.
func (l *Log) Pledge() ([]byte, error) {
	names, err := l.fs.List()
	if err != nil || !slices.Contains(names, pledgeName) {
		return nil, err
	}
	pledge, err := l.readOptional(pledgeName)
	if err == nil && pledge == nil {
		err = errors.Join(l.SetMustRejoin(true), disk.Discard(l.fs, pledgeName))
	}
	return pledge, err
}

// SetPledge durably keeps the broker's part in the last recovery plan that it took.
func (l *Log) SetPledge(encoded []byte) error {
	return disk.WriteChecked(l.fs, pledgeName, encoded, nil)
}

func (l *Log) readOptional(name string) ([]byte, error) {
	section, _, err := disk.ReadChecked(l.fs, name)
	if errors.Is(err, disk.ErrDamaged) {
		return nil, nil
	}
	return section, err
}
