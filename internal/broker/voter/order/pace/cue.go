package pace

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

// Turn is what the beat lets a leader propose.
type Turn int

const (
	// Free means that no quorum reports on the beat, so the Schedule holds.
	Free Turn = iota
	// Wait means that a block now would be in the way of the beat's.
	Wait
	// OnBeat calls for the beat's block.
	OnBeat
	// OffBeat allows one block between two beats', if the Schedule does and it orders bundles: those that missed the beat, and those of callers who wait for each result.
	OffBeat
)

// setBack is how far the beats' names must fall to show that the common clock was set back.
const setBack = time.Second

// Cue tells a leader when to propose on the beat.
type Cue struct {
	beat  time.Duration // the last that a quorum reported on
	heard time.Duration // when
	due   bool          // its block has yet to be proposed
	// The last beat's block was proposed at proposed, and one off the beat may follow if spare is set.
	proposed time.Duration
	spare    bool
	turn     Turn
	// short are the streams that the block would now leave out, and excused those that the last did.
	short, excused []wire.StreamID
}

// Turn takes the latest beat that a quorum has reported on. It also returns how soon time alone changes the answer, or zero.
//
// The first quorum may have a broker whose store is late, or a liar. So the leader waits a little for the other reports
// while some streams are short of a quorum. It does not wait again for those of up to f members until they have been on time.
func (c *Cue) Turn(now, length, beat time.Duration, short func() (streams []wire.StreamID, many bool)) (_ Turn, wait time.Duration) {
	if beat > c.beat || beat != 0 && beat < c.beat-setBack {
		if c.beat = beat; !c.due {
			c.heard, c.due = now, true
		}
	}
	switch since := now - c.proposed; {
	case c.due:
		streams, many := short()
		if c.turn, c.short = OnBeat, streams; many {
			c.short = nil
		}
		left := c.heard + time.Duration(float64(length)*tempo.XLeader) - now
		if left > 0 && slices.ContainsFunc(streams, func(id wire.StreamID) bool { return !slices.Contains(c.excused, id) }) {
			c.turn, wait = Wait, left
		}
	case c.beat == 0 || since >= length*3/2:
		c.turn = Free
	case c.spare && since < length*3/4:
		c.turn, wait = OffBeat, length*3/2-since
	default:
		c.turn, wait = Wait, length*3/2-since
	}
	return c.turn, wait
}

// Proposed follows a block that the last Turn allowed.
func (c *Cue) Proposed(now time.Duration) {
	if c.spare = c.turn == OnBeat; c.spare {
		c.due, c.proposed, c.excused = false, now, c.short
	}
}
