package group

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/group/assign"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// letsGo does nothing but release a lane when asked.
func letsGo(_ uint32, committed, _ uint64) (uint64, bool) { return committed, true }

// A plot is what members 5 and 6 do before each block to keep a lane. held is how long its member has had it.
type plot func(c *crowd, lane uint32, held time.Duration)

// passAfter has the lane's owner leave just as an idle worker of the other member joins.
func passAfter(d time.Duration, h habit) plot {
	return func(c *crowd, lane uint32, held time.Duration) {
		if owner := wire.MemberID(c.lanes()[lane].Member); owner >= 5 && held >= d {
			for _, a := range c.of(5, 6) {
				a.leaving, a.habit = true, letsGo
			}
			c.add(11-owner, h)
		}
	}
}

// passWhenAsked has a worker of the other member wait for the lane, which is kept until the deadline.
func passWhenAsked(c *crowd, lane uint32, _ time.Duration) {
	l := c.lanes()[lane]
	if other := wire.MemberID(11 - l.Member); l.Member >= 5 && l.Moving == wire.Cause_CAUSE_STALL {
		c.add(other, idle)
	}
}

// letGoInEveryBlock leaves the lane without an owner whenever the group looks.
func letGoInEveryBlock(c *crowd, lane uint32, _ time.Duration) {
	l := c.lanes()[lane]
	for _, a := range c.of(5, 6) {
		if a.id == l.Owner {
			c.commit(a.client, c.vouched(a.client, &wire.LaneCommit{Lane: lane, Epoch: l.Epoch, Offset: l.Committed, Release: true}))
		}
	}
}

func TestMembersThatTimeTheirJoinsCannotKeepALaneLate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		plot    plot
		members int // that are honest
		others  habit
	}{
		"when asked":                  {passWhenAsked, 5, honest},
		"every 2 s":                   {passAfter(2*time.Second, idle), 5, honest},
		"just in time":                {passAfter(5*time.Second, idle), 5, honest},
		"dripping":                    {passAfter(4*time.Second, drips), 5, honest},
		"beside one honest member":    {passAfter(4*time.Second, idle), 1, honest},
		"while all others are behind": {passAfter(4*time.Second, idle), 5, atMost(usualRate)},
		"letting go in every block":   {letGoInEveryBlock, 5, honest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(newFixture(t, 64), 40, test.members)
			bound := 3 * time.Duration(c.config().StallAge)
			if name == "while all others are behind" {
				bound += bound / 3
			}
			c.setHabit(test.others)
			c.run(10 * time.Second)
			holder := c.add(5, idle)
			c.run(time.Second)
			lane := c.grants(holder.client)[0].Lane
			from, member := c.lanes()[lane].Committed, uint32(5)
			var at, since time.Duration
			for ; at <= 4*bound && c.lanes()[lane].Committed < from+20*usualRate; at += blockPeriod {
				test.plot(c, lane, at-since)
				if c.step(); c.lanes()[lane].Member != member {
					member, since = c.lanes()[lane].Member, at
				}
			}
			if t.Logf("an honest member had it after %v, and worked on it by %v", since, at); member >= 5 || since > bound {
				t.Errorf("member %d has it, and the bound is %v", member, bound)
			}
			if i := slices.IndexFunc(c.describe().Penalties, func(p *wire.GroupPenaltyInfo) bool { return p.Member < 5 }); i >= 0 {
				t.Errorf("an honest member has %v", c.describe().Penalties[i])
			}
		})
	}
}

func TestAMemberCannotTakeALateLaneBackByJoining(t *testing.T) {
	c := newCrowd(newFixture(t, 2), 1, 1)
	holder := c.add(5, idle)
	c.run(time.Second)
	lane := c.grants(holder.client)[0].Lane
	c.rates[lane] /= 2 // of two lanes, the assignor would move the lighter
	c.actors[0].habit = func(l uint32, committed, end uint64) (uint64, bool) { return min(end, committed+c.rates[l]*5/2), true }
	c.run(4 * time.Second)
	c.expire(holder.client)
	c.run(time.Second)
	next := c.add(5, honest)
	if c.run(2 * time.Second); c.lanes()[lane].Member != 0 || onTime(c.env, c.lanes()[lane], c.config().StallAge) {
		t.Fatalf("member 0 should be catching up with %v", c.lanes()[lane])
	}
	if len(c.grants(next.client)) != 1 {
		t.Errorf("the new worker should have the other lane, and has %v", c.grants(next.client))
	}
}

func TestWorkersThatJoinABacklogGetTheirShare(t *testing.T) {
	c := newCrowd(newFixture(t, 56), 2, 2)
	slow := atMost(usualRate)
	c.setHabit(slow)
	c.run(time.Minute)
	c.expire(c.actors[0].client)
	c.run(time.Second)
	for member := range wire.MemberID(7) {
		if member != 1 {
			c.add(member, slow)
		}
	}
	c.run(2 * time.Second)
	for member := range uint32(7) {
		if held := c.held(member); held != 8 {
			t.Errorf("member %d has %d lanes", member, held)
		}
	}
}

func TestAMemberThatMendsDuringABacklogGetsItsShareAgain(t *testing.T) {
	c := newCrowd(newFixture(t, 56), 7, 7)
	slow := atMost(usualRate)
	c.setHabit(slow)
	c.run(20 * time.Second)
	c.actors[0].habit = letsGo
	for c.held(0) > 0 {
		c.step()
	}
	c.actors[0].habit = slow
	if c.run(65 * time.Second); c.held(0) != 8 {
		t.Errorf("it has %d lanes", c.held(0))
	}
}

func TestASlowCallKeepsALaneThatItsLastOwnerLeftLate(t *testing.T) {
	c := newCrowd(newFixture(t, 64, underSixthRules), 14, 7)
	dead := c.actors[0]
	lane := c.grants(dead.client)[0].Lane
	c.setHabit(stuck(lane))
	c.run(8 * time.Second)
	c.expire(dead.client)
	c.run(30 * time.Second)
	if taken, penalties := c.moves(wire.Cause_CAUSE_STALL)+c.moves(wire.Cause_CAUSE_DEADLINE), c.describe().Penalties; taken > 0 || len(penalties) > 0 {
		t.Errorf("%d lanes were taken, and penalties are %v", taken, penalties)
	}
}

func TestOverdueLanesOfDeadWorkersAreSharedEvenlyAtOnce(t *testing.T) {
	t.Parallel()
	t.Run("under the sixth rules", func(t *testing.T) { shareOverdueLanes(t, 8*time.Second, underSixthRules) })
	// These would take the lanes from live workers half a second later.
	t.Run("under the newest", func(t *testing.T) { shareOverdueLanes(t, 5200*time.Millisecond) })
}

func shareOverdueLanes(t *testing.T, idleFor time.Duration, edits ...func(*wire.Cluster)) {
	t.Parallel()
	for first := range 4 {
		c := newCrowd(newFixture(t, 512, edits...), 256, 4)
		dead := []*actor{c.actors[first], c.actors[(first+1)%4]}
		for _, a := range dead {
			a.habit = idle
		}
		c.run(idleFor)
		for _, a := range dead {
			c.add(a.peer.Member, honest)
			c.expire(a.client)
		}
		c.step()
		counts := map[uint64]int{}
		for _, l := range c.lanes() {
			counts[l.Target]++
		}
		if spread := slices.Collect(maps.Values(counts)); len(spread) != 256 || slices.Max(spread) != 2 {
			t.Errorf("%d workers have lanes, and one has %d", len(spread), slices.Max(spread))
		}
	}
}

func TestLanesThatWouldGoOutOfTurnAreExchanged(t *testing.T) {
	c := newCrowd(newFixture(t, 4), 3, 3)
	g := c.groups.groups[0]
	g.Lanes[0].Turns, g.Lanes[0].Member = []uint32{0, 2}, 2
	p := assign.Problem{Members: []int{0, 1, 2}, Turns: map[int][]uint32{0: {0, 2}}, Lanes: []assign.Lane{{Worker: 0}, {Worker: 1}, {Worker: 1}, {Worker: 2}}}
	g.keepTurns(c.env, &p, []assign.Lane{{Worker: assign.Nobody}, {Worker: 1}, {Worker: assign.Nobody}, {Worker: 2}})
	if want := []assign.Lane{{Worker: 1}, {Worker: 1}, {Worker: 0}, {Worker: 2}}; !slices.Equal(p.Lanes, want) {
		t.Errorf("the plan is %v, want %v", p.Lanes, want)
	}
}

// Member 0 took overdue lanes from member 1, and passed the ceiling of 8 while that one was held back.
func TestLanesThatCannotGoBackKeepNoMemberAboveTheCeiling(t *testing.T) {
	f := newFixture(t, 20)
	for _, member := range []wire.MemberID{0, 0, 1, 2, 3} {
		f.join(member)
	}
	f.block()
	for number, worker := range []uint64{1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 5} {
		l := f.lanes()[number]
		if l.Owner, l.Target = worker, worker; worker == 2 {
			l.Turns = []uint32{1, 0}
		}
	}
	f.groups.groups[0].retarget(f.env)
	if held := quorum.Count(f.lanes(), func(l *wire.GroupLaneState) bool { return l.Target <= 2 }); held != 8 {
		t.Errorf("member 0 is to have %d lanes", held)
	}
}
