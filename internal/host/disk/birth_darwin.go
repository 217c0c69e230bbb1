package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// Birth returns a number that no copy of a file shares: its inode, since copies here may keep its times.
func (d *Dir) Birth(name string) (uint64, error) {
	var stat unix.Stat_t
	if err := unix.Stat(d.join(name), &stat); err != nil {
		return 0, &os.PathError{Op: "stat", Path: d.join(name), Err: err}
	}
	return birthByInode(stat.Ino), nil
}
