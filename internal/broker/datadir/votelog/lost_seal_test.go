package votelog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// loseSeal has a power loss take all that was not synced, which is the last seal and any
// later word of the outer file, and then damages the last vote. It reports whether the log is marked.
func loseSeal(t *testing.T, tends int) bool {
	a := &anchoredLog{t: t, data: simhost.NewDisk(1), state: simhost.NewDisk(2)}
	create(t, a.data)
	a.start()
	a.vote(2)
	synced, last := a.state.Snapshot(), a.log.files[0].end
	a.vote(1)
	for range tends {
		must(t, a.log.Tend())
	}
	if a.log.anchor.unsynced.Load() {
		a.state.Restore(synced)
	}
	tail := a.log.files[0]
	must(t, disk.With(a.data.Mount(), tail.Name(), disk.Cached, func(f disk.File) error {
		if _, err := f.WriteAt(make([]byte, sealSize), tail.end); err != nil {
			return err
		}
		return f.Sync()
	}))
	a.data.FlipBit(tail.Name(), last+sealSize)
	return a.start()
}

func TestADamagedLastVoteWithoutItsSealMarksTheLog(t *testing.T) {
	if !loseSeal(t, syncEvery) {
		t.Error("the log has forgotten a vote, and is not marked")
	}
}

func TestADamagedVoteFromTheSecondBeforeAPowerLossMarksTheLog(t *testing.T) {
	known.Bug(t)
	if !loseSeal(t, 0) {
		t.Error("the log has forgotten a vote, and is not marked")
	}
}
