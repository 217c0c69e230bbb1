package datadir_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// atQuota copies on write, so once it is full it refuses writes within a file until some space is freed.
type atQuota struct {
	disk.FS
	free *int64 // when it became full, or 0
}

type atQuotaFile struct {
	disk.File
	fs atQuota
}

func (q atQuota) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := q.FS.Open(name, mode)
	if !strings.HasPrefix(name, "votes") {
		return f, err
	}
	return atQuotaFile{f, q}, err
}

func (f atQuotaFile) WriteAt(b []byte, offset int64) (int, error) {
	if free, _, _ := f.fs.Space(); free <= *f.fs.free {
		return 0, syscall.EDQUOT
	}
	return f.File.WriteAt(b, offset)
}

func TestAVoteThatAQuotaRefusesGetsItsRoomFromTheBallast(t *testing.T) {
	d, full := simhost.NewDisk(1), int64(0)
	must(t, datadir.Create(d.Mount(), cluster, 0))
	dir, err := datadir.Open(atQuota{d.Mount(), &full}, cluster, 0)
	must(t, err)
	must(t, dir.Tend())
	full, _, err = d.Mount().Space()
	must(t, err)
	must(t, dir.Votes.Append([]datadir.VoteRecord{{Height: 1, Data: []byte("vote")}}))
}
