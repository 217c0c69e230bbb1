package group

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Full links keep every worker behind, and bring some lanes nothing at all.
func TestTroubleThatAllShareTakesNoPatienceFromAFewLanesThatGetNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		starved []int // by member
		lasts   time.Duration
		taken   bool
	}{
		"a few, for a while":         {[]int{4}, 20 * time.Second, false},
		"a few, for good":            {[]int{4}, 50 * time.Second, true},
		"more than a few":            {[]int{5}, 20 * time.Second, true},
		"more, at two members":       {[]int{8, 8}, 12 * time.Second, true},
		"more, at three members":     {[]int{8, 8, 2}, 12 * time.Second, false},
		"far more than at the third": {[]int{9, 8, 2}, 12 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := fleetOf(newFixture(t, 256, underSixthRules), 3, 3, 3, 3, 3, 3, 3)
			fleet.setHabit(stuck())
			fleet.run(10 * time.Second)
			starved := map[uint32]bool{}
			for number, l := range fleet.lanes() {
				if int(l.Member) < len(c.starved) && c.starved[l.Member] > 0 {
					c.starved[l.Member]--
					starved[uint32(number)] = true
				}
			}
			fleet.setHabit(func(lane uint32, committed, end uint64) (uint64, bool) {
				if starved[lane] {
					return committed, true
				}
				return atMost(2*usualRate)(lane, committed, end)
			})
			fleet.records = nil
			if fleet.run(c.lasts); fleet.moves(wire.Cause_CAUSE_STALL) > 0 != c.taken {
				t.Errorf("%d lanes were taken", fleet.moves(wire.Cause_CAUSE_STALL))
			}
		})
	}
}

// afterOutage stops every worker for a minute. They then catch up in half of one, but for one that gains slowly
// and has the given habit. It returns for how long that worker's first lane goes on standing still.
func afterOutage(t *testing.T, habitOf func(lanes []*wire.Grant, c *crowd) habit) (stood time.Duration) {
	c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
	c.setHabit(stuck())
	c.run(time.Minute)
	c.setHabit(atMost(6 * usualRate))
	owner := c.of(6)[0]
	lanes := slices.Clone(c.grants(owner.client))
	owner.habit = habitOf(lanes, c)
	first := c.lanes()[lanes[0].Lane]
	for at := first.Committed; first.Committed == at && stood < 10*time.Minute; stood += blockPeriod {
		c.step()
	}
	return stood
}

// The others take 30 s to catch up, and then a late lane has up to eight stall ages.
const afterOutageBound = 75 * time.Second

func TestACallThatHangsAfterAnOutageIsNotCoveredByItsWorkersOtherLanes(t *testing.T) {
	t.Parallel()
	stood := afterOutage(t, func(lanes []*wire.Grant, _ *crowd) habit {
		return func(lane uint32, committed, end uint64) (uint64, bool) {
			if lane == lanes[0].Lane {
				return committed, false
			}
			return atMost(11*usualRate/4)(lane, committed, end)
		}
	})
	if t.Logf("it stood for %v", stood); stood > afterOutageBound {
		t.Errorf("the bound is %v", afterOutageBound)
	}
}

// It looks like a slow Kafka consumer, which TestWorkersThatGoThroughABacklogLaneByLaneKeepTheirLanes protects.
func TestAWorkerThatGainsLaneByLaneCannotKeepTheLastStanding(t *testing.T) {
	stood := afterOutage(t, func(lanes []*wire.Grant, c *crowd) habit {
		return func(lane uint32, committed, end uint64) (uint64, bool) {
			turn := 1 + int(c.env.Elapsed/int64(time.Second)/2)%(len(lanes)-1)
			return min(end, committed+uint64(oneIf(lane == lanes[turn].Lane)*len(lanes))*5*usualRate/2), false
		}
	})
	if t.Logf("it stood for %v", stood); stood > afterOutageBound {
		t.Errorf("the bound is %v", afterOutageBound)
	}
}

func TestASlowWorkerHandsOverLanesThatWaitBehindItsOthersAndIsNotBlamed(t *testing.T) {
	t.Parallel()
	var fleet *crowd
	stood := afterOutage(t, func(lanes []*wire.Grant, c *crowd) habit {
		fleet = c
		owner := c.of(6)[0]
		return func(lane uint32, committed, end uint64) (uint64, bool) {
			for _, g := range slices.Backward(c.grants(owner.client)) {
				if g.Lane > lane && c.ends[g.Lane]-c.lanes()[g.Lane].Committed > 10*usualRate {
					return committed, true
				}
			}
			return min(end, committed+uint64(len(lanes))*5*usualRate/2), true
		}
	})
	fleet.run(time.Minute)
	taken := fleet.moves(wire.Cause_CAUSE_STALL) + fleet.moves(wire.Cause_CAUSE_DEADLINE)
	if t.Logf("it stood for %v", stood); stood > 45*time.Second || taken > 0 || len(fleet.describe().Penalties) > 0 {
		t.Errorf("%d lanes were taken, and the penalties are %v", taken, fleet.describe().Penalties)
	}
	if len(fleet.stalls) == 0 || slices.ContainsFunc(fleet.stalls, func(s Stall) bool { return !s.Queued || len(s.Readings) == 0 }) {
		t.Errorf("the handovers were explained as %v", fleet.stalls)
	}
}
