package relay

import (
	"cmp"
	"time"

	"github.com/tallyway/tallylog/internal/host/stall"
)

const (
	// A bundle lags if it takes lagMargin more than distance and twice the brokers' own delay explain.
	lagMargin = 50 * time.Millisecond
	// lagStep makes a relay slow after a second in which its bundles lag. It is well again
	// sooner, so that one that only has too much to carry keeps some of its producers.
	lagStep = stall.Slow / stall.Slowness(time.Second/tickEvery)
)

// lag tells whether a stream is held up between its relay and the brokers, as by a full link.
type lag struct {
	least    time.Duration // of all its bundles' trips
	latest   time.Duration
	slowness stall.Slowness
}

func (l *lag) note(trip time.Duration) { l.least, l.latest = min(cmp.Or(l.least, trip), trip), trip }

// tick takes the brokers' delay, and how long ago the last result came. None come while the cluster
// is stalled. Brokers that are late may have a queue at their own doors too, which their delay leaves out.
func (l *lag) tick(delay, quiet time.Duration, late bool) {
	if !late && quiet < min(l.latest, stalledAfter/2) && l.latest > l.least+2*delay+lagMargin {
		l.slowness = min(l.slowness+lagStep, stall.Slow+2*lagStep)
	} else {
		l.slowness -= min(l.slowness, 2*lagStep)
	}
}

// slownessFor is what a member's producers are told, so that they can go to a relay that is well.
func (r *Relay) slownessFor(m *member) stall.Slowness {
	slowness := r.stalls.Slowness()
	if s := r.stream; s != nil {
		slowness = max(slowness, s.lag.slowness)
	}
	if !m.own && (r.stream == nil || r.stream.late) { // guests would get only the least window
		slowness = max(slowness, stall.Well+1)
	}
	return slowness
}
