package votelog

import (
	"io/fs"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// unmounted is a folder that can go away with its files, and come back.
type unmounted struct {
	disk.FS
	gone bool
}

func (u *unmounted) Open(name string, mode disk.Mode) (disk.File, error) {
	if u.gone {
		return nil, fs.ErrNotExist
	}
	return u.FS.Open(name, mode)
}

func (u *unmounted) Create(name string, mode disk.Mode) (disk.File, error) {
	if u.gone {
		return nil, fs.ErrNotExist
	}
	return u.FS.Create(name, mode)
}

// The outer file would come back as it was, and pass a backup that lacks the vote.
func TestNoVoteIsSentWhileTheStateFolderIsOutOfReach(t *testing.T) {
	a := newAnchored(t, 1)
	data, state := a.data.Mount(), &unmounted{FS: a.state.Mount()}
	a.log = open(t, data)
	_, err := a.log.Anchor(a.anchor(data, state))
	must(t, err)
	a.vote(1)
	state.gone = true
	if a.tend(); a.log.Append(vote(1, 20)) == nil {
		t.Error("the vote may be sent")
	}
	if a.start() {
		t.Error("the sound log is marked once the folder is back")
	}
}
