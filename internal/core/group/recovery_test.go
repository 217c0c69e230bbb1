package group

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestARecoveryEndsEverySessionAndUsesNoIdOrEpochAgain(t *testing.T) {
	const floor = 1 << 40
	f := newFixture(t, 4)
	old := f.join(0)
	f.block()
	f.env.IDFloor = floor
	next := f.join(0)
	f.block()
	if cause := f.view.Ended(wire.WorkerID(old.id)).GetEnded(); cause != wire.Cause_CAUSE_RECOVERY || len(f.describe().Penalties) > 0 {
		t.Errorf("the old session ended by %v, with penalties %v", cause, f.describe().Penalties)
	}
	if f.view.Ended(wire.WorkerID(old.id+1)) == nil {
		t.Error("a worker that joined in a lost block is not told that its session is over")
	}
	if next.id <= floor || f.describe().Version <= floor || len(f.grants(next)) != 4 {
		t.Errorf("worker %d holds %v at version %d", next.id, f.grants(next), f.describe().Version)
	}
	for number, l := range f.lanes() {
		if l.Epoch <= floor {
			t.Errorf("lane %d is in epoch %d", number, l.Epoch)
		}
	}
}
