package sources

import (
	"math/bits"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

// Credit bounds bytes, but a consumer's work goes by frames. One that is short of processors would
// queue them until its heartbeats were late too. So it asks its sources for fewer and fuller ones.
const (
	// usualLateness is how late timers may run on a machine that has time to spare.
	usualLateness = 2 * time.Millisecond
	// pausePerLateness is high because a machine must have some idle time to be quick.
	pausePerLateness = 16
)

// shortage is how long work may wait on a machine whose timers run so late on average.
func shortage(lateness time.Duration) time.Duration {
	return pausePerLateness * max(lateness-usualLateness, 0)
}

// pauseFor is the time to ask for between frames, when timers run so late on average.
// It goes by powers of two, so that the sources seldom need to be told.
func pauseFor(lateness time.Duration) time.Duration {
	if tempo.Trying("nopause") {
		return 0
	}
	pause := shortage(lateness) / time.Millisecond
	return min(time.Duration(1<<bits.Len64(uint64(pause))/2)*time.Millisecond, delivery.MaxTick)
}

// Pause is the time to ask for between frames.
func (c *Conditions) Pause() time.Duration { return c.pause }

// NoteLateness takes how late one of the consumer's timers ran, and reports whether that changed the pause.
func (c *Conditions) NoteLateness(late time.Duration) (changed bool) {
	// One long stop of the process must not pass for a shortage.
	c.lateness.Add(min(late, delivery.MaxTick/2), 4)
	// A pause delays every event, so it takes two late timers among the last three.
	usual := quorum.Median([]time.Duration{late, c.lastLate[0], c.lastLate[1]})
	c.lastLate = [2]time.Duration{c.lastLate[1], late}
	before := c.pause
	c.pause = min(pauseFor(c.lateness.Mean), max(before, pauseFor(usual)))
	return c.pause != before
}
