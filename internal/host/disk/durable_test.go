package disk_test

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestAFileBeingDiscardedSlowlyIsWholeOrGoneAfterAPowerLoss(t *testing.T) {
	content := bytes.Repeat([]byte("tallylog"), 800_000)
	for n := 1; ; n++ {
		d := simhost.NewDisk(uint64(n))
		folder := d.Mount()
		if err := disk.WriteFile(folder, "large", content); err != nil {
			t.Fatal(err)
		}
		d.PowerLossAt(n)
		if disk.DiscardSlowly(folder, "large") == nil {
			if names, err := folder.List(); err != nil || len(names) > 0 {
				t.Fatalf("%v are left: %v", names, err)
			}
			return
		}
		if got, err := disk.ReadFile(d.Mount(), "large"); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(got, content) {
			t.Fatalf("operation %d left %d of %d bytes: %v", n, len(got), len(content), err)
		}
	}
}

// unwritable is a full file system that copies on write.
type unwritable struct{ disk.FS }

type unwritableFile struct{ disk.File }

func (u unwritable) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := u.FS.Open(name, mode)
	return unwritableFile{f}, err
}

func (unwritableFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func TestAResyncWithNoRoomVouchesOnlyForWhatTheDeviceHas(t *testing.T) {
	const size = 1<<20 + 100
	for _, failed := range []bool{false, true} {
		d := simhost.NewDisk(1)
		folder := d.Mount()
		err := disk.WriteFile(folder, "log", make([]byte, 2<<20))
		if err == nil {
			err = disk.With(folder, "log", disk.Cached, func(f disk.File) error {
				_, err := f.WriteAt([]byte("vote"), size-4)
				if failed {
					d.FailSyncAt(1)
					_ = f.Sync() // it fails, and the cache keeps the bytes
				}
				return err
			})
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := disk.Resync(unwritable{folder}, "log", disk.Cached, 10, size); disk.IsFull(err) != failed || !failed && err != nil {
			t.Errorf("a sync had failed: %v, and Resync returns %v", failed, err)
		}
	}
}
