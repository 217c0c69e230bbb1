package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func (c *crowd) warned(a *actor) bool {
	w, _ := c.groups.view.Get(wire.WorkerID(a.id))
	return w.Assignment.Warned
}

func TestAWorkerIsWarnedHalfAStallAgeBeforeItLosesALane(t *testing.T) {
	c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
	owner, warnedFor := c.of(6)[0], time.Duration(0)
	owner.habit = stuck(c.grants(owner.client)[0].Lane)
	for c.firstTaking(blockPeriod, func() {}) > 0 {
		if c.warned(owner) {
			warnedFor += blockPeriod
		}
		if c.warned(c.of(0)[0]) {
			t.Fatal("a worker that keeps up is warned")
		}
	}
	if c.run(3 * time.Second); warnedFor < time.Duration(c.config().StallAge)/2 || c.warned(owner) {
		t.Errorf("it was warned for %v, and still is: %t", warnedFor, c.warned(owner))
	}
}

// Every worker that is warned asks every broker, which would deepen a backlog.
func TestNobodyIsWarnedOfLatenessThatIsSharedOrOwed(t *testing.T) {
	for _, shared := range []bool{true, false} {
		c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
		if c.of(6)[0].habit = idle; shared {
			c.setHabit(stuck())
		}
		c.firstTaking(20*time.Second, func() {
			if !shared {
				c.owe([]wire.MemberID{0, 1, 2}, 0, ofMember(6))
			}
			if c.warned(c.of(6)[0]) {
				t.Fatalf("a worker is warned, and lateness is shared: %t", shared)
			}
		})
	}
}
