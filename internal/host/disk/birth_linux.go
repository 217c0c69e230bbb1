package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Birth returns a number that no copy of a file shares: when it was made or, on a file system that does not say, its inode.
func (d *Dir) Birth(name string) (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, d.join(name), 0, unix.STATX_BTIME|unix.STATX_INO, &stat)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // some sandboxes lack the call
		var old unix.Stat_t
		err = unix.Stat(d.join(name), &old)
		stat.Ino = old.Ino
	}
	switch {
	case err != nil:
		return 0, &os.PathError{Op: "stat", Path: d.join(name), Err: err}
	case stat.Mask&unix.STATX_BTIME == 0 || stat.Btime.Sec == 0:
		return stat.Ino, nil
	}
	return uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec), nil
}
