package votelog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
)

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
