package datadir

import (
	"bytes"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// KeptIn reports whether a cluster's era is sure to have every block of a backup.
func KeptIn(c *identity.Cluster, r *wire.BackupReach) bool {
	then, err := c.Opened(r.Opening)
	if err != nil {
		return false
	}
	top := identity.Position{Era: then.Era(), Height: r.Height}
	for e := c.Era(); e.Parent != nil && top.Era.Parent == nil; e = e.Parent {
		// Any term of the first era's history that the cut goes on from stands for the one that began it.
		if top.Term = r.Term; r.Term >= e.Term && !agree.Supersedes(r.Term, e.Term) {
			top.Term = e.Term
		}
	}
	return c.Era().Judge(top) == identity.Kept
}

// Reach is for the view of a backup.
func (v *View) Reach() *wire.BackupReach {
	m, last := v.Manifest, v.latest().chapter
	return &wire.BackupReach{Opening: m.Opening, Term: m.Term, Height: m.Height(), Time: m.Time, Chapter: last.Height, ChapterHash: last.Hash[:]}
}

// Contradicts reports whether the view of a backup shows that an earlier backup is of another history, though no era says so.
func (v *View) Contradicts(r *wire.BackupReach) (bool, error) {
	if len(v.Manifest.Opening) == 0 && agree.Supersedes(v.Manifest.Term, r.Term) {
		return true, nil
	} else if r.Chapter <= v.History.Floor() {
		return false, nil
	}
	// Runs that overlap may take their checkpoints in one order, and their last blocks in the other.
	if r.Chapter > v.latest().chapter.Height {
		return false, nil
	}
	summary, err := v.Summary(0, r.Chapter)
	if IsAbsent(err) {
		return true, nil
	}
	return err == nil && !bytes.Equal(summary.Hash[:], r.ChapterHash), err
}

// ReachOf returns what the manifest alone says of a backup, given what reads a file of that and checks it.
func ReachOf(read func(name string) ([]byte, error)) (*wire.BackupReach, error) {
	file, err := read(manifestName)
	if err != nil {
		return nil, err
	}
	var m wire.StoredBackup
	if header := len(disk.Checked(nil)); len(file) < header || wire.Decode(file[header:], &m) != nil {
		return nil, ErrDamaged
	}
	return &wire.BackupReach{Opening: m.Opening, Term: m.GetTerm(), Height: m.Checkpoint + uint64(len(m.Decisions)), Time: m.Time}, nil
}
