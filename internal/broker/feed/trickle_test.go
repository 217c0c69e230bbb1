package feed

import (
	"testing"
	"time"
)

// Its disk is idle. See journal/bugs/groups/sweep-trickles.md.
func TestAnOwnerCatchesUpThoughTheSweepBringsLessThanArrives(t *testing.T) {
	const seconds, arriving = 20, 5
	r := newRig(t, Config{})
	r.append(100, make([]uint32, 2*farEvents)...)
	r.RunFor(2 * cacheAge)
	r.sweptBelow = 2 * farEvents
	r.survey(0)
	p := r.worker()
	p.subscribe(plenty, 0)
	for second := range seconds {
		r.append(100, make([]uint32, arriving)...)
		r.sweptBelow += arriving
		r.refill(r.step(second, second+1))
		r.survey(p.lastPart().GetEnd())
		r.RunFor(time.Second)
	}
	if sent := p.lastPart().GetEnd(); sent < 2*farEvents {
		t.Errorf("in %d s it was sent %d events of %d", seconds, sent, r.sweptBelow)
	}
}
