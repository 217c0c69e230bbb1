// Package verify is the rule by which a consumer trusts an event: f+1 distinct brokers have
// signed heads that the same events lead to. One of those brokers is honest.
//
// An event counts as lost by the same rule: f+1 brokers say that the members have voted so.
//
// Nothing else makes an event trusted, and nothing here depends on time, credit or which brokers
// are asked. OpenParts checks that heads lie under a root, Copy.Receive checks that events lead to a head,
// and Lane.Advance counts the copies that agree, and checks the signatures on their roots.
package verify

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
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
