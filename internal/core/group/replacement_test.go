package group

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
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

// startsSlowly is an honest worker whose first commit of a lane comes a while after the grant.
func (c *crowd) startsSlowly(lane uint32, committed, end uint64) (uint64, bool) {
	if c.env.Elapsed-c.lanes()[lane].OwnerSince < int64(700*time.Millisecond) {
		return committed, true
	}
	return end, true
}

// wantFewestMoves runs for a while after a join or departure. Only the first block may plan
// moves, and only as many as make the counts of the staying workers even.
func (c *crowd) wantFewestMoves(t *testing.T, what string, lasts time.Duration, change func()) {
	t.Helper()
	targets := func() (all []uint64) {
		for _, l := range c.lanes() {
			all = append(all, l.Target)
		}
		return all
	}
	counts := func(plan []uint64) (all []int) {
		for _, a := range c.actors {
			if !a.leaving {
				all = append(all, quorum.Count(plan, func(worker uint64) bool { return worker == a.id }))
			}
		}
		slices.Sort(all)
		slices.Reverse(all)
		return all
	}
	before := targets()
	change()
	c.step()
	plan, needed, moved := targets(), len(before), 0
	held := counts(before)
	for rank, count := range held {
		needed -= min(count, len(plan)/len(held)+oneIf(rank < len(plan)%len(held)))
	}
	for number := range plan {
		moved += oneIf(plan[number] != before[number])
	}
	if now := counts(plan); moved != needed || now[0] > now[len(now)-1]+1 {
		t.Fatalf("after %s, %d lanes move where %d must, and the counts go from %v to %v", what, moved, needed, held, now)
	}
	for range lasts / blockPeriod {
		if c.step(); !slices.Equal(plan, targets()) {
			t.Fatalf("after %s, the plan was %v, and then %v", what, plan, targets())
		}
	}
}

// Workers join, leave and die. A death is noticed at any time before its lanes would be asked back.
func TestEveryJoinAndDepartureMovesTheFewestLanes(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			members := 1 + r.IntN(5)
			c := newCrowd(newFixture(t, oneOf(r, 7, 16, 61)), 3, members)
			c.setHabit(c.startsSlowly)
			join := func(member wire.MemberID, lasts time.Duration) {
				c.wantFewestMoves(t, "a join", lasts, func() { c.add(member, c.startsSlowly) })
			}
			const rest = 11 * time.Second // so that no member flaps
			for range 12 {
				a := oneOf(r, c.actors...)
				switch step := r.IntN(4); {
				case len(c.actors) < 3 || step == 0 && len(c.actors) < 7:
					join(wire.MemberID(r.IntN(members)), rest)
				case step == 1:
					c.wantFewestMoves(t, "a departure", rest, func() { a.leaving = true })
				default:
					a.habit = idle
					silent := time.Duration(30+r.IntN(21)) * blockPeriod
					if c.run(time.Second); step == 2 {
						join(a.peer.Member, silent-time.Second-blockPeriod)
					} else {
						c.run(silent - time.Second)
					}
					c.wantFewestMoves(t, fmt.Sprint("a silence of ", silent), rest, func() { c.bury(a) })
				}
			}
		})
	}
}

// Its colleagues would have little time left with them.
func TestADeadWorkersLanesGoToOtherMembersIfThatCostsNoMove(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 64, 4, 4, 4, 4)
	dead := c.actors[0]
	dead.habit = idle
	c.run(4 * time.Second)
	c.wantFewestMoves(t, "a death", time.Second, func() { c.bury(dead) })
	if held := c.held(0); held != 12 {
		t.Errorf("its member has %d lanes", held)
	}
}

// bury ends a silent worker's session.
func (c *crowd) bury(dead *actor) {
	c.expire(dead.client)
	c.actors = slices.DeleteFunc(c.actors, func(a *actor) bool { return a == dead })
}

// The lanes of member 0 have begun to slip when its newcomer joins.
func TestAMemberWhoseLanesSlipGainsMoreOnlyIfOneDeadWorkerHasThem(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		workers, unheard int
		gains            bool
	}{
		"its worker is dead":      {1, 1, true},
		"its worker is only idle": {1, 0, false},
		"two pose as dead":        {2, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFleet(t, 16*test.workers, test.workers, test.workers, test.workers, test.workers)
			for _, a := range c.of(0) {
				a.habit = idle
			}
			c.run(3500 * time.Millisecond)
			for _, a := range c.of(0)[:test.unheard] {
				c.callUnheard(7, a.client)
			}
			c.step()
			join := func() { c.add(0, honest) }
			if test.gains {
				c.wantFewestMoves(t, "a join", 0, join)
				return
			}
			join()
			c.step()
			if slices.ContainsFunc(c.lanes(), func(l *wire.GroupLaneState) bool { return l.Member != 0 && l.Target != l.Owner }) {
				t.Error("another member's lane is to move")
			}
		})
	}
}
