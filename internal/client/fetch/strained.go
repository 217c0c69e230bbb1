package fetch

import "time"

// A consumer is strained if its timers run this late on average, or its first vouchers queue this long behind events.
const (
	strainedLateness = 10 * time.Millisecond
	strainedQueueing = 50 * time.Millisecond
)

// Strained reports whether the consumer's own link or processor may be holding its events up.
func (f *Fetcher) Strained() bool {
	return f.linkFull(f.loop.Now()) || f.lateness.Mean > strainedLateness || f.choice.queueing.Mean > strainedQueueing
}
