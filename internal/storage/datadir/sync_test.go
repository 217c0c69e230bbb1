package datadir_test

import (
	"errors"
	"os"
	"path/filepath"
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

// copied returns a disk with the files of another, as cp or mv leaves them: none is synced.
func copied(t *testing.T, from *simhost.Disk) *simhost.Disk {
	to := simhost.NewDisk(1)
	for _, name := range named(t, from.Mount(), "") {
		data, err := disk.ReadFile(from.Mount(), name)
		must(t, errors.Join(err, disk.WriteFile(disk.Unsynced(to.Mount()), name, data)))
	}
	return to
}

func TestAMovedFolderSurvivesAPowerLossOnceItIsOpen(t *testing.T) {
	script, original := newScript(20, 1000), simhost.NewDisk(0)
	must(t, script.Play(create(t, original.Mount()), 0, 20))
	d := copied(t, original)
	open(t, d.Mount())
	d.Restore(d.Synced())
	must(t, script.Verify(open(t, d.Mount()), 0, 20))
}

func TestAMovedStoreSurvivesAPowerLossOnceItIsOpen(t *testing.T) {
	script, original := newScript(22, 1000), simhost.NewDisk(0)
	_, err := playThrough(script, script.Blocks, createVoter(t, simhost.NewDisk(1)), openStore(t, original))
	must(t, err)
	d := copied(t, original)
	openStore(t, d)
	d.Restore(d.Synced())
	if got, want := inspect(t, d), inspect(t, original); len(got.Problems) > 0 || got.Bundles != want.Bundles || got.Loose != want.Loose {
		t.Errorf("it has %+v, and had %+v", got, want)
	}
}

func TestAMovedFolderDoesNotOpenIfAFileCannotBeSynced(t *testing.T) {
	original := simhost.NewDisk(0)
	must(t, newScript(10, 100).Play(create(t, original.Mount()), 0, 10))
	for n := range named(t, original.Mount(), "") {
		d := copied(t, original)
		d.FailSyncAt(n + 1)
		if _, err := datadir.Open(d.Mount(), cluster, 0); err == nil {
			t.Errorf("it opened though sync %d failed", n+1)
		}
	}
}

func TestARealFolderOpensBesideLostAndFound(t *testing.T) {
	path := t.TempDir()
	must(t, os.Mkdir(filepath.Join(path, "lost+found"), 0o700))
	folder, err := disk.OpenDir(path)
	must(t, err)
	if create(t, folder).Votes.MustRejoin() {
		t.Error("it has the mark")
	}
	must(t, folder.Close())
}
