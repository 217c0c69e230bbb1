// Package verify is the rule by which a consumer trusts an event: f+1 distinct brokers have
// signed heads that the same events lead to. One of those brokers is honest.
//
// An event counts as lost by the same rule: f+1 brokers say that the members have voted so. And so does a strand as quiet: see Horizon.
//
// Nothing else makes an event trusted, and nothing here depends on time, credit or which brokers
// are asked. OpenParts checks that heads lie under a root, Copy.Receive checks that events lead to a head,
// and Lane.Advance counts the copies that agree, and checks the signatures on their roots.
package verify

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// Event is an event with its origin.
type Event struct {
	Event  lane.Event
	Origin lane.Origin
	// Arrived and Era are set once the event is verified.
	Arrived private.Arrival
	Era     *identity.Era
}

// Lost reports whether the members have voted the event lost. It then has nothing but its offset.
func (e *Event) Lost() bool { return e.Event == nil }

// Lane compares brokers' copies of one lane.
type Lane struct {
	id        lane.ID
	witnesses int
	copies    []*Copy   // at most one for each broker
	verified  lane.Head // f+1 brokers agree up to here
	anchored  bool      // verified.Chain is known, which takes one verified event
	passed    passed
}

// NewLane starts at an offset. witnesses must be f+1.
func NewLane(id lane.ID, from uint64, witnesses int) *Lane {
	return &Lane{id: id, witnesses: witnesses, verified: lane.Head{End: from}}
}

// Require follows a change of f.
func (l *Lane) Require(witnesses int) { l.witnesses = witnesses }

// Verified is the head of the events that Advance has returned.
func (l *Lane) Verified() lane.Head { return l.verified }

// Add starts a broker's copy, in place of any earlier one, at or before the verified end.
// The receipt, if there is one, is given each of the copy's events.
func (l *Lane) Add(broker wire.Seat, from uint64, receipt *delivery.Receipt) *Copy {
	l.Remove(broker)
	from = min(from, l.verified.End)
	c := &Copy{lane: l, broker: broker, from: from, resumed: from, claimed: lane.Head{End: from}, known: from, receipt: receipt}
	l.copies = append(l.copies, c)
	return c
}

// Remove stops counting a broker's copy.
func (l *Lane) Remove(broker wire.Seat) {
	l.copies = slices.DeleteFunc(l.copies, func(c *Copy) bool { return c.broker == broker })
}

// Findings is what Advance found.
type Findings struct {
	// Cost is that of the newly verified events.
	Cost uint64
	// Liars signed heads that contradict verified events.
	Liars []Conviction
	// Unsigned brokers sent a root with a bad signature.
	Unsigned []wire.Seat
	// Disputed says that two copies disagree on events that were not yet verified.
	Disputed bool
}

// Advance appends the events that f+1 copies now agree on.
func (l *Lane) Advance(events []Event) ([]Event, Findings) {
	var found Findings
	l.convict(nil, l.verified.End, &found)
	for _, c := range l.copies {
		if c.known < c.claimed.End && c.known >= l.verified.End {
			for _, other := range l.copies {
				found.Disputed = c.adopt(other) || found.Disputed
			}
		}
	}
	truth, disputed := l.agreed()
	for ; truth != nil; truth, disputed = l.agreed() {
		c := l.unsigned(truth)
		if c == nil {
			break
		}
		l.Remove(c.broker)
		found.Unsigned = append(found.Unsigned, c.broker)
	}
	if found.Disputed = found.Disputed || disputed; truth == nil {
		return events, found
	}
	l.convict(truth, truth.known, &found)
	events = slices.Grow(events, len(truth.entries))
	for i := range truth.entries {
		e := &truth.entries[i]
		events = append(events, Event{Event: e.event, Origin: e.origin})
		found.Cost += delivery.Cost(e.event)
	}
	head := lane.Head{End: truth.known, Chain: *truth.chainAt(truth.known)}
	l.notePassed(truth)
	for _, c := range l.copies {
		c.forget(head.End, found.Cost)
	}
	l.verified, l.anchored = head, true
	return events, found
}

// agreed returns the longest copy whose unverified events f+1 copies all have, or nil. Equal
// running hashes mean equal events, and a copy's events always lead to a head under its backing root.
func (l *Lane) agreed() (truth *Copy, disputed bool) {
	for _, c := range l.copies {
		if c.known <= l.verified.End {
			continue
		}
		support := 0
		for _, other := range l.copies {
			switch {
			case other.supports(c):
				support++
			case other.known >= c.known:
				disputed = true
			}
		}
		if support >= l.witnesses && (truth == nil || c.known > truth.known) {
			truth = c
		}
	}
	return truth, disputed
}

// supports reports whether c has all the unverified events of a copy that has some.
func (c *Copy) supports(other *Copy) bool {
	return c.known >= other.known && *c.chainAt(other.known) == *other.chainAt(other.known)
}

// These show how far a copy has come, for choosing sources. They change nothing.

// From is the offset at which the copy began.
func (c *Copy) From() uint64 { return c.from }

// Known is how far the broker's signed heads are backed by events.
func (c *Copy) Known() uint64 { return c.known }

// Ahead is the cost of what the broker has sent or claimed past the verified end.
func (c *Copy) Ahead() uint64 { return c.ahead }

// Shown is zero for a copy that has no receipt.
func (c *Copy) Shown() Shown { return c.shown }

// Receipt is for the events from From up to Known. So is Shown, once there are any.
func (c *Copy) Receipt() proof.Hash { return c.receipt.Sum() }

// Pending returns the first head that is not yet verified, or nil.
func (c *Copy) Pending() *Claim {
	if c.claimed.End <= c.lane.verified.End {
		return nil
	}
	for i := range c.claims {
		if c.claims[i].head.End > c.lane.verified.End {
			return &c.claims[i]
		}
	}
	return nil
}

// Height is that of the block which, by the copy, has the first unverified event. It is 0 if the copy does not say.
func (c *Copy) Height() uint64 {
	if len(c.entries) == 0 {
		return 0
	}
	return c.entries[0].origin.Height
}

// LastAtBlock reports whether the broker's last head is that of a block, and not below the verified end.
func (c *Copy) LastAtBlock() bool { return len(c.claims) > 0 && c.claims[len(c.claims)-1].Latest }

// Agrees reports whether the copy has reached the verified end, by the verified events.
func (c *Copy) Agrees() bool {
	return c.known >= c.lane.verified.End && c.base == c.lane.verified.Chain
}

// EndsAtBlock reports whether the broker's last head is the verified one, and is that of a block.
func (c *Copy) EndsAtBlock() bool {
	return c.claimed.End == c.lane.verified.End && c.LastAtBlock()
}

// Span is the block time that the copy's unverified events cover.
func (c *Copy) Span() time.Duration {
	if len(c.entries) == 0 {
		return 0
	}
	return time.Duration(c.entries[len(c.entries)-1].origin.Time - c.entries[0].origin.Time)
}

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
	l.verified, l.anchored, l.passed = lane.Head{End: from + count}, false, passed{}
	return append(events, make([]Event, count)...)
}
