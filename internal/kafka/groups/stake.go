package groups

import (
	"errors"
	"fmt"
	"time"

	strands "github.com/tallyway/tallylog/internal/format/lane"
)

// A transaction does not say which events its records came of, and its program may have polled them long before it began.
// So once a consumer has lost its position in a lane of which it had uncommitted events, or has been sent
// committed ones, every transaction that is open fails, and so does the next to give offsets.

// ErrUpset refuses such a transaction's offsets.
var ErrUpset = errors.New("the consumer has lost a lane, started it again or gone back in it, so the records may be of events that others have handled")

// upsets is what a consumer knows of that.
type upsets struct {
	kept     map[int32]Held // the lanes in which it has its position, as they last were
	wentBack bool           // since the last note
	last     time.Time
	untold   bool // no transaction has been refused for that one
}

// NoteUpsets must follow each call that changes lanes.
func (c *Consumer) NoteUpsets(now time.Time) {
	u := &c.upsets
	if u.kept == nil {
		u.kept = map[int32]Held{}
	}
	upset := u.wentBack
	for number, l := range c.lanes {
		was, kept := u.kept[number]
		if was.Epoch == l.Epoch { // in any later one, it may be another worker that has committed
			was = l.Held
		}
		if l.claimed && l.granted() {
			u.kept[number] = l.Held
		} else if kept {
			delete(u.kept, number)
			upset = upset || l.reached > was.Committed
		}
	}
	if u.wentBack = false; upset {
		u.last, u.untold = now, true
	}
}

// Steady returns nil if a transaction that began then may still commit the offsets that were accepted.
func (c *Consumer) Steady(began time.Time) error {
	if !c.upsets.last.Before(began) {
		return ErrUpset
	}
	return nil
}

// Offset is one that a client gives for a lane.
type Offset struct {
	Lane   int32
	Offset uint64
}

// Stake judges the offsets of a transaction. After any refusal, the program starts again from the group's.
func (c *Consumer) Stake(now, began time.Time, generation int32, offsets []Offset) error {
	c.NoteUpsets(now)
	untold := c.upsets.untold
	c.upsets.untold = false
	for _, o := range offsets {
		if order, err := c.Commit(now, generation, o.Lane, o.Offset, false); err != nil {
			return err
		} else if order.Behind {
			return fmt.Errorf("%w, and that of lane %d is %d", ErrRewind, strands.NumberOf(uint32(o.Lane)), c.lanes[o.Lane].Committed)
		}
	}
	if untold {
		return ErrUpset
	}
	return c.Steady(began)
}
