package lineio

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// CheckOpen refuses an output that may have been closed when the program started. Go's runtime then opens /dev/null in its
// place, for reading too, with no other flag, and once for each closed file. So any other /dev/null was given on purpose.
func CheckOpen(file *os.File, others ...*os.File) error {
	others = slices.DeleteFunc(others, func(other *os.File) bool { return !likeTheRuntimes(other) })
	if !likeTheRuntimes(file) || slices.ContainsFunc(others, func(other *os.File) bool { return oneOpening(file, other) }) {
		return nil
	}
	return errors.New("standard output is closed, or is a /dev/null that cannot be told from that, so events might be committed unseen: " +
		"to throw them away, use --exec true, or open /dev/null only for writing, as > /dev/null does")
}

func likeTheRuntimes(file *os.File) bool {
	info, err := file.Stat()
	null, _ := os.Stat(os.DevNull)
	return err == nil && os.SameFile(info, null) && flagsOf(file)&(unix.O_ACCMODE|unix.O_APPEND) == unix.O_RDWR
}

// oneOpening sets a flag that means nothing to /dev/null on one file, and looks for it on the other.
// If it is there it stays, so that workers which share the opening cannot undo each other's test.
func oneOpening(a, b *os.File) bool {
	before := flagsOf(a)
	if _, _ = unix.FcntlInt(a.Fd(), unix.F_SETFL, before|unix.O_APPEND); flagsOf(b)&unix.O_APPEND != 0 {
		return true
	}
	_, _ = unix.FcntlInt(a.Fd(), unix.F_SETFL, before)
	return false
}

func flagsOf(file *os.File) int {
	flags, _ := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0) // which fails only for a closed one
	return flags
}
