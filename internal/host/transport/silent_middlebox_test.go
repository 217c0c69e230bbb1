package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// A peer that is gone is noticed within DeadAfter, and one behind a middlebox should be too.
func TestACallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds(t *testing.T) {
	known.Bug(t)
	throughMiddlebox(t, false, func(t *testing.T, m *middlebox, caller, _ livingEnd) {
		time.Sleep(time.Minute)
		m.stuck.Store(true)
		caller.Send([]byte("call"))
		if time.Sleep(DeadAfter + reviewEvery); !errors.Is(caller.err(), ErrSilent) {
			t.Error("the caller has not noticed")
		}
	})
}

// An idle caller expects nothing, so it finds out only when it next asks for a sign.
func TestAnIdleCallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds(t *testing.T) {
	known.Bug(t)
	throughMiddlebox(t, true, func(t *testing.T, m *middlebox, caller, _ livingEnd) {
		time.Sleep(time.Minute)
		m.stuck.Store(true)
		if time.Sleep(DeadAfter + reviewEvery); !errors.Is(caller.err(), ErrSilent) {
			t.Error("the caller has not noticed")
		}
	})
}
