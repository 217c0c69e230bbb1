package sim

import (
	"strconv"
	"testing"
	"time"
)

// While the backlog fills the links, a few lanes can get their events so late that they look stalled.
// Only some seeds have such lanes, and almost any change gives a seed another run.
func TestAPowerLossOnSlowLinksCostsNoLane(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute for each seed")
	}
	t.Parallel()
	for _, seed := range []uint64{1, 4, 9} {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { losePowerOnSlowLinks(t, seed) })
	}
}

func losePowerOnSlowLinks(t *testing.T, seed uint64) {
	t.Parallel()
	const rate = 700
	playLoad(seed, besideLiars(4<<10, 4<<20), func(l *load) {
		l.plan.honestFor = l.Elapsed()
		l.phase(rate, 4*time.Second)
		l.cutPower(rate)
		if l.phase(rate, 20*time.Second); l.lanesLost > 0 {
			t.Errorf("healthy workers lost %d lanes", l.lanesLost)
		}
	})
}
