package credit

import (
	"math"
	"time"
)

// A broker reports bundles whether or not it has executed the earlier ones, and a relay needs only f+1 results.
// So appends could outrun all but one honest broker, while consumers need f+1. The grants prevent that: a relay keeps
// to the (n-f)-th largest, so f brokers may trail at no cost, and appends wait for the next one.

// maxLag is how long after a block's decision a broker may execute it, and still count as keeping up.
const maxLag = 2 * Silence

// Trail takes how long the oldest decided block has been waiting for execution.
func (w *Window) Trail(lag time.Duration) { w.lag = lag }

// Trailing reports whether the delays are this broker's own backlog, and so say nothing of the cluster.
func (w *Window) Trailing() bool { return w.lag > maxLag }

// heldBack halves a grant for each MaxQueueing of further lag. It must be steep, since grants allow for several of a relay's trips.
func (w *Window) heldBack(grant int64) int64 {
	return int64(float64(grant) * math.Exp2(-max(w.lag-maxLag, 0).Seconds()/MaxQueueing.Seconds()))
}
