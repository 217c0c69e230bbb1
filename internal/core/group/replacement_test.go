package group

import (
	"maps"
	"testing"
	"time"
)

// A session outlasts half the stall age, so a dead worker's lanes have begun to slip when it ends.
func TestADeadWorkersLanesMoveOnlyOnceThoughItsReplacementCameFirst(t *testing.T) {
	t.Parallel()
	c := newCrowd(newFixture(t, 16), 4, 4)
	dead := c.actors[0]
	dead.habit = idle
	c.run(time.Second)
	c.add(dead.peer.Member, honest)
	c.run(2500 * time.Millisecond)
	c.expire(dead.client)
	c.actors = c.actors[1:]
	c.step()
	owners := func() map[int]uint64 {
		all := map[int]uint64{}
		for number, l := range c.lanes() {
			all[number] = l.Owner
		}
		return all
	}
	first := owners()
	if c.run(5 * time.Second); !maps.Equal(first, owners()) {
		t.Errorf("the owners were %v as its session ended, and then %v", first, owners())
	}
}
