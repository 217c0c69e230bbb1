package relay

import (
	"cmp"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// A bundle costs the cluster as much as five batches. So steady producers are told when to send, and one
// bundle takes a batch of each as soon as the last has come. Nothing but cost and delay rests on their doing so.

// Past these, a beat's batches fill several bundles anyway, and would only queue if they came at once.
const maxInStep, maxLoadInStep = 64, 3 * bundleBytes

// jitter is how far apart punctual batches can come, since timers alone are up to a millisecond late.
const jitter = 2500 * time.Microsecond

// beat is the rhythm of a relay's steady producers.
type beat struct {
	every  time.Duration
	next   time.Time
	steady int // producers, at the last tick

	load float64                  // of steady batches since then
	rate measure.Average[float64] // of that, a second

	// So many batches have come of the beat whose first came at began.
	came  int
	began time.Time
}

func (b *beat) inStep() bool {
	return b.steady > 1 && b.steady <= maxInStep && b.every <= credit.MaxBeat && b.rate.Mean*b.every.Seconds() <= maxLoadInStep
}

// until returns how soon the next batches are due, or zero if producers should not be in step.
func (b *beat) until(now time.Time) time.Duration {
	if !b.inStep() {
		return 0
	}
	if past := now.Sub(b.next); past >= 0 {
		b.next = now.Add(b.every - past%b.every)
	}
	return b.next.Sub(now)
}

// note counts a steady producer's batch.
func (b *beat) note(now time.Time, load float64) {
	if now.Sub(b.began) > b.every*3/4 || b.came >= b.steady {
		b.came, b.began = 0, now
	}
	b.came, b.load = b.came+1, b.load+load
}

// wait returns how long a small bundle is held, given what is left of the gap since the last.
// A late producer holds up the others for a quarter of a beat at most, or for jitter.
func (b *beat) wait(now, lastSent time.Time, gap time.Duration) time.Duration {
	switch {
	case !b.inStep():
	case b.came < b.steady:
		return max(gap-now.Sub(lastSent), max(b.every/4, jitter)-now.Sub(b.began))
	case now.Sub(b.began) < b.every/2:
		gap = credit.MinGap
	}
	return gap - now.Sub(lastSent)
}

// setBeat counts the steady producers. Guests keep to the beat, but cannot lengthen it.
func (r *Relay) setBeat(least time.Duration) {
	b, now := &r.beat, r.loop.Now()
	steady := func(p *producerConn) bool { return now.Sub(p.onBeat) < 2*b.every }
	b.until(now)
	b.steady = 0
	for _, m := range r.members.All() {
		b.steady += quorum.Count(m.producers, steady)
	}
	b.rate.Add(b.load/tickEvery.Seconds(), 4)
	// Nor can a sibling's producers, or they would lose by it what they came for.
	hosted := quorum.Count(r.host.producers, steady)
	own := credit.Beat(min(hosted, cmp.Or(r.others.even, hosted)), b.rate.Mean)
	b.load, b.every = 0, max(own, least, r.paces.Batches)
	if b.steady > 0 {
		r.paces = r.paces.Beside(max(own, min(least, credit.Beat(b.steady, b.rate.Mean))))
	}
}
