package execute

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestABrokerThatConsumersNeedJumpsOnlyIfItIsStuck(t *testing.T) {
	for name, c := range map[string]struct {
		ahead, holed wire.Seat // peers
		step         uint64
		jumps        bool
		holeAt       uint64 // in the first peer's events
	}{
		"a quorum is ahead":                   {5, 0, 1, true, 0},
		"two others trail too":                {4, 0, 1, false, 0},
		"one of a quorum has jumped":          {5, 1, 1, false, 0},
		"and has its chapters, but no events": {5, 0, 1, false, 1000},
		"one lacks only earlier events":       {5, 0, 1, true, 1},
		"it is needed, but it is stuck":       {3, 0, 0, true, 0},
	} {
		world, jumps := simhost.New(1), false
		l := newLag(&Config{
			Loop: world.Machine("broker").Start(nil, nil).Loop, Trust: identity.NewTrust(identitytest.New(7, 1).Cluster),
			Behind: func(uint64) { jumps = true },
			HoleAt: func(peer wire.Seat) uint64 { return map[wire.Seat]uint64{0: c.holeAt}[peer] },
		}, false)
		for peer := range c.ahead {
			l.note(&control.Report{Signed: &wire.Signed{Broker: uint32(peer)}, Body: &wire.Report{Checkpoint: 1000, LacksChapters: peer < c.holed}})
		}
		for executed := uint64(1); world.Elapsed() < 10*time.Second; executed += c.step {
			l.check(executed)
			world.RunFor(lagPeriod)
		}
		if jumps != c.jumps {
			t.Errorf("%s: jumping is %v", name, jumps)
		}
	}
}
