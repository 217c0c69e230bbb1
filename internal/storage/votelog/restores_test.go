package votelog

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// onMachine has a member's folder on the real file system, with its data inside.
type onMachine struct {
	t    *testing.T
	root string
}

func newMachine(t *testing.T) onMachine {
	m := onMachine{t, t.TempDir()}
	must(t, os.MkdirAll(m.root+"/member/data", 0o700))
	data, err := disk.OpenDir(m.root + "/member/data")
	must(t, err)
	defer func() { must(t, data.Close()) }()
	must(t, disk.WriteFile(data, "label", []byte("label")))
	must(t, Create(data))
	if birth, err := data.Birth("."); err != nil || birth&(disk.BirthUnknown|disk.BirthByInode) != 0 {
		t.Skip("the file system tells no times of birth")
	}
	return m
}

func (m onMachine) open(use func(*disk.Dir, Anchor)) {
	data, err := disk.OpenDir(m.root + "/member/data")
	must(m.t, err)
	state, err := disk.ShareDir(m.root + "/member")
	must(m.t, err)
	defer func() { must(m.t, data.Close()); must(m.t, state.Close()) }()
	overwritten, err := data.Overwritten()
	must(m.t, err)
	rewritten, err := data.Rewritten("label")
	must(m.t, err)
	use(data, Anchor{
		Folder: state, Name: "voted", Birth: data.Birth, OuterBirth: state.Birth, Overwritten: overwritten, Rewritten: rewritten,
		Date: func(r Record) int64 { return int64(le.Uint64(r.Data)) },
	})
}

// run starts the log, as an earlier release would unless it is anchored, and votes once. Each vote is dated by now.
func (m onMachine) run(anchored bool) (marked bool) {
	m.open(func(data *disk.Dir, a Anchor) {
		l := open(m.t, data)
		if anchored {
			_, err := l.Anchor(a)
			must(m.t, err)
		}
		must(m.t, l.Append([]Record{{Height: 1, Data: le.AppendUint64(nil, uint64(time.Now().UnixNano()))}}))
		marked = l.MustRejoin()
	})
	time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
	return marked
}

func (m onMachine) sh(script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir = m.root
	if out, err := command.CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %s", err, out)
	}
}

func TestBothFoldersRestoredOverTheOldFilesAreMarked(t *testing.T) {
	const prune = `; for f in member/voted* member/data/*; do [ -e "backup/${f#member/}" ] || rm "$f"; done`
	for name, restore := range map[string]string{"keeping other files": "cp -Rp backup/. member", "deleting them": "cp -Rp backup/. member" + prune} {
		m := newMachine(t)
		m.run(true)
		m.sh("cp -Rp member backup")
		if m.run(true) {
			t.Fatal("a sound log is marked")
		}
		if m.sh(restore); !m.run(true) {
			t.Errorf("%s: not marked", name)
		}
		if m.sh("rm -f member/data/" + MarkName); m.run(true) {
			t.Errorf("%s: marked again after its rejoin", name)
		}
	}
}

func TestAFolderOfAnEarlierReleaseIsMarkedOnlyIfItIsACopy(t *testing.T) {
	for script, copied := range map[string]bool{"mv member m; mv m member": false, "cp -R member m; rm -r member; mv m member": true} {
		m := newMachine(t)
		m.run(false)
		if m.sh(script); m.run(true) != copied {
			t.Errorf("after %q, marked: %v", script, !copied)
		}
	}
}

func TestAnOldLogIsMarkedThoughItsStateFolderNeverHadRoom(t *testing.T) {
	a := newAnchored(t, 1)
	a.state.SetCapacity(1)
	a.start()
	backup := a.data.Snapshot()
	a.vote(1)
	if a.data.Restore(backup); !a.start() {
		t.Error("not marked")
	}
}

// These restore the vote log's own files and no others, as rsync does if nothing else has changed.
const (
	replaceVotes   = `for f in backup/data/votes-*; do rm "member/${f#backup/}"; cp -p "$f" member/data; done`
	overwriteVotes = `sleep 1.1; cp -p backup/data/votes-* member/data`
)

func TestARestoreAfterAnEarlierReleaseHasRunIsMarked(t *testing.T) {
	for name, c := range map[string]struct {
		upgraded  bool // before the backup, which an earlier release then writes if wentBack is set
		wentBack  bool
		upgrading bool // the run after the backup is this release's
		restore   string
		marked    bool
	}{
		"gone back, and no restore":                 {true, true, false, "true", false},
		"a change of mode, and no earlier release":  {true, false, true, "sleep 1.1; chmod -R g+r member", false},
		"gone back, all overwritten, no times kept": {true, true, false, "sleep 1.1; cp -R backup/. member", true},
		"gone back, and a change of mode":           {true, true, false, "sleep 1.1; chmod -R g+r member", true},
		"gone back, files replaced":                 {true, true, false, replaceVotes, true},
		"gone back, files overwritten":              {true, true, false, overwriteVotes, true},
		"gone back after the backup":                {true, false, false, replaceVotes, true},
		"upgraded after the backup":                 {false, true, true, overwriteVotes + "; rm member/voted* member/data/anchor member/data/born*", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			if c.upgraded {
				m.run(true)
			}
			if c.wentBack {
				m.run(false)
			}
			m.sh("cp -Rp member backup")
			m.run(c.upgrading)
			if m.sh(c.restore); m.run(true) != c.marked {
				t.Errorf("marked: %v", !c.marked)
			}
			if m.sh("rm -f member/data/" + MarkName); m.run(true) {
				t.Error("marked at the next start")
			}
		})
	}
}

// Every file keeps its birth and has its times set, which is all that a change of the folder's owner leaves too.
func TestEveryFileOverwrittenAfterAnEarlierReleaseHasRunIsMarked(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.run(false)
	m.sh("cp -Rp member backup")
	m.run(false)
	if m.sh("sleep 1.1; cp -Rp backup/. member"); !m.run(true) {
		t.Error("not marked")
	}
}

// A member can go back only to the fourth release, which keeps the anchor up. After one that does not, the anchors
// and the log agree, as at each start of a container that sets its files' owner, and the operator must mark the folder.
func TestThisReleasesBackupOverwritingTheLastReleasesVotesIsMarked(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.run(true)
	m.sh("cp -Rp member backup")
	m.run(true)
	if m.sh("sleep 1.1; cp -Rp backup/. member"); !m.run(true) {
		t.Error("not marked")
	}
}

// A copy of a running broker's data fails if a file vanishes under it.
func TestAVoteRenamesNothingInTheDataFolder(t *testing.T) {
	a := newAnchored(t, 1)
	a.start()
	folder := a.log.fs
	before, err := folder.List()
	must(t, err)
	a.vote(3)
	if after, err := folder.List(); err != nil || !slices.Equal(before, after) {
		t.Errorf("%v became %v (%v)", before, after, err)
	}
}

func TestAnAdoptedCopyIsNotMarked(t *testing.T) {
	for _, anchored := range []bool{false, true} {
		m := newMachine(t)
		m.run(anchored)
		wantOriginal := func(want bool) {
			m.open(func(data *disk.Dir, a Anchor) {
				if original, err := IsOriginal(data, a); err != nil || original != want {
					t.Errorf("anchored %v: original: %v (%v)", anchored, original, err)
				}
			})
		}
		wantOriginal(true)
		m.sh("cp -Rp member m; rm -r member; mv m member")
		wantOriginal(false)
		if m.open(func(data *disk.Dir, a Anchor) { must(t, Adopt(data, a)) }); m.run(true) {
			t.Errorf("anchored %v: marked", anchored)
		}
	}
}

// docs/install.md gives the folder to the service's user between the set-up and the first start.
func TestANewLogIsNotMarkedForAChangeOfOwner(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	if m.sh("sleep 1.1; chmod -R g+r member"); m.run(true) {
		t.Error("marked")
	}
}

// The anchors and the log agree, and only the files' times of change are new, as at each start of a container that sets their owner.
func TestThisReleasesBackupOverwritingAnEarlierReleasesVotesIsMarked(t *testing.T) {
	known.Bug(t)
	m := newMachine(t)
	m.run(true)
	m.sh("cp -Rp member backup")
	m.run(false)
	if m.sh("sleep 1.1; cp -Rp backup/. member"); !m.run(true) {
		t.Error("not marked")
	}
}
