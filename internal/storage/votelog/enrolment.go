package votelog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// A new log may not be its broker's first, so it is trusted only once peers have enrolled it.
const (
	// unenrolledName is an empty file that is there until they have.
	unenrolledName = "unenrolled"
	// soleName is a stamped file, which says that the broker's keys were made in one folder with this log and no other.
	soleName = "sole"
	// rollName is a checked file with the name of each broker's first log.
	rollName = "roll"
)

// Enrolment is what the folder held of it at the start.
type Enrolment struct {
	Pending bool
	// Sole is set after Vouch, unless the folder is a copy. A log with no anchor can see no copies, and takes itself for sole.
	Sole bool
	// Roll is nil if there is none, and empty if it is damaged.
	Roll []byte
}

// Vouch says that a log which Create has just made is the only one that the folder which made its broker's keys has made.
func Vouch(folder disk.FS, birthOf disk.BirthOf) error {
	return disk.CreateStamped(folder, birthOf, soleName)
}

// Enrolment is to be called once, after any Anchor.
func (l *Log) Enrolment() (e Enrolment, _ error) {
	names, err := l.fs.List()
	if err != nil {
		return e, err
	}
	e.Pending, e.Sole = slices.Contains(names, unenrolledName), true
	if l.anchor != nil {
		if _, e.Sole, err = disk.Stamped(l.fs, l.anchor.Birth, soleName); err != nil {
			return e, err
		}
	}
	if slices.Contains(names, rollName) {
		if e.Roll, _, err = disk.ReadChecked(l.fs, rollName); errors.Is(err, disk.ErrDamaged) {
			e.Roll, err = []byte{}, nil
		}
	}
	return e, err
}

// BeginEnrolment durably gives a new log its roll.
func (l *Log) BeginEnrolment(roll []byte) error {
	if err := disk.WriteFile(l.fs, unenrolledName); err != nil {
		return err
	}
	return l.SetRoll(roll)
}

// EndEnrolment durably notes that the log may be trusted.
func (l *Log) EndEnrolment() error {
	return cmp.Or(disk.Discard(l.fs, unenrolledName), disk.Discard(l.fs, soleName), l.fs.SyncDir())
}

// SetRoll durably replaces the roll, unless that has been dropped. Calls must not overlap.
func (l *Log) SetRoll(roll []byte) error {
	l.rolling.Lock()
	defer l.rolling.Unlock()
	if l.rollDropped {
		return nil
	}
	return disk.WriteChecked(l.fs, rollName, roll, nil)
}

// dropRoll comes before the mark is cleared, since the roll of a marked log may be as old as its votes.
func (l *Log) dropRoll() error {
	l.rolling.Lock()
	defer l.rolling.Unlock()
	l.rollDropped = true
	return cmp.Or(disk.Discard(l.fs, rollName), l.EndEnrolment())
}
