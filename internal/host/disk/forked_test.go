package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A child has a copy of each descriptor between its fork and its exec.
func TestAClosedFolderIsFreeThoughItsDescriptorWasCopied(t *testing.T) {
	path := t.TempDir()
	for range 2 {
		d, err := OpenDir(path)
		if err != nil {
			t.Fatal(err)
		}
		copied, err := unix.Dup(int(d.folder.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(copied) })
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
