package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
)

func TestALaneWhoseCallHangsGoesToAnotherWorkerOfItsOnlyMember(t *testing.T) {
	c := start(t, 4, seldom)
	victim, other, _ := c.colleagues()
	stuck := victim.anyLane()
	victim.handle = func(call worker.Call) (time.Duration, error) {
		if call.Lane == stuck {
			return time.Hour, nil
		}
		return 0, nil
	}
	c.Await("the lane moves", 2*time.Minute, func() bool { return other.held[stuck] != nil })
	c.RunFor(time.Minute)
	if other.held[stuck] == nil || len(victim.held) != len(other.held) || len(c.describe().Penalties) > 0 {
		t.Errorf("a minute later, the group stands at %v", c.describe())
	}
}

func TestAWorkerThatHangsInAllItsLanesLosesThemToAColleague(t *testing.T) {
	c := start(t, 4, seldom)
	victim, other, _ := c.colleagues()
	victim.handle = func(worker.Call) (time.Duration, error) { return time.Hour, nil }
	c.Await("the lanes move", 5*time.Minute, func() bool { return len(other.held) == lanes })
}

func TestAWorkerWhoseCallsAllFailHandsItsLanesToAColleague(t *testing.T) {
	c := start(t, 4, seldom)
	victim, other, _ := c.colleagues()
	victim.handle = func(worker.Call) (time.Duration, error) { return 0, errDatabase }
	c.Await("the lanes move", 6*time.Second, func() bool { return len(other.held) == lanes })
	c.wantEachEventOnce()
}
