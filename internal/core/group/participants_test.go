package group

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func twelveParticipants(t *testing.T) func(*wire.Cluster) {
	return func(config *wire.Cluster) {
		for m := range wire.MemberID(12) {
			if err := identity.Admit(config, identitytest.New(4, 1).Participant(7+m)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// Twelve participants fall ever further behind, and two voters keep up.
func TestParticipantsCannotFeignSharedTroubleUnlessTheGroupTrustsThem(t *testing.T) {
	t.Parallel()
	for _, mayStall := range []uint32{0, 2} {
		c := newCrowd(newFixture(t, 64, twelveParticipants(t), func(config *wire.Cluster) { config.Groups[0].MayStall = mayStall }), 8, 2)
		for m := range wire.MemberID(12) {
			c.add(7+m, atMost(usualRate/2))
		}
		var worst time.Duration
		for range 300 {
			c.run(time.Second)
			worst = max(worst, c.worstLag())
		}
		if bounded := worst <= 32*time.Duration(c.config().StallAge); bounded != (mayStall == 0) {
			t.Errorf("with may_stall %d, the worst lag is %v, and %d lanes were taken", mayStall, worst, c.moves(wire.Cause_CAUSE_STALL))
		}
	}
}

// Eleven participants each sit on one lane for as long as they can.
func TestHostileParticipantsDoNotMultiplyALanesDelay(t *testing.T) {
	t.Parallel()
	for honestMember, stallAges := range map[wire.MemberID]int64{0: 10, 18: 9 + 4*10} {
		c, target := newCrowd(newFixture(t, 64, twelveParticipants(t)), 0, 1), -1
		for m := range wire.MemberID(11) {
			c.add(7+m, func(lane uint32, committed, end uint64) (uint64, bool) {
				if int(lane) == target {
					return committed, false
				}
				return end, true
			})
		}
		c.add(honestMember, honest)
		c.run(time.Minute)
		target = slices.IndexFunc(c.lanes(), func(l *wire.GroupLaneState) bool { return l.Member == 7 })
		before := c.lanes()[target].Committed
		if c.run(time.Duration(stallAges * c.config().StallAge)); c.lanes()[target].Committed == before {
			t.Errorf("member %d has not had the lane in %d stall ages, in which it went to %v", honestMember, stallAges, c.lanes()[target].Turns)
		}
	}
}

// Over f members with late lanes can have every topic's appends rationed.
func TestParticipantsLanesBringNoRationAbout(t *testing.T) {
	t.Parallel()
	c := newCrowd(newFixture(t, 64, twelveParticipants(t)), 1, 1)
	for m := range wire.MemberID(12) {
		c.add(7+m, honest)
	}
	c.run(5 * time.Second)
	c.owe([]wire.MemberID{0, 1, 2}, 0, func(uint32, *wire.GroupLaneState) bool { return true })
	served := c.groups.Commits(c.env)[0].Served
	if len(served) == 0 || slices.ContainsFunc(served, func(l ServedLane) bool { return l.Member != 0 }) {
		t.Errorf("these lanes count: %v", served)
	}
}
