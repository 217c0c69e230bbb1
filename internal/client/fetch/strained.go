package fetch

import "time"

// A consumer is strained if its timers run this late on average, or its vouchers queue this long behind events.
const (
	strainedLateness = 10 * time.Millisecond
	strainedQueueing = 50 * time.Millisecond
)

// Strained reports whether the consumer's own link or processor may be holding its events up.
func (f *Fetcher) Strained() bool {
	now, queueing := f.loop.Now(), f.choice.queueing.Mean
	if len(f.vouchers) > 0 { // the mean shows a wait only once it is over
		queueing = max(queueing, now.Sub(f.vouchers[0].since)-2*f.choice.roundTrip)
	}
	return f.linkFull(now) || f.lateness.Mean > strainedLateness || queueing > strainedQueueing
}
