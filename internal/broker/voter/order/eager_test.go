package order

import (
	"testing"
	"time"
)

func TestALongHoldUpCostsLittleUntilItIsRepeated(t *testing.T) {
	var account holdUps
	now := time.Hour
	if account.charge(now, holdUpBurst); account.spent(now) {
		t.Error("the first hold-up was not allowed")
	}
	for i, want := range []time.Duration{1, 4, 16, 50, 50, 1} {
		if i == 5 {
			now += time.Hour
		}
		account.charge(now, 500*time.Millisecond)
		var rested time.Duration
		for ; account.spent(now); now += time.Second {
			rested++
		}
		if rested != want {
			t.Errorf("hold-up %d cost %d s, not %d", i, rested, want)
		}
	}
}
