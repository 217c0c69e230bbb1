package feed

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

const (
	// maxOthers is how many consumers that own no lane can slow the pace for everyone.
	maxOthers = 32
	// carriedKept halves pace.carried in about 17 s.
	carriedKept = 0.99
	// gapWindow is the span of block time over which blocks are counted.
	gapWindow = 250 * time.Millisecond
)

// pace spreads deliveries in time.
type pace struct {
	turns
	audience

	window int64 // the number of the latest block's gapWindow
	blocks int   // in that window

	surveyedAt time.Time
	span       time.Duration // between the last two surveys, which come late on a busy machine

	appended, sent traffic
	live, catchUp  traffic // what allowances covered of sent: new events, and old ones
	// carried is the most of what was appended that owners were lately sent in a second.
	carried float64
}

// traffic is a moving average of bytes a second.
type traffic struct {
	bytes uint64 // since the last measure
	rate  measure.Average[float64]
}

func (t *traffic) latest(span time.Duration) float64 { return float64(t.bytes) / span.Seconds() }

func (t *traffic) measure(span time.Duration) {
	t.rate.Add(t.latest(span), 2)
	t.bytes = 0
}

// beginSurvey takes no span for shorter than minRound, since one survey may follow hard on another that was late.
func (p *pace) beginSurvey(now time.Time) {
	p.span, p.surveyedAt = max(now.Sub(p.surveyedAt), minRound), now
}

// turns are the common ones, unless the consumer has asked for a pause.
func (c *consumer) turns() turns {
	p := &c.feed.pace
	if c.pause <= 0 {
		return p.turns
	}
	return p.turnsFor(c.pause)
}

// count takes a block's time. That is the same at every broker, so all find the same gap.
func (p *pace) count(blockTime int64) {
	if window := blockTime / int64(gapWindow); window != p.window {
		p.blockGap = gapWindow / time.Duration(max(p.blocks, 1))
		p.window, p.blocks = window, 0
		p.turns = p.turnsFor(0)
	}
	p.blocks++
}

func (p *pace) measure(consumers []*consumer, now time.Time) {
	owners, others := 0, 0
	for _, c := range consumers {
		switch {
		case now.Sub(c.lastSent) >= statusPeriod:
		case c.owner:
			owners++
		default:
			others++
		}
	}
	p.busy = owners + min(others, maxOthers)
	p.turns = p.turnsFor(0)
	p.appended.measure(p.span)
	p.sent.measure(p.span)
	p.live.measure(p.span)
	p.catchUp.measure(p.span)
}

// A frame costs a packet and a signature check whatever it holds, so deliveries are paced by frames.
const (
	// spacing is the time between the frames that follow one block, so that votes on the
	// next do not wait behind one burst.
	spacing = 50 * time.Microsecond
	// Frames that take under one part in burstParts of the time between blocks are gone before those votes, so they are not spaced.
	burstParts = 4
	// A broker sends about framesPerBlock frames after a block. The mean time between its frames
	// stays within these bounds.
	framesPerBlock                 = 256
	minMeanSpacing, maxMeanSpacing = 60 * time.Microsecond, 150 * time.Microsecond
	// pausePerConsumer bounds the pause that a consumer may ask for. The frames of a few consumers
	// fill no machine, so those would only wait longer.
	pausePerConsumer = 2 * time.Millisecond
	// tickPerConsumer bounds the tick, since slow blocks hold up no delivery to a few consumers.
	tickPerConsumer = 300 * time.Microsecond
	// minWait is about the least for which a timer is worth setting.
	minWait = time.Millisecond
)

// turns says when a block's events go to each consumer. They go by height and not by
// the clock, so that a worker's sources send the same blocks at about the same moment.
type turns struct {
	every  uint64        // a consumer has a turn at one block in so many
	spread time.Duration // of one block's turns
	tick   time.Duration // how far apart sources may send an event, through no fault of theirs
}

// audience is what turns follow.
type audience struct {
	busy     int // consumers that are receiving
	blockGap time.Duration
	atHome   bool // where no vote waits behind a burst
}

// turnsFor is the pacing rule for a consumer that wants a pause between frames.
func (a audience) turnsFor(pause time.Duration) turns {
	n, gap, mean := time.Duration(max(a.busy, 1)), max(a.blockGap, minWait), minMeanSpacing
	if !a.atHome {
		mean = min(max(gap/framesPerBlock, mean), maxMeanSpacing)
	}
	every := (min(n*mean, delivery.MaxTick) + gap - 1) / gap
	t := turns{
		every: uint64(every), spread: min(n*spacing/every, gap),
		tick: min(max(min(every*gap, n*tickPerConsumer), minWait), delivery.MaxTick),
	}
	if a.atHome || t.spread < gap/burstParts {
		t.spread = 0
	}
	if rarer := min(pause, n*pausePerConsumer, delivery.MaxTick) / gap; rarer > every {
		t.every, t.tick = uint64(rarer), rarer*gap
	}
	return t
}

func (t turns) falls(number, height uint64) bool { return (number+height)%t.every == 0 }

// until returns the wait for a consumer's turn, and whether this block has it. If not, the
// wait is a last resort, for when no more blocks come.
func (t turns) until(number, height uint64) (wait time.Duration, now bool) {
	if !t.falls(number, height) {
		return 2 * t.tick, false
	}
	return spreadOver(t.spread, number/t.every), true
}

// spreadOver spreads consecutive numbers evenly over a time, as multiples of the golden ratio do.
func spreadOver(d time.Duration, number uint64) time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15 // as a fraction of 1<<64
	return time.Duration((number * goldenRatio >> 32) * uint64(d) >> 32)
}

func (f *Feed) reviewLeeway() {
	var paid traffic
	for _, a := range f.accounts.Values() {
		paid.bytes += uint64(a.spent)
	}
	p, earned := &f.pace, f.pace.catchUp.latest(f.pace.span)
	p.carried = max(p.carried*carriedKept, min(p.appended.rate.Mean, p.live.rate.Mean+p.catchUp.rate.Mean))
	adjustLeeway(&f.leeway, paid.latest(f.pace.span), earned, f.pace.live.rate.Mean)
	if f.delayed { // their delay may then be at its bound, and show nothing more
		f.leeway.GiveWay(paid.latest(f.pace.span) + earned)
	} else if f.delay() == 0 {
		f.leeway.Lift()
	}
}

// adjustLeeway takes the rates at which old events were sent since the last survey, and new ones.
func adjustLeeway(l *fair.Leeway, paid, earned, live float64) {
	l.Adjust(paid+earned, leastLeeway(earned, live), earned > max(paid, minPaid/4))
}

// leastLeeway is left however slow new events are. Readers advance on it, and a group makes up 5 s of load in 4.
// Workers turn to spare sources just when events are slow, and a spare is of no use until it has caught up.
func leastLeeway(earned, live float64) float64 { return max(minPaid, earned+max(earned/8, live/2)) }

var (
	tickGauge      = &measure.Gauge{Name: "feed_tick_seconds", Help: "How far apart sources may send an event because consumers take turns."}
	turnGauge      = &measure.Gauge{Name: "feed_blocks_per_turn", Help: "A consumer has its turn at one block in so many."}
	paidGauge      = &measure.Gauge{Name: "feed_spare_bytes_per_second", Help: "What all members may be sent beyond their workers' new events."}
	shareGauge     = &measure.Gauge{Name: "feed_share_bytes_per_second", Help: "The most of that which the member may use."}
	throttledGauge = &measure.Gauge{Name: "feed_throttled_consumers", Help: "The member's consumers that wait for its share."}
)

// showControls publishes what the feed's controllers ask for, and what it is short of.
func (f *Feed) showControls() {
	m, now := f.cfg.Loop.Measures(), f.cfg.Loop.Now()
	m.Show(tickGauge, f.pace.tick.Seconds())
	m.Show(turnGauge, float64(f.pace.every))
	m.Show(paidGauge, f.paidNow())
	throttled := false
	for member, a := range f.accounts.All() {
		m.ShowFor(shareGauge, member, float64(a.sending.Limit()))
		m.ShowFor(throttledGauge, member, float64(len(a.waiting)))
		throttled = throttled || len(a.waiting) > 0
	}
	m.Usage(measure.Window, "feed_share").Mark(now, throttled)
	m.Usage(measure.Link, "consumers").Mark(now, slices.ContainsFunc(f.consumers, (*consumer).congested))
}
