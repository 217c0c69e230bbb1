package sim

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// While the backlog fills the links, a few lanes can get their events so late that they pass for stalled.
// About one seed in twelve shows it, and almost any change gives a seed another run.
func TestAPowerLossOnSlowLinksCostsNoLane(t *testing.T) {
	known.Race(t)
	const rate = 700
	playLoad(9, besideLiars(4<<10, 4<<20), func(l *load) {
		l.plan.honestFor = l.Elapsed()
		l.phase(rate, 4*time.Second)
		l.cutPower(rate)
		if l.phase(rate, 20*time.Second); l.lanesLost > 0 {
			t.Errorf("healthy workers lost %d lanes", l.lanesLost)
		}
	})
}
