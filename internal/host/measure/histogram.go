package measure

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// Buckets is the size of a Histogram. The last bucket has no bound.
const Buckets = 21

// firstBound is a sixteenth of a millisecond, so that later bounds are round.
const firstBound = time.Millisecond / 16

// Bound is the longest duration that a bucket counts. Each is twice the one before.
func Bound(bucket int) time.Duration {
	if bucket == Buckets-1 {
		return math.MaxInt64
	}
	return firstBound << bucket
}

// Histogram counts events by the time that they spent in a stage.
type Histogram struct {
	Counts [Buckets]uint64 `json:"counts"`
	// Seconds is the sum over all events, which a Duration could not hold for long.
	Seconds float64 `json:"seconds"`
}

// Events is how many were counted.
func (h Histogram) Events() (n uint64) {
	for _, in := range h.Counts {
		n += in
	}
	return n
}

// Mean is zero for an empty histogram.
func (h Histogram) Mean() time.Duration {
	return time.Duration(h.Seconds / float64(max(h.Events(), 1)) * float64(time.Second))
}

// Quantile is the bound of the bucket that holds it, or zero for an empty histogram.
func (h Histogram) Quantile(q float64) time.Duration {
	left := int64(math.Ceil(q * float64(h.Events())))
	for bucket, n := range h.Counts {
		if left -= int64(n); left <= 0 && n > 0 {
			return Bound(bucket)
		}
	}
	return 0
}

// Plus returns the events of both histograms.
func (h Histogram) Plus(other Histogram) Histogram {
	for i, n := range other.Counts {
		h.Counts[i] += n
	}
	h.Seconds += other.Seconds
	return h
}

// Since returns what was counted after an earlier copy of the same histogram.
func (h Histogram) Since(earlier Histogram) Histogram {
	for i, n := range earlier.Counts {
		h.Counts[i] -= n
	}
	h.Seconds -= earlier.Seconds
	return h
}

type liveHistogram struct {
	counts [Buckets]atomic.Uint64
	micros atomic.Uint64
}

func (h *liveHistogram) add(d time.Duration, events uint64) {
	bucket := bits.Len64(uint64(max(d-1, 0) / firstBound))
	h.counts[min(bucket, Buckets-1)].Add(events)
	h.micros.Add(uint64((d+time.Microsecond/2)/time.Microsecond) * events)
}

func (h *liveHistogram) copy() (c Histogram) {
	for i := range c.Counts {
		c.Counts[i] = h.counts[i].Load()
	}
	c.Seconds = float64(h.micros.Load()) / 1e6
	return c
}
