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
