package cli

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog"
)

func TestOnlyAGroupThatGainsOnABacklogHasATimeLeft(t *testing.T) {
	for _, test := range []struct {
		age, want  time.Duration
		committing float64
	}{{time.Minute, 41 * time.Second, 250}, {time.Minute, 0, 100}, {time.Second, 0, 250}} {
		lanes := []tallylog.GroupLane{{End: 4000, Lag: test.age}, {Committed: 1000, End: 3010}}
		var got seconds
		if left := newGroupView(&tallylog.GroupInfo{Lanes: lanes, ArrivalRate: 100, CommitRate: test.committing}).CatchesUpIn; left != nil {
			got = *left
		}
		if got != seconds(test.want) {
			t.Errorf("%+v has %v left", test, got)
		}
	}
}

func TestLateLanesKeepTheirOwners(t *testing.T) {
	info := &tallylog.GroupInfo{
		Lanes:   []tallylog.GroupLane{{Owner: 1}, {Lane: 1, Owner: 2, End: 1, Lag: time.Minute}, {Lane: 2, Owner: 3, End: 1, Lag: time.Minute}},
		Workers: []tallylog.GroupWorker{{ID: 1}, {ID: 2}, {ID: 3}},
	}
	v := newGroupView(info)
	if v.keepLate(info, time.Second); len(v.Lanes) != 2 || *v.Lanes[0].Owner != 2 || *v.Lanes[1].Owner != 3 {
		t.Errorf("the owners are %d and %d", *v.Lanes[0].Owner, *v.Lanes[1].Owner)
	}
}
