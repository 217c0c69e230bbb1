package feed

import (
	"time"

	"github.com/tallyway/tallylog/internal/delivery"
)

const (
	// spacing is the time between the frames that follow one block, so that votes on the
	// next do not wait behind one burst.
	spacing = 50 * time.Microsecond
	// A broker sends about framesPerBlock frames after a block, of which each costs a packet and
	// a signature check. The mean time between its frames stays within these bounds.
	framesPerBlock                 = 256
	minMeanSpacing, maxMeanSpacing = 60 * time.Microsecond, 150 * time.Microsecond
	// tickPerConsumer bounds the tick, since slow blocks hold up no delivery to a few consumers.
	tickPerConsumer = 300 * time.Microsecond
	// minWait is about the least for which a timer is worth setting.
	minWait = time.Millisecond

	// maxOthers is how many consumers that own no lane can slow the pace for everyone.
	maxOthers = 32
	// gapWindow is the span of block time over which blocks are counted.
	gapWindow = 250 * time.Millisecond
)

// turns says when a block's events go to each consumer. They go by height and not by
// the clock, so that a worker's sources send the same blocks at about the same moment.
type turns struct {
	every  uint64        // a consumer has a turn at one block in so many
	spread time.Duration // of one block's turns
	tick   time.Duration // how far apart sources may send an event, through no fault of theirs
}

// turnsFor is the pacing rule, when so many consumers are receiving.
func turnsFor(busy int, blockGap time.Duration) turns {
	n, gap := time.Duration(max(busy, 1)), max(blockGap, minWait)
	round := min(n*min(max(gap/framesPerBlock, minMeanSpacing), maxMeanSpacing), delivery.MaxTick)
	every := (round + gap - 1) / gap
	return turns{
		every: uint64(every), spread: min(n*spacing/every, gap),
		tick: min(max(min(every*gap, n*tickPerConsumer), minWait), delivery.MaxTick),
	}
}

// until returns the wait for a consumer's turn, and whether this block has it. If not, the
// wait is a last resort, for when no more blocks come.
func (t turns) until(number, height uint64) (wait time.Duration, now bool) {
	if (number+height)%t.every != 0 {
		return 2 * t.tick, false
	}
	// Multiples of the golden ratio, as a fraction of 1<<64, spread consecutive numbers evenly.
	const goldenRatio = 0x9e3779b97f4a7c15
	return time.Duration((number / t.every * goldenRatio >> 32) * uint64(t.spread) >> 32), true
}

// pace spreads deliveries in time.
type pace struct {
	turns
	busy int // consumers

	window   int64 // the number of the latest block's gapWindow
	blocks   int   // in that window
	blockGap time.Duration

	appended, sent traffic
	live, catchUp  traffic // what allowances covered of sent: new events, and old ones
}

// traffic is a moving average of bytes a second.
type traffic struct {
	bytes uint64 // since the last measure
	rate  uint64
}

func (t *traffic) measure() {
	t.bytes, t.rate = 0, (t.rate+t.bytes*uint64(time.Second/statusPeriod))/2
}

// count takes a block's time. That is the same at every broker, so all find the same gap.
func (p *pace) count(blockTime int64) {
	if window := blockTime / int64(gapWindow); window != p.window {
		p.blockGap = gapWindow / time.Duration(max(p.blocks, 1))
		p.window, p.blocks = window, 0
		p.turns = turnsFor(p.busy, p.blockGap)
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
	p.turns = turnsFor(p.busy, p.blockGap)
	p.appended.measure()
	p.sent.measure()
	p.live.measure()
	p.catchUp.measure()
}
