package pull_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
)

func TestAFloodGetsHalfOfWhatCanBeSentAndNothingWhileEventsAreLate(t *testing.T) {
	delayed, now := false, time.Unix(1e9, 0)
	spare := pull.NewSpare(200<<20, func() bool { return delayed })
	flood := func(seconds, least, most int) {
		t.Helper()
		mib := 0
		for range 1000 * seconds {
			if now = now.Add(time.Millisecond); spare.Covers(now, 1<<20) {
				mib++
			}
		}
		if mib < least || mib > most {
			t.Errorf("%d MiB in %d s, want %d to %d", mib, seconds, least, most)
		}
	}
	flood(10, 1000, 1016)
	delayed = true
	flood(1, 0, 0)
	delayed = false
	flood(1, 4, 6)
	flood(9, 490, 500)
	flood(1, 99, 101)
}

func TestAnAllowanceBuysAQuarterAsMuchWhileEventsAreLate(t *testing.T) {
	delayed, now := false, time.Unix(1e9, 0)
	spare := pull.NewSpare(1<<40, func() bool { return delayed }).Within(func() time.Duration { return time.Millisecond })
	free := 0
	for ; spare.Owed(now, 1<<20) == 0; free++ {
		if now = now.Add(time.Millisecond); free > 20 {
			t.Fatal("beside new events, the spare did not start slowly")
		}
	}
	calm := spare.Owed(now, 1<<20)
	if delayed = true; calm != 1<<20 || spare.Owed(now, 1<<20) != 4<<20 {
		t.Errorf("a MiB counted for %d bytes, and then %d", calm, spare.Owed(now, 1<<20))
	}
}
