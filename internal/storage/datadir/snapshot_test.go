package datadir_test

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// snapshotted is a full file system that copies on write. A snapshot shares all its blocks,
// so a write within a file needs room, and to shorten or remove a file frees none.
type snapshotted struct{ disk.FS }

type snapshottedFile struct {
	disk.File
	name string
}

func (s snapshotted) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := s.FS.Open(name, mode)
	return snapshottedFile{f, name}, err
}

func (s snapshotted) Create(name string, mode disk.Mode) (disk.File, error) {
	f, err := s.FS.Create(name, mode)
	return snapshottedFile{f, name}, err
}

func (f snapshottedFile) WriteAt([]byte, int64) (int, error) {
	return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
}

func TestABrokerStartsOnAFullDiskThatCopiesOnWrite(t *testing.T) {
	d, script := simhost.NewDisk(1), newScript(3, 100)
	d.SetCapacity(256 << 20)
	dir := create(t, d.Mount())
	must(t, dir.Tend())
	must(t, script.Play(dir, 0, 3))
	must(t, dir.Votes.Append([]datadir.VoteRecord{{Height: 4, Data: []byte("vote")}}))
	takeBytes(t, d, "other", 0)

	open(t, d.Mount()) // a full disk that writes in place is no obstacle
	if _, err := datadir.Open(snapshotted{d.Mount()}, cluster, 0); err != nil {
		t.Errorf("it does not start: %v", err)
	}
}

// The cache has bytes that the device lacks, and there is no room to write them again.
func TestABrokerStartsOnSuchADiskAfterAFailedSyncToo(t *testing.T) {
	d := simhost.NewDisk(1)
	d.SetCapacity(256 << 20)
	dir := create(t, d.Mount())
	must(t, dir.Votes.Append([]datadir.VoteRecord{{Height: 1, Data: []byte("vote")}}))
	d.FailSyncAt(1)
	if dir.Votes.Append([]datadir.VoteRecord{{Height: 2, Data: []byte("vote")}}) == nil {
		t.Skip("the sync did not fail")
	}
	takeBytes(t, d, "other", 0)
	if _, err := datadir.Open(snapshotted{d.Mount()}, cluster, 0); err != nil {
		t.Errorf("it does not start: %v", err)
	}
}
