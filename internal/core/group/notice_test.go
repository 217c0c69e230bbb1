package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// inCalls is a worker whose calls take so long, and handle so many events of a lane. It gives a lane up only between calls.
func (c *crowd) inCalls(takes time.Duration, events uint64) habit {
	type call struct {
		epoch, to uint64
		ends      int64
	}
	inHand := map[uint32]call{}
	return func(lane uint32, committed, end uint64) (uint64, bool) {
		l, last := c.lanes()[lane], inHand[lane]
		switch {
		case last.epoch != l.Epoch || last.to <= committed:
			if l.Moving != wire.Cause_CAUSE_NONE {
				return committed, true
			}
			inHand[lane] = call{l.Epoch, min(end, committed+events), c.env.Elapsed + int64(takes)}
		case c.env.Elapsed >= last.ends:
			return last.to, true
		}
		return committed, false
	}
}

// No owner can keep up with the burst, so the lane goes from member to member.
func TestALaneInABurstMovesWithoutCuttingACall(t *testing.T) {
	t.Parallel()
	for takes := 500 * time.Millisecond; takes <= 2500*time.Millisecond; takes += 250 * time.Millisecond {
		c := newFleet(t, 14, 1, 1, 1, 1, 1, 1, 1)
		clear(c.rates)
		for _, a := range c.actors {
			a.habit = c.inCalls(takes, usualRate*uint64(2*takes/blockPeriod))
		}
		c.ends[3] += 1000 * usualRate
		c.run(2 * time.Minute)
		if asked, cut := c.moves(wire.Cause_CAUSE_STALL), c.moves(wire.Cause_CAUSE_DEADLINE); asked < 3 || cut > 0 {
			t.Errorf("with calls of %v, %d lanes were handed over and %d were taken", takes, asked, cut)
		}
	}
}

// likeJava hears of a new lane at a heartbeat up to 3 s later, and commits it every 5 s from then on.
func (c *crowd) likeJava(heartbeat time.Duration) habit {
	return func(lane uint32, committed, end uint64) (uint64, bool) {
		l := c.lanes()[lane]
		since := time.Duration(c.env.Elapsed-l.OwnerSince) - heartbeat
		if l.Moving != wire.Cause_CAUSE_NONE || since >= 5*time.Second && since%(5*time.Second) < 2*blockPeriod {
			return end, true
		}
		return committed, true
	}
}

func TestJavasConsumersKeepTheirLanesWithItsDefaults(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, 4 * time.Second, 12 * time.Second} {
		for _, members := range []wire.MemberID{1, 3} {
			t.Run(fmt.Sprint(members, " members' join ", apart, " apart"), func(t *testing.T) {
				t.Parallel()
				c := newFleet(t, 64, 0, 0, 0, 2, 2, 2, 2)
				for i := range 4 * members {
					c.add(i%members, c.likeJava(3*time.Second))
					c.run(apart)
				}
				c.run(40 * time.Second)
				if taken := c.moves(wire.Cause_CAUSE_STALL) + c.moves(wire.Cause_CAUSE_DEADLINE); taken > 0 || len(c.describe().Penalties) > 0 {
					t.Errorf("%d lanes were taken, and the penalties are %v", taken, c.describe().Penalties)
				}
				c.wantEven()
			})
		}
	}
}

// A rebalance has it commit what it has got so far, and then wait its 5 s again.
func TestJavasConsumerKeepsItsLanesThoughOneCommitLeavesSomeEvents(t *testing.T) {
	t.Parallel()
	for left := 400 * time.Millisecond; left <= 2*time.Second; left += 400 * time.Millisecond {
		c := newFleet(t, 64, 1, 1, 1, 1)
		java := c.of(0)[0]
		java.habit = idle
		c.run(left)
		java.habit = drips
		c.run(2 * blockPeriod)
		java.habit = idle
		c.run(4800 * time.Millisecond)
		java.habit = honest
		if c.run(5 * time.Second); c.moves(wire.Cause_CAUSE_STALL)+c.moves(wire.Cause_CAUSE_DEADLINE) > 0 || len(c.describe().Penalties) > 0 {
			t.Errorf("with %v of events left, it lost lanes, and the penalties are %v", left, c.describe().Penalties)
		}
	}
}

func TestAMemberWithJavasConsumersRecoversFromBeingHeldBack(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 64, 2, 2, 2, 2, 2, 2, 2)
	for _, a := range c.of(0) {
		a.habit = idle
	}
	if c.run(15 * time.Second); len(c.describe().Penalties) != 1 {
		t.Fatalf("the penalties are %v", c.describe().Penalties)
	}
	for _, a := range c.of(0) {
		a.habit = c.likeJava(3 * time.Second)
	}
	if c.run(4 * time.Minute); len(c.describe().Penalties) > 0 || c.held(0) < 8 {
		t.Errorf("it has %d lanes, and the penalties are %v", c.held(0), c.describe().Penalties)
	}
}

// The dead one's lanes have used up most of their time.
func TestJavasConsumerKeepsTheLateLanesThatItInherits(t *testing.T) {
	known.Bug(t)
	c := newFleet(t, 64, 0, 2, 2, 2, 2, 2, 2)
	for range 2 {
		c.add(0, c.likeJava(3*time.Second))
	}
	c.run(32 * time.Second)
	dead := c.of(0)[0]
	dead.habit = idle
	c.run(3 * time.Second)
	c.bury(dead)
	if c.run(time.Minute); c.moves(wire.Cause_CAUSE_STALL)+c.moves(wire.Cause_CAUSE_DEADLINE) > 0 {
		t.Errorf("lanes were taken, and the penalties are %v", c.describe().Penalties)
	}
}

// It poses as being in one long call, and an honest one of those is no longer cut off so soon.
func TestOneMembersLatenessIsNotSharedWithWorkersThatWereThereBeforeIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 16)
	c := &crowd{fixture: f, rates: make([]uint64, len(f.ends))}
	for member := range wire.MemberID(4) {
		c.add(member, honest)
	}
	c.run(time.Second)
	owner := c.of(3)[0]
	number := c.grants(owner.client)[0].Lane
	owner.habit = stuck(number)
	c.ends[number]++
	if c.run(10 * time.Second); c.lanes()[number].Committed == 0 {
		t.Error("its one event still waits")
	}
}

// Each lane that it finishes is no longer late, so none of its late ones has advanced.
func TestAWorkerThatGoesThroughABurstLaneByLaneHasNoCallCut(t *testing.T) {
	known.Bug(t)
	for takes := 1200 * time.Millisecond; takes < 2*time.Second; takes += 100 * time.Millisecond {
		c := newFleet(t, 64, 1, 1, 1, 1)
		clear(c.rates)
		c.run(20 * time.Second)
		var inHand uint32
		var until int64
		c.of(3)[0].habit = func(lane uint32, committed, end uint64) (uint64, bool) {
			if until == 0 && committed < end && c.lanes()[lane].Moving == wire.Cause_CAUSE_NONE {
				inHand, until = lane, c.env.Elapsed+int64(takes)
			}
			switch {
			case lane != inHand || until == 0:
				return committed, true
			case c.env.Elapsed < until:
				return committed, false
			case committed == end:
				until = 0
			}
			return end, true
		}
		for number := range c.ends {
			c.ends[number]++
		}
		if c.run(20 * time.Second); c.moves(wire.Cause_CAUSE_DEADLINE) > 0 {
			t.Errorf("a call of %v was cut off", takes)
		}
	}
}

func TestOneHostileMemberDelaysAnEventByAtMostSevenSeconds(t *testing.T) {
	known.Bug(t)
	c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
	owner := c.of(6)[0]
	owner.habit = stuck(c.grants(owner.client)[0].Lane)
	for range 20 * time.Second / blockPeriod {
		if c.step(); c.worstLag() > 7*time.Second {
			t.Fatalf("an event has waited %v", c.worstLag())
		}
	}
}
