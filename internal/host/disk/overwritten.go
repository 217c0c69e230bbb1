package disk

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// apart is more than the times that one write gives a file can differ by.
const apart = int64(time.Second)

// Overwritten lists the files that were changed after the time of their contents. A restore in place that keeps
// times does that, and so does a new owner, mode or name. Nothing else may be changing the folder.
func (d *Dir) Overwritten() (found []string, err error) {
	names, err := d.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		stat, err := d.lstat(name)
		if err != nil {
			return nil, err
		}
		if stat.Ctim.Nano() > stat.Mtim.Nano()+apart {
			found = append(found, name)
		}
	}
	return found, nil
}

// Rewritten reports whether a file is known to have been written well after it was made.
func (d *Dir) Rewritten(name string) (bool, error) {
	stat, err := d.lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	birth, birthErr := d.Birth(name)
	return birth&(BirthByInode|BirthUnknown) == 0 && stat.Mtim.Nano() > int64(birth)+apart, errors.Join(err, birthErr)
}

func (d *Dir) lstat(name string) (stat unix.Stat_t, _ error) {
	if err := unix.Lstat(d.join(name), &stat); err != nil {
		return stat, &os.PathError{Op: "stat", Path: d.join(name), Err: err}
	}
	return stat, nil
}
