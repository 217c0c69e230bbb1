package fetch

import "time"

// A consumer is strained if its timers run this late on average, or its vouchers queue this long behind events.
const (
	strainedLateness = 10 * time.Millisecond
	strainedQueueing = 50 * time.Millisecond
)

// Strained reports whether the consumer's own link or processor may be holding its events up.
func (f *Fetcher) Strained() bool {
	queueing := max(f.choice.queueing.Mean, f.Unvouched()-2*f.choice.roundTrip) // the mean shows a wait only once it is over
	return f.linkFull(f.loop.Now()) || f.lateness.Mean > strainedLateness || queueing > strainedQueueing
}

// Unvouched is how long the oldest request for vouchers has waited.
func (f *Fetcher) Unvouched() time.Duration {
	if len(f.vouchers) == 0 {
		return 0
	}
	return f.loop.Now().Sub(f.vouchers[0].since)
}
