package votelog

import "testing"

// loseSeal has a power loss take what was not synced, and then damages the last vote. A power loss keeps
// a random part, so it tries several.
func loseSeal(t *testing.T, tends int, stateRoom int64) {
	for seed := range uint64(32) {
		a := newAnchored(t, seed)
		a.state.SetCapacity(stateRoom)
		a.start()
		a.vote(2)
		last := a.log.files[0].end
		a.vote(1)
		for range tends {
			must(t, a.log.Tend())
		}
		a.data.PowerLoss()
		a.state.PowerLoss()
		if a.data.FlipBit(a.log.files[0].Name(), last+sealSize); !a.start() {
			t.Fatalf("seed %d: the log has forgotten a vote, and is not marked", seed)
		}
	}
}

func TestADamagedLastVoteWithoutItsSealMarksTheLog(t *testing.T) { loseSeal(t, syncEvery, 1<<30) }

func TestADamagedVoteFromTheSecondBeforeAPowerLossMarksTheLog(t *testing.T) { loseSeal(t, 0, 1<<30) }

func TestADamagedLastVoteMarksALogWhoseStateFolderWasAlwaysFull(t *testing.T) { loseSeal(t, 0, 1) }

func TestASnapshotFromJustBeforeAPowerLossIsMarked(t *testing.T) {
	for seed := range uint64(32) {
		a := newAnchored(t, seed)
		a.start()
		a.tend()
		backup := a.data.Snapshot()
		a.vote(1)
		a.state.PowerLoss()
		if a.data.Restore(backup); !a.start() {
			t.Fatalf("seed %d: not marked", seed)
		}
	}
}
