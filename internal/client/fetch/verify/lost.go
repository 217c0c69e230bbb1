package verify

import (
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// No running hash leads across a hole, so a later head proves nothing before it. A copy therefore
// stops at a hole, and skips it only once the lane is verified that far, with or without those events.

// SaysLost takes the broker's word that the events from its last head up to an offset are voted lost.
func (c *Copy) SaysLost(to uint64) { c.lostTo = to }

// MaySkip reports whether the copy waits at a hole that begins below the verified end.
func (c *Copy) MaySkip() bool { return c.claimed.End < min(c.lostTo, c.lane.verified.End) }

// Skip goes on from an offset. The receipt gains nothing, and seal is for it up to there. An error means that the broker is faulty.
func (c *Copy) Skip(to uint64, seal []byte) error {
	if to <= c.claimed.End || to > min(c.lostTo, c.lane.verified.End) || c.known != c.claimed.End || len(seal) > delivery.SealSize {
		return errMalformed
	}
	c.claimed, c.known, c.resumed = lane.Head{End: to}, to, to
	c.note(&Claim{head: c.claimed, seal: seal})
	return nil
}

// AdvanceLost appends up to so many events that f+1 copies say are lost. The verified running hash is then unknown, and zero.
func (l *Lane) AdvanceLost(events []Event, most int) []Event {
	from := l.verified.End
	var ends []uint64
	for _, c := range l.copies {
		if c.claimed.End <= from && from < c.lostTo {
			ends = append(ends, c.lostTo)
		}
	}
	if len(ends) < l.witnesses || most <= 0 {
		return events
	}
	count := min(quorum.Reached(l.witnesses, ends)-from, uint64(most))
	for _, c := range l.copies {
		var cost uint64 // of those that its broker sent before the vote
		for _, e := range c.entries[:min(uint64(len(c.entries)), count)] {
			cost += delivery.Cost(e.event)
		}
		c.forget(from+count, cost)
	}
	l.verified, l.anchored = lane.Head{End: from + count}, false
	return append(events, make([]Event, count)...)
}
