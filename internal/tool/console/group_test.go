package console

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog"
)

func TestAnOwnerAnswersOnlyForItsOwnPartOfAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuck, heir = 1, 2
		var a *assignment
		look := func(owner, committed uint64, lag time.Duration) lane {
			a = newAssignment(&tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Owner: owner, Committed: committed, End: 9, Lag: lag}}}, a, 5*time.Second)
			return a.Lanes[0]
		}
		if l := look(stuck, 0, 9*time.Second); !l.OwnLate {
			t.Errorf("with the stuck worker: %+v", l)
		}
		look(heir, 0, 10*time.Second)
		time.Sleep(time.Second)
		if l := look(heir, 0, 11*time.Second); !l.Late || l.OwnLate || l.Own != 1 {
			t.Errorf("a second after it moved: %+v", l)
		}
		time.Sleep(6 * time.Second)
		if l := look(heir, 1, 15*time.Second); !l.Late || l.OwnLate {
			t.Errorf("while it works off the backlog: %+v", l)
		}
		time.Sleep(6 * time.Second)
		if l := look(heir, 1, 21*time.Second); !l.OwnLate {
			t.Errorf("once it has stopped too: %+v", l)
		}
		time.Sleep(time.Minute)
		if l := look(heir, 2, 9*time.Second); !l.OwnLate {
			t.Errorf("late by its new owner's doing: %+v", l)
		}
	})
}

func TestAnEarlierOwnerIsNamedOnlyIfTheClusterTookTheLaneDuringThisWait(t *testing.T) {
	const earlier = 1
	now := time.Now()
	for name, c := range map[string]struct {
		cause    tallylog.Cause
		ago, lag time.Duration
		want     uint64
	}{
		"it stalled":                 {tallylog.CauseStall, time.Second, 11 * time.Second, earlier},
		"it shared out a backlog":    {tallylog.CauseBalance, time.Second, time.Minute, 0},
		"it left":                    {tallylog.CauseLeave, time.Second, time.Minute, 0},
		"it was late with the older": {tallylog.CauseStall, time.Minute, 9 * time.Second, 0},
		"the lane is on time":        {tallylog.CauseSilence, time.Second, 4 * time.Second, 0},
	} {
		a := newAssignment(&tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Owner: 2, End: 1, Lag: c.lag}}}, nil, 5*time.Second)
		move := tallylog.LaneMove{HistoryEntry: tallylog.HistoryEntry{Time: now.Add(-c.ago)}, Previous: earlier, Cause: c.cause}
		if l := a.withTakings([]tallylog.LaneMove{move}, now).Lanes[0]; l.TakenFrom != c.want {
			t.Errorf("%s, and the lane is now %+v", name, l)
		}
	}
}

func TestAnswersFromBeforeAShortPauseAreNotCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		c.status.set(&tallylog.Status{}, nil)
		if v := c.view("", pickAll); v.Status.Problem != "" {
			t.Errorf("a fresh answer has the problem %q", v.Status.Problem)
		}
		time.Sleep(7 * time.Second) // in which no round runs
		if v := c.view("", pickAll); v.Status.Problem == "" {
			t.Error("an answer from before the pause passes for current")
		}
		c.status.set(&tallylog.Status{}, nil)
		if v := c.view("", pickAll); v.Status.Problem != "" {
			t.Errorf("an answer from after the pause has the problem %q", v.Status.Problem)
		}
	})
}
