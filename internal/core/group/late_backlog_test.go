package group

import (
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
