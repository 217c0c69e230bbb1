package votelog

import (
	"fmt"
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
	use(data, Anchor{Folder: state, Name: "voted", Birth: data.Birth, OuterBirth: state.Birth})
}

// untraceable reports whether a broker would ask its operator.
func (m onMachine) untraceable() (is bool) {
	m.open(func(data *disk.Dir, a Anchor) {
		var err error
		is, err = open(m.t, data).Untraceable(a)
		must(m.t, err)
	})
	return is
}

func (m onMachine) adopt() {
	m.open(func(data *disk.Dir, a Anchor) { must(m.t, open(m.t, data).Adopt(a)) })
}

// run starts the log, as an earlier release would unless it is anchored, and votes once.
func (m onMachine) run(anchored bool) (marked bool) {
	m.open(func(data *disk.Dir, a Anchor) {
		l := open(m.t, data)
		if anchored {
			_, err := l.Anchor(a)
			must(m.t, err)
		}
		must(m.t, l.Append(vote(1, 20)))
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
	overwriteVotes = `cp -p backup/data/votes-* member/data`
)

// Harmless and harmful histories leave the same files, so none passes without its operator's word.
func TestALogThatAReleaseWithoutAnchorsWroteLastIsUntraceableUntilItIsAdopted(t *testing.T) {
	for name, script := range map[string]string{
		"left alone":                     "true",
		"moved":                          "mv member m; mv m member",
		"copied":                         "cp -R member m; rm -r member; mv m member",
		"given a mode":                   "chmod -R g+r member",
		"given hard links":               "mkdir links; ln member/data/* links",
		"its votes replaced":             replaceVotes,
		"its votes overwritten":          overwriteVotes,
		"all overwritten":                "cp -Rp backup/. member",
		"all overwritten, no times kept": "cp -R backup/. member",
	} {
		for _, wentBack := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", went back: ", wentBack), func(t *testing.T) {
				t.Parallel()
				m := newMachine(t)
				m.run(wentBack)
				m.run(false)
				m.run(false)
				m.sh("cp -Rp member backup")
				m.run(false)
				m.sh(script)
				// Where there were anchors, new files show a restore.
				shown := wentBack && (name == "copied" || script == replaceVotes)
				if m.untraceable() == shown {
					t.Fatalf("untraceable: %v", shown)
				} else if !shown {
					m.adopt()
				}
				if m.run(true) != shown || m.untraceable() {
					t.Errorf("marked: %v", !shown)
				}
			})
		}
	}
}

func TestALogWithVotesAndNoAnchorIsMarkedUnlessItIsAdopted(t *testing.T) {
	m := newMachine(t)
	m.run(true)
	if m.sh("rm member/voted* member/data/anchor member/data/born*"); !m.run(true) {
		t.Error("not marked")
	}
}

func TestAnAnchoredLogNeedsNoWordAndNoMarkForItsFilesTimes(t *testing.T) {
	for _, script := range []string{"chmod -R g+r member", "mkdir links; ln member/data/* links", "touch member/data/*", "cp -Rp member backup; cp -R backup/. member"} {
		m := newMachine(t)
		m.run(true)
		if m.sh(script); m.untraceable() || m.run(true) {
			t.Errorf("%q counts against it", script)
		}
	}
}

// The releases from the fourth on keep the anchor up.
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
		wantOriginal(anchored)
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

// The anchors and the log agree, as they do after a change of the files' owner.
func TestThisReleasesBackupOverwritingAnEarlierReleasesVotesIsMarked(t *testing.T) {
	known.Limit(t)
	m := newMachine(t)
	m.run(true)
	m.sh("cp -Rp member backup")
	m.run(false)
	if m.sh("cp -Rp backup/. member"); !m.untraceable() && !m.run(true) {
		t.Error("neither refused nor marked")
	}
}
