package group

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

// Member 6 floods the group with sessions, and member 5 stalls. All join again in any order.
func TestOnceAllAreBackFromARecoveryNoMemberHasOverAThirdOfTheLanes(t *testing.T) {
	skipIfShort(t)
	for seed := range uint64(6) {
		c := newFleet(t, 128, 4, 4, 4, 4, 4, 4, 40)
		for _, a := range c.of(5) {
			a.habit = idle
		}
		c.run(time.Duration(seed) * 4 * time.Second)
		before := slices.Clone(c.actors)
		c.env.IDFloor = 1 << 40
		c.block()
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(before)) {
			c.add(before[i].peer.Member, before[i].habit)
			c.step()
		}
		for since := time.Duration(0); since < 40*time.Second; since += blockPeriod {
			c.step()
			for member := range uint32(7) {
				if held := c.held(member); held > divideUp(128, 3) {
					t.Fatalf("seed %d: after %v, member %d has %d lanes", seed, since, member, held)
				}
			}
		}
	}
}
