package group

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestTwoMembersCannotKeepLanesStillThoughTheyAreMostOfTheGroup(t *testing.T) {
	t.Parallel()
	both := []habit{idle, drips}
	for name, test := range map[string]struct {
		honest  int // workers, of member 0
		prepare func(c *crowd)
		habits  []habit
	}{
		"beside workers that keep up":    {4, func(*crowd) {}, both},
		"beside workers that are behind": {4, func(c *crowd) { c.setHabit(atMost(usualRate)) }, both},
		"beside a worker with no lane":   {0, func(c *crowd) { c.add(0, honest) }, both},
		"beside lanes with no events":    {4, func(c *crowd) { c.silenceLanesOf(0) }, both},
		"in lanes that get no more events": {4, func(c *crowd) {
			c.setHabit(idle)
			c.run(3 * time.Second)
			c.silenceLanesOf(5, 6)
			c.run(time.Minute)
			for _, a := range c.of(0) {
				a.habit = honest
			}
		}, both},
	} {
		for _, h := range test.habits {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c := newFleet(t, 64, test.honest, 0, 0, 0, 0, 40, 40)
				test.prepare(c)
				for _, a := range c.of(5, 6) {
					a.habit = h
				}
				before := c.held(5, 6)
				var lastBad time.Duration
				for since := time.Duration(0); since < 90*time.Second; since += blockPeriod {
					if c.step(); c.lateAt(5, 6) > 6 { // two steps of a penalty give each three lanes to try
						lastBad = since
					}
				}
				if t.Logf("they had %d lanes, and kept over six late until %v", before, lastBad); before <= 32 || lastBad > 30*time.Second {
					t.Error("they should start with most, and lose them within 30 s")
				}
			})
		}
	}
}

func TestTroubleThatAllOfAFewMembersShareMovesNothing(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*crowd){
		"a database outage": outage,
		"a backlog": func(c *crowd) {
			for _, a := range c.actors {
				a.habit = atMost(usualRate / uint64(1+a.peer.Member))
			}
			c.run(2 * time.Minute)
		},
		"a backlog that gets no more events": func(c *crowd) {
			c.setHabit(atMost(usualRate / 4))
			c.run(20 * time.Second)
			clear(c.rates)
			c.run(2 * time.Minute)
		},
	} {
		for members := 2; members <= 4; members++ {
			c := newCrowd(newFixture(t, 64), 4*members, members)
			trouble(c)
			if taken, penalties := c.moves(wire.Cause_CAUSE_STALL)+c.moves(wire.Cause_CAUSE_DEADLINE), c.describe().Penalties; taken > 0 || len(penalties) > 0 {
				t.Errorf("%s at %d members: %d lanes were taken, and penalties are %v", name, members, taken, penalties)
			}
		}
	}
}

func TestOneMemberGetsAQuarterOfTheLanesBesideSixWorkers(t *testing.T) {
	for _, sessions := range []int{10, 26, 200} {
		if c := newFleet(t, 128, 1, 1, 1, 1, 1, 1, sessions); c.held(6) > 128/4 {
			t.Errorf("with %d sessions it holds %d of 128", sessions, c.held(6))
		}
	}
}

func (c *crowd) silenceLanesOf(members ...uint32) {
	for number, l := range c.lanes() {
		if slices.Contains(members, l.Member) {
			c.rates[number] = 0
		}
	}
}

// lateAt counts the late lanes of some members.
func (c *crowd) lateAt(members ...uint32) int {
	return quorum.Count(c.lanes(), func(l *wire.GroupLaneState) bool {
		return slices.Contains(members, l.Member) && !onTime(c.env, l, c.config().StallAge)
	})
}
