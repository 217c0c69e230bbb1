package votelog

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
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
	must(t, Create(data))
	if birth, err := data.Birth("."); err != nil || birth&(disk.BirthUnknown|disk.BirthByInode) != 0 {
		t.Skip("the file system tells no times of birth")
	}
	return m
}

// run starts the log, as an earlier release would unless it is anchored, and votes once. Each vote is dated by now.
func (m onMachine) run(anchored bool) (marked bool) {
	data, err := disk.OpenDir(m.root + "/member/data")
	must(m.t, err)
	state, err := disk.ShareDir(m.root + "/member")
	must(m.t, err)
	defer func() { must(m.t, data.Close()); must(m.t, state.Close()) }()
	l := open(m.t, data)
	if anchored {
		_, err = l.Anchor(Anchor{Folder: state, Name: "voted", Birth: data.Birth, Date: func(r Record) int64 { return int64(le.Uint64(r.Data)) }})
		must(m.t, err)
	}
	must(m.t, l.Append([]Record{{Height: 1, Data: le.AppendUint64(nil, uint64(time.Now().UnixNano()))}}))
	time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
	return l.MustRejoin()
}

func (m onMachine) sh(script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir = m.root
	if out, err := command.CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %s", err, out)
	}
}

func TestBothFoldersRestoredOverTheOldFilesAreMarked(t *testing.T) {
	const prune = `; for f in member/data/*; do [ -e "backup/${f#member/}" ] || rm "$f"; done`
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
