package load

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog"
)

func TestALaneCountsAsHarmedFromARoguesGrantUntilItIsOnTime(t *testing.T) {
	const honest, rogue, late = 1, 2, 2 * time.Second
	workers := []tallylog.GroupWorker{{ID: honest, Name: "settlement-0"}, {ID: rogue, Name: roguePrefix + "1.1"}}
	var before []tallylog.GroupLane
	h := harm{}
	for i, step := range []struct {
		lane tallylog.GroupLane
		want int
	}{
		{tallylog.GroupLane{Owner: honest, Epoch: 1, Lag: late}, 0},
		{tallylog.GroupLane{Owner: rogue, Epoch: 2}, 0},
		{tallylog.GroupLane{Owner: rogue, Epoch: 2, Lag: late}, 1},
		{tallylog.GroupLane{Owner: honest, Epoch: 3, Lag: late}, 1},
		{tallylog.GroupLane{Owner: honest, Epoch: 3}, 0},
		{tallylog.GroupLane{Owner: honest, Epoch: 3, Lag: late}, 0},
		{tallylog.GroupLane{Owner: honest, Epoch: 5, Lag: late}, 1},
	} {
		info := &tallylog.GroupInfo{Workers: workers, Lanes: []tallylog.GroupLane{step.lane}}
		if got := h.follow(before, info); got != step.want {
			t.Errorf("step %d: %d lanes are harmed", i, got)
		}
		before = info.Lanes
	}
}
