package sources

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

func TestThePauseFollowsHowLateTimersRun(t *testing.T) {
	const ms = time.Millisecond
	for lateness, want := range map[time.Duration]time.Duration{0: 0, 2 * ms: 0, 3 * ms: 16 * ms, 7 * ms: 64 * ms, time.Second: delivery.MaxTick} {
		if got := pauseFor(lateness); got != want {
			t.Errorf("timers that run %v late give a pause of %v, want %v", lateness, got, want)
		}
	}
}
