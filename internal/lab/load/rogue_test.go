package load

import (
	"slices"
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

func TestARogueIsBlamedOnlyForMoreThanTheLatenessThatAllLanesShare(t *testing.T) {
	const honest, rogue, outage = 1, 2, 5 * time.Second
	for name, c := range map[string]struct {
		others, stuck, rogues time.Duration
		want                  int
	}{
		"all are as late as the outage was long": {outage, outage, outage, 0},
		"it had the lane late before":            {outage, outage, outage + time.Second, 1},
		"the others have caught up":              {time.Second / 2, 0, time.Second, 1},
		"all but one of them have":               {0, outage, outage, 1},
	} {
		info := &tallylog.GroupInfo{Workers: []tallylog.GroupWorker{{ID: rogue, Name: roguePrefix + "1.1"}}}
		info.Lanes = append(slices.Repeat([]tallylog.GroupLane{{Owner: honest, Lag: c.others}}, 30),
			tallylog.GroupLane{Owner: honest, Lag: c.stuck}, tallylog.GroupLane{Owner: rogue, Lag: c.rogues})
		if got := (harm{}).follow(nil, info); got != c.want {
			t.Errorf("%s: %d lanes are harmed", name, got)
		}
	}
}

func TestAFewLateLanesOfOthersHideNoneOfARoguesHarm(t *testing.T) {
	const honest, rogue, late = 1, 2, 5 * time.Second
	lanes := func(n int, owner uint64, lag time.Duration) []tallylog.GroupLane {
		return slices.Repeat([]tallylog.GroupLane{{Owner: owner, Lag: lag}}, n)
	}
	info := &tallylog.GroupInfo{Workers: []tallylog.GroupWorker{{ID: rogue, Name: roguePrefix + "1.1"}}}
	info.Lanes = slices.Concat(lanes(64, honest, 0), lanes(6, honest, late), lanes(30, rogue, late))
	if got := (harm{}).follow(nil, info); got != 30 {
		t.Errorf("%d lanes are harmed", got)
	}
}

func TestOnlyHonestLanesOfALargeGroupHaveLongerToCommit(t *testing.T) {
	for workers, want := range map[int]int{200: 3, 880: 2} {
		info := &tallylog.GroupInfo{Workers: make([]tallylog.GroupWorker, workers)}
		info.Workers[0] = tallylog.GroupWorker{ID: 2, Name: roguePrefix + "1.1"}
		info.Lanes = []tallylog.GroupLane{{Owner: 1, Lag: time.Second / 2}, {Owner: 1, Lag: time.Second}, {Owner: 1, Lag: 2 * time.Second}, {Owner: 2, Lag: time.Second}}
		h := harm{}
		if h.follow(nil, info); h.lateLanes(info) != want {
			t.Errorf("among %d workers, %d lanes are late", workers, h.lateLanes(info))
		}
	}
}
