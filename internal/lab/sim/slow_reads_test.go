package sim

import (
	"testing"
	"time"
)

const slowReadsRate, lateBy = 2000, 10 * time.Second

// slowReads has idle processors and links. Its disks are slowed as much as its load is cut, from 67,000 events a second
// at each store, and then to half that speed, as crowded machines' were. So a store reads scattered events at under half the rate
// at which it takes them in, and chunks at over four times that rate.
var slowReads = site{
	stores: 2, relays: 1, lanes: 256, producers: 4, eventBytes: 1 << 10, roundTrip: 4 * time.Millisecond, lateAfter: time.Second,
	slowerDisks: 2 * 67_000 * 2 / slowReadsRate,
}

// onlyGroupStartsLate plays scenarios/late.toml.
func onlyGroupStartsLate(l *load, rate int) []figure {
	const watched = 12 * time.Second
	g := l.groups[0]
	l.phase(rate, lateBy)
	began, backlog := l.Elapsed(), l.behind()
	l.addWorkers(g, 12)
	for l.Elapsed() < began+watched && l.behind() > rate/2 && !l.failed() {
		l.phase(rate, time.Second/2)
	}
	took := (l.Elapsed() - began).Seconds()
	return []figure{
		atLeast("handled/arrivals", float64(len(g.handled))/took/float64(rate), 3),
		atMost("share-of-backlog-left", float64(l.behind())/float64(backlog), 0.05),
		atMost("s-to-level", took, 10),
	}
}

func TestALateGroupCatchesUpThoughScatteredReadsAreSlow(t *testing.T) {
	t.Parallel()
	overload{script: onlyGroupStartsLate, rate: slowReadsRate, site: slowReads}.require(t)
}
