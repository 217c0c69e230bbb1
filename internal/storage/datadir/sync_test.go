package datadir_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// hooked lets a test stand in for the syncs of files that are opened again, and follow their closing.
type hooked struct {
	disk.FS
	sync  func() error
	close func()
}

type hookedFile struct {
	disk.File
	fs *hooked
}

func (h *hooked) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := h.FS.Open(name, mode)
	return hookedFile{f, h}, err
}

func (f hookedFile) Sync() error {
	if sync := f.fs.sync; sync != nil {
		f.fs.sync = nil
		return sync()
	}
	return f.File.Sync()
}

func (f hookedFile) Close() error {
	if closed := f.fs.close; closed != nil {
		f.fs.close = nil
		closed()
	}
	return f.File.Close()
}

func startHooked(t *testing.T) (fs *hooked, write func(number uint64) error) {
	fs = &hooked{FS: simhost.NewDisk(1).Mount()}
	s, err := datadir.OpenStore(fs, cluster, 0)
	must(t, err)
	write = func(number uint64) error {
		return s.Append([]*batch.Bundle{{Ref: batch.Ref{Number: number}, Bytes: make([]byte, 100)}})
	}
	must(t, write(0))
	return fs, write
}

func TestASyncThatFailsForWantOfSpaceFailsEveryLaterAppend(t *testing.T) {
	fs, write := startHooked(t)
	fs.sync = func() error { return syscall.ENOSPC }
	for number := range uint64(2) {
		if err := write(1 + number); err == nil || errors.Is(err, datadir.ErrFull) || disk.IsFull(err) {
			t.Errorf("append %d gives %v", number, err)
		}
	}
}

// The second call runs after the first one's sync has failed, and before the first has returned.
func TestNoAppendSucceedsBesideAnotherCallsFailedSync(t *testing.T) {
	fs, write := startHooked(t)
	var second error
	fs.sync, fs.close = func() error { return syscall.EIO }, func() { second = write(2) }
	if first := write(1); first == nil || second == nil {
		t.Errorf("the appends give %v and %v", first, second)
	}
}
