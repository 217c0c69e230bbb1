package bucket

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// syncFileSystem syncs them all, and then empties the drive's cache.
func syncFileSystem(f *os.File) error { return errors.Join(unix.Sync(), f.Sync()) }
