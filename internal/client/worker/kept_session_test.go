package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// The pause is shorter than the session's timeout.
func TestAWorkerThatPausesWithItsMembersBrokerKeepsItsSession(t *testing.T) {
	known.Bug(t)
	c := start(t, 4, seldom)
	members := c.settle(3)
	c.RunFor(5 * time.Second)
	members[2].process.Freeze()
	c.Nodes[2].Freeze()
	c.RunFor(2 * time.Second)
	members[2].process.Thaw()
	c.Nodes[2].Thaw()
	c.RunFor(5 * time.Second)
	c.wantUndisturbed(members...)
}

func TestAWorkerWhoseCommitsWaitEighteenSecondsKeepsItsSession(t *testing.T) {
	known.Bug(t)
	c := start(t, 4, seldom)
	victim, other, network := c.muteColleagues()
	network.mute = true
	c.RunFor(18 * time.Second)
	network.mute = false
	c.RunFor(fourTimeouts)
	c.wantUndisturbed(victim, other)
}

func TestAWorkerThatLiarsKeptStrandedWorksSoonAfterItsLinkIsMended(t *testing.T) {
	c := start(t, 7, seldom)
	c.corrupt("call-silent")
	victim, _, _ := c.colleagues()
	c.cutFrom(victim, c.Nodes[:1], true)
	c.Await("it tries for the fourth time", 3*time.Minute, func() bool { return len(victim.sessions) == 4 && len(victim.held) > 0 })
	c.Await("that session ends too", time.Minute, func() bool { return len(victim.held) == 0 })
	c.Heal()
	c.Await("it works again", fourTimeouts, func() bool { return len(victim.held) == lanes/2 })
}
