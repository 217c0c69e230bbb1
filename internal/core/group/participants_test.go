package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Twelve participants fall ever further behind, and two voters keep up.
func TestParticipantsCannotFeignSharedTroubleUnlessTheGroupTrustsThem(t *testing.T) {
	t.Parallel()
	for _, mayStall := range []uint32{0, 2} {
		c := newCrowd(newFixture(t, 64, func(config *wire.Cluster) {
			config.Groups[0].MayStall = mayStall
			for m := range wire.MemberID(12) {
				if err := identity.Admit(config, identitytest.New(4, 1).Participant(7+m)); err != nil {
					t.Fatal(err)
				}
			}
		}), 8, 2)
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
