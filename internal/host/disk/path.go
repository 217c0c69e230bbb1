package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// MakeDir is os.MkdirAll for a folder that must survive a power loss, with every synced file in it.
func MakeDir(path string, mode fs.FileMode) error {
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncName(path)
}

// SyncName makes durable every name that leads to a file or folder on its file system.
// Any of them may have just been made or moved, by a program that did not sync it.
func SyncName(path string) error {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for ; err == nil && !isMountPoint(path); path = filepath.Dir(path) {
		// A folder that this user may only pass through cannot be opened, and so cannot be synced.
		if err = syncFolder(filepath.Dir(path)); errors.Is(err, fs.ErrPermission) {
			err = nil
		}
	}
	return err
}

func isMountPoint(path string) bool {
	var own, parent unix.Stat_t
	return path == filepath.Dir(path) || unix.Stat(path, &own) == nil && unix.Stat(filepath.Dir(path), &parent) == nil && own.Dev != parent.Dev
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
