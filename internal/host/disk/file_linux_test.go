package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestSpaceIsNotCountedInTheSizeOfATransfer(t *testing.T) {
	virtiofs := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 10, Blocks: 100}
	if free, total := spaceOf(&virtiofs); free != 40960 || total != 409600 {
		t.Errorf("%d of %d bytes are free", free, total)
	}
}
