package votelog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// Releases before the fourth kept no anchor, and these harmless histories leave their files as a restore does.
// That may cost one rejoin, at the first start with an anchor, and costs nothing once there is one.
func TestAHarmlessHistoryMarksOnlyAFolderWithoutAnAnchorAndOnlyOnce(t *testing.T) {
	for name, c := range map[string]struct {
		script     string
		votesSince bool
	}{
		// The label is written once, so it shows the restore for good.
		"restored, and has voted since": {"cp -Rp member backup; sleep 1.1; cp -R backup/. member", true},
		// A new name moves a file's time of change, as a restore in place does.
		"a hard-linked backup": {"sleep 1.1; mkdir backup; ln member/data/* backup", false},
	} {
		for _, anchored := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				m := newMachine(t)
				m.run(anchored)
				if m.sh(c.script); c.votesSince && m.run(anchored) {
					t.Fatal("marked before the upgrade")
				}
				if m.run(true) && anchored {
					t.Error("a log with an anchor and all its votes is marked")
				}
				if m.sh("rm -f member/data/" + MarkName); m.run(true) {
					t.Error("marked again after its rejoin")
				}
			})
		}
	}
}

// The label is written once, so it shows the restore for good.
func TestAFolderThatHasVotedSinceItsRestoreIsNotMarkedAtAnUpgrade(t *testing.T) {
	known.Bug(t)
	m := newMachine(t)
	m.run(false)
	m.sh("cp -Rp member backup; sleep 1.1; cp -R backup/. member")
	if m.run(false) {
		t.Fatal("marked before the upgrade")
	}
	if m.run(true) {
		t.Error("a log with all its votes is marked at the upgrade")
	}
}

// A new name moves a file's time of change, as a restore in place does.
func TestAFolderWithAHardLinkedBackupIsNotMarkedAtAnUpgrade(t *testing.T) {
	known.Bug(t)
	m := newMachine(t)
	m.run(false)
	if m.sh("sleep 1.1; mkdir backup; ln member/data/* backup"); m.run(true) {
		t.Error("a log with all its votes is marked at the upgrade")
	}
}
