package console

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog"
)

func TestALaneThatCameLateIsChargedToWhoeverMadeItSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuck, heir = 1, 2
		var a *assignment
		look := func(owner uint64, lag time.Duration) lane {
			a = newAssignment(&tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Owner: owner, End: 1, Lag: lag}}}, a, 5*time.Second)
			return a.Lanes[0]
		}
		if l := look(stuck, 9*time.Second); !l.OwnLate || l.WaitedWith != 0 {
			t.Errorf("with the stuck worker: %+v", l)
		}
		look(heir, 10*time.Second)
		time.Sleep(time.Second)
		if l := look(heir, 11*time.Second); !l.Late || l.OwnLate || l.Own != 1 || l.WaitedWith != stuck {
			t.Errorf("a second after it moved: %+v", l)
		}
		time.Sleep(time.Minute)
		if l := look(heir, 9*time.Second); !l.OwnLate || l.WaitedWith != 0 {
			t.Errorf("late by its new owner's doing: %+v", l)
		}
	})
}

func TestNobodyIsNamedForAWaitThatBeganAfterItsTime(t *testing.T) {
	const leaver = 1
	for name, last := range map[string]tallylog.GroupLane{
		"it had committed all":       {Owner: leaver, Committed: 5, End: 5},
		"it was on time":             {Owner: leaver, Committed: 5, End: 6, Lag: time.Second},
		"it was late with the older": {Owner: leaver, Committed: 4, End: 5, Lag: time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newAssignment(&tallylog.GroupInfo{Lanes: []tallylog.GroupLane{last}}, nil, 5*time.Second)
			for lag := time.Second / 2; lag < time.Minute; lag += time.Second {
				time.Sleep(time.Second)
				a = newAssignment(&tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Committed: 5, End: 6, Lag: lag}}}, a, 5*time.Second)
			}
			if l := a.Lanes[0]; !l.Late || l.WaitedWith != 0 {
				t.Errorf("%s, and the lane is now %+v", name, l)
			}
		})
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
