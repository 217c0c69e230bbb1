package record

import (
	"math"
	"math/bits"
	"time"

	"github.com/tallyway/tallylog/internal/lab/grow"
)

// Never is the latency of an event that did not arrive.
const Never = time.Duration(math.MaxInt64)

const (
	tick = 10 * time.Microsecond
	// Each doubling of latency has 1<<precision buckets, so a bucket is under 1.6% wide.
	precision = 6
)

// Histogram counts durations. Its zero value is empty, and it grows only as far as needed.
type Histogram struct {
	Buckets []uint32
	// Lost counts events that never arrived.
	Lost uint64
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	ticks := uint64(max(d, 0) / tick)
	shift := max(bits.Len64(ticks)-precision-1, 0)
	*grow.At(&h.Buckets, shift<<precision+int(ticks>>shift))++
}

// upperEdge is the least duration that is past a bucket.
func upperEdge(bucket int) time.Duration {
	shift := max(bucket>>precision-1, 0)
	return time.Duration(bucket-shift<<precision+1) << shift * tick
}

// Merge adds all of another histogram's counts.
func (h *Histogram) Merge(other Histogram) {
	for i, n := range other.Buckets {
		*grow.At(&h.Buckets, i) += n
	}
	h.Lost += other.Lost
}

// Remove takes out durations that the histogram has counted.
func (h *Histogram) Remove(part Histogram) {
	for i, n := range part.Buckets {
		h.Buckets[i] -= n
	}
}

// Count is the number of durations, the lost apart.
func (h Histogram) Count() (n uint64) {
	for _, in := range h.Buckets {
		n += uint64(in)
	}
	return n
}

// Mean is that of the durations, the lost apart. Like Quantile, it never understates.
func (h Histogram) Mean() time.Duration {
	var sum float64
	for i, n := range h.Buckets {
		sum += float64(n) * float64(upperEdge(i))
	}
	return time.Duration(sum / float64(max(h.Count(), 1)))
}

// Expecting returns the histogram with all that it lacks of n counted as lost.
func (h Histogram) Expecting(n uint64) Histogram {
	h.Lost = n - min(n, h.Count())
	return h
}

// Quantile never understates. It is zero for an empty histogram, and Never among the lost.
func (h Histogram) Quantile(q float64) time.Duration {
	left := int64(math.Ceil(q * float64(h.Count()+h.Lost)))
	if left == 0 {
		return 0
	}
	for i, n := range h.Buckets {
		if left -= int64(n); left <= 0 {
			return upperEdge(i)
		}
	}
	return Never
}
