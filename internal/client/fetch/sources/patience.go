package sources

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

const (
	// basePatience is how long a source may trail the first, beyond what pacing explains.
	basePatience = 5 * time.Millisecond
	// MinPatience allows for disks and schedulers where the tick is short.
	MinPatience = 20 * time.Millisecond
	// patiencePerQueueing allows for one source queueing for much longer than the best does on average.
	patiencePerQueueing = 8
)

// Conditions is what all of a fetcher's sources have in common. The zero value is ready for use.
type Conditions struct {
	// What is typical of the brokers. No f of them can move these past every honest one's.
	tick, roundTrip time.Duration
	delayed         bool

	queueing measure.Average[time.Duration] // of the first voucher for each request

	lateness measure.Average[time.Duration] // of the consumer's timers
	lastLate [2]time.Duration               // the two before the latest
	pause    time.Duration

	// The link is taken for full until the first, since f+1 sources were strained until the second.
	fullUntil, strainedUntil time.Time
	queuedAt                 time.Time // when the frames of f+1 sources last stood in a short queue
	// After an outage: the end of its aftermath, and of the time for which f+1 sources were sending.
	aftermathUntil, busyUntil time.Time
}

// Figures is what is known of one broker. Zero stands for what is not.
type Figures struct {
	Tick, RoundTrip time.Duration
	Delayed         bool
}

// FindTypical sums up the figures of all brokers, of which so many count toward a majority. Every figure
// that buys a source time is borne out by an honest broker, so a liar's own word excuses nothing.
func (c *Conditions) FindTypical(witnesses, counted int, brokers []Figures) {
	ticks, trips := make([]time.Duration, 0, 16), make([]time.Duration, 0, 16)
	for _, b := range brokers {
		ticks = append(ticks, min(max(b.Tick, 0), delivery.MaxTick))
		if b.RoundTrip != 0 {
			trips = append(trips, b.RoundTrip)
		}
	}
	c.tick, c.roundTrip = quorum.Reached(witnesses, ticks), typicalRoundTrip(witnesses, trips)
	c.delayed = 2*quorum.Count(brokers, func(b Figures) bool { return b.Delayed }) > counted
}

// typicalRoundTrip is at most that of the f+1 nearest brokers, since one that is no longer a source
// may have been timed only while everything was slow.
func typicalRoundTrip(witnesses int, trips []time.Duration) time.Duration {
	if len(trips) < witnesses {
		return 0
	}
	slices.Sort(trips)
	return min(trips[witnesses-1], trips[len(trips)-witnesses])
}

// Delayed reports whether most brokers say that their new events are held up.
func (c *Conditions) Delayed() bool { return c.delayed }

// NoteQueueing takes how much longer than its source's round trip the first voucher for a request took.
func (c *Conditions) NoteQueueing(d time.Duration) { c.queueing.Add(d, 4) }

// skew is how far apart honest sources' copies may come. Where most brokers are delayed, or the
// consumer is too busy or its link too narrow to read them in turn, a spare would only add to the work.
func (c *Conditions) skew(now time.Time) time.Duration {
	if c.delayed || c.Narrow(now) {
		return max(c.ownSkew(), delivery.MaxTick)
	}
	return c.ownSkew()
}

func (c *Conditions) ownSkew() time.Duration { return max(c.tick, shortage(c.lateness.Mean)) }

// Spread is how long a sound source may trail the first.
func (c *Conditions) Spread(now time.Time) time.Duration { return c.spreadAt(c.skew(now)) }

func (c *Conditions) spreadAt(skew time.Duration) time.Duration {
	return max(basePatience+skew*3/2+c.roundTrip/2, patiencePerQueueing*c.queueing.Mean)
}

// Patience is how long a new event may lack copies.
func (c *Conditions) Patience(now time.Time) time.Duration { return max(c.Spread(now), MinPatience) }

// BriefPatience is Patience for a consumer that can find a broker which is on time, even if most are delayed.
func (c *Conditions) BriefPatience() time.Duration { return max(c.spreadAt(c.ownSkew()), MinPatience) }

// LeastPatience is BriefPatience, unless the consumer must save on spares.
func (c *Conditions) LeastPatience(frugal bool, now time.Time) time.Duration {
	if frugal {
		return c.Patience(now)
	}
	return c.BriefPatience()
}

// VoucherPatience is the same for a commit's vouchers.
func (c *Conditions) VoucherPatience(now time.Time) time.Duration {
	return 2*c.Patience(now) + c.roundTrip
}

// A consumer is strained if its timers run this late on average, or its vouchers queue this long behind events.
const (
	strainedLateness = 10 * time.Millisecond
	strainedQueueing = 50 * time.Millisecond
)

// Strained reports whether the consumer's link or processor is short, given how long its oldest request for vouchers has waited.
func (c *Conditions) Strained(unvouched time.Duration, now time.Time) bool {
	queueing := max(c.queueing.Mean, unvouched-2*c.roundTrip) // the mean shows a wait only once it is over
	return c.LinkFull(now) || c.lateness.Mean > strainedLateness || queueing > strainedQueueing
}
