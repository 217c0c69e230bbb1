package intake_test

import (
	"testing"
	"time"
)

func TestAnIdleRelayGetsAStatusTwiceASecond(t *testing.T) {
	r := newRogue(t, start(t))
	r.send(everyone, r.bundle(0, r.batch(1)))
	r.RunFor(3 * time.Second)
	var statuses int
	for range 80 {
		clear(r.statuses)
		r.RunFor(50 * time.Millisecond)
		if r.statuses[0] != nil {
			statuses++
		}
	}
	if statuses < 7 || statuses > 12 {
		t.Errorf("%d statuses in 4 s", statuses)
	}
}
