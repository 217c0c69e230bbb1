package feed

import (
	"math/bits"
	"time"

	"github.com/tallyway/tallylog/internal/delivery"
)

const (
	minTick = time.Millisecond
	// idleTicks is well above the time between blocks. Were it less, every consumer would be
	// idle at every block, and votes on the next would wait behind one burst of deliveries.
	idleTicks = 10
	// These bound the mean time between a broker's frames, of which each costs a packet
	// and a signature check.
	minSpacing, maxSpacing = 75 * time.Microsecond, 300 * time.Microsecond
	maxFollowed            = 40 * time.Millisecond
	// Slow blocks may mean too many frames, so past framesPerBlock minSpacing grows, up to twofold.
	framesPerBlock = 128
	// maxOthers is how many consumers that own no lane can slow the pace for everyone.
	maxOthers = 32
	// gapWindow is the span of block time over which blocks are counted.
	gapWindow = 500 * time.Millisecond
)

// tickFor is the pacing rule: the time between two frames to one consumer, when so
// many are receiving. It follows twice the time between blocks, so that the link is evenly
// used and a cluster that slows down sends fewer frames.
func tickFor(busy int, blockGap time.Duration) time.Duration {
	followed := min(2*blockGap, time.Duration(busy)*maxSpacing, maxFollowed)
	tick := max(followed, time.Duration(busy)*min(max(blockGap/framesPerBlock, minSpacing), 2*minSpacing))
	return coarse(min(max(tick.Round(time.Millisecond), minTick), delivery.MaxTick))
}

// coarse rounds down to three binary digits of milliseconds, so that brokers with about as
// many consumers pick the same tick. Only then do a worker's sources send together.
func coarse(tick time.Duration) time.Duration {
	ms := uint(tick.Milliseconds())
	dropped := max(bits.Len(ms)-3, 0)
	return time.Duration(ms>>dropped<<dropped) * time.Millisecond
}

// pace spreads deliveries in time.
type pace struct {
	tick time.Duration
	busy int // consumers

	window   int64 // the number of the latest block's gapWindow
	blocks   int   // in that window
	blockGap time.Duration

	appended, sent, free traffic // the last is part of sent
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
		p.tick = tickFor(p.busy, p.blockGap)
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
	p.tick = tickFor(p.busy, p.blockGap)
	p.appended.measure()
	p.sent.measure()
	p.free.measure()
}

// idle reports whether a consumer has had nothing for so long that it need not wait for its next.
func (p *pace) idle(sinceSent time.Duration) bool { return sinceSent >= idleTicks*p.tick }

// untilTurn returns the wait for a consumer's next turn. Multiples of the golden ratio
// spread consecutive numbers evenly over the tick. Turns go by the calendar, so a
// worker's sources send at about the same moment.
func (p *pace) untilTurn(number uint64, wall time.Time) time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15 // as a fraction of 1<<64
	tick := uint64(p.tick)
	phase := (number * goldenRatio >> 32) * tick >> 32
	return time.Duration(tick - (uint64(wall.UnixNano())+phase)%tick)
}
