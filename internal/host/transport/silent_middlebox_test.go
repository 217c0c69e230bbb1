package transport

import (
	"errors"
	"testing"
	"time"
)

// A peer that is gone is noticed within DeadAfter, and one behind a middlebox should be too.
func TestACallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds(t *testing.T) {
	throughMiddlebox(t, false, func(t *testing.T, m *middlebox, caller, _ livingEnd) {
		time.Sleep(time.Minute)
		m.stuck.Store(true)
		caller.Send([]byte("call"))
		if time.Sleep(DeadAfter + reviewEvery); !errors.Is(caller.err(), ErrSilent) {
			t.Error("the caller has not noticed")
		}
	})
}

// A pause of either process, or a slow link, may take up the rest of DeadAfter.
func TestAShortSilenceClosesNoConnection(t *testing.T) {
	for _, idles := range []bool{false, true} {
		for phase := range 8 {
			throughMiddlebox(t, idles, func(t *testing.T, m *middlebox, caller, server livingEnd) {
				server.Hold(idles)
				caller.Send([]byte("call"))
				time.Sleep(10*time.Second + time.Duration(phase)*reviewEvery/4)
				m.stuck.Store(true)
				time.Sleep(1500 * time.Millisecond)
				if err := errors.Join(caller.err(), server.err()); err != nil {
					t.Errorf("a short silence closed the connection: %v", err)
				}
			})
		}
	}
}

// The third release sends a sign only when it is asked.
func TestACallerWaitsForAServerThatMustBeAsked(t *testing.T) {
	caller, server := pulse{caller: true}, pulse{}
	var asked, answered bool
	for range 1000 {
		asks, err := caller.review(asked, answered)
		answers, serverErr := server.review(answered, asked)
		if err := errors.Join(err, serverErr); err != nil {
			t.Fatal(err)
		}
		asked, answered = asks, answers
	}
}
