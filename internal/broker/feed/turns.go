package feed

import (
	"time"

	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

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

// turnsFor is the pacing rule for a consumer that wants a pause between frames, among so many that are receiving.
func turnsFor(busy int, blockGap, pause time.Duration) turns {
	n, gap := time.Duration(max(busy, 1)), max(blockGap, minWait)
	round := min(n*min(max(gap/framesPerBlock, minMeanSpacing), maxMeanSpacing), delivery.MaxTick)
	every := (round + gap - 1) / gap
	t := turns{
		every: uint64(every), spread: min(n*spacing/every, gap),
		tick: min(max(min(every*gap, n*tickPerConsumer), minWait), delivery.MaxTick),
	}
	if t.spread < gap/burstParts {
		t.spread = 0
	}
	if rarer := min(pause, n*pausePerConsumer, delivery.MaxTick) / gap; rarer > every {
		t.every, t.tick = uint64(rarer), rarer*gap
	}
	return t
}

// until returns the wait for a consumer's turn, and whether this block has it. If not, the
// wait is a last resort, for when no more blocks come.
func (t turns) until(number, height uint64) (wait time.Duration, now bool) {
	if (number+height)%t.every != 0 {
		return 2 * t.tick, false
	}
	return spreadOver(t.spread, number/t.every), true
}

// spreadOver spreads consecutive numbers evenly over a time, as multiples of the golden ratio do.
func spreadOver(d time.Duration, number uint64) time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15 // as a fraction of 1<<64
	return time.Duration((number * goldenRatio >> 32) * uint64(d) >> 32)
}
