package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Birth returns a number that no copy of a file shares: when it was made or, on a file system that does not say, its inode
// if that lasts.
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
		return d.birthByInode(stat.Ino)
	}
	return uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec), nil
}

// birthByInode trusts only file systems that keep inodes on their disks. Others, such as those of
// FUSE and of sandboxes, may number the files afresh each time that they are mounted.
func (d *Dir) birthByInode(inode uint64) (uint64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(d.path, &stat); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: d.path, Err: err}
	}
	switch stat.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		return birthByInode(inode), nil
	}
	return BirthUnknown, nil
}
