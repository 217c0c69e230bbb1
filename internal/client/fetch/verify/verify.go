// Package verify is the rule by which a consumer trusts an event: f+1 distinct brokers have
// signed heads that the same events lead to. One of those brokers is honest.
//
// An event counts as lost by the same rule: f+1 brokers say that the members have voted so.
//
// Nothing else makes an event trusted, and nothing here depends on time, credit or which brokers
// are asked. OpenParts checks signatures, Copy.Receive checks that events lead to a signed head,
// and Lane.Advance counts the copies that agree.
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
	// Disputed says that two copies disagree on events that were not yet verified.
	Disputed bool
}

// Advance appends the events that f+1 copies now agree on.
func (l *Lane) Advance(events []Event) ([]Event, Findings) {
	found := Findings{Liars: l.convict(nil, l.verified.End)}
	for _, c := range l.copies {
		if c.known < c.claimed.End && c.known >= l.verified.End {
			for _, other := range l.copies {
				found.Disputed = c.adopt(other) || found.Disputed
			}
		}
	}
	truth, disputed := l.agreed()
	if found.Disputed = found.Disputed || disputed; truth == nil {
		return events, found
	}
	found.Liars = append(found.Liars, l.convict(truth, truth.known)...)
	events = slices.Grow(events, len(truth.entries))
	for i := range truth.entries {
		events = append(events, truth.entries[i].Event)
		found.Cost += delivery.Cost(truth.entries[i].Event.Event)
	}
	head := lane.Head{End: truth.known, Chain: *truth.chainAt(truth.known)}
	for _, c := range l.copies {
		c.forget(head.End, found.Cost)
	}
	l.verified, l.anchored = head, true
	return events, found
}

// agreed returns the longest copy whose unverified events f+1 copies all have, or nil. Equal
// running hashes mean equal events, and a copy's events always lead to a head that its broker signed.
func (l *Lane) agreed() (truth *Copy, disputed bool) {
	for _, c := range l.copies {
		if c.known <= l.verified.End {
			continue
		}
		support := 0
		for _, other := range l.copies {
			switch {
			case other.known < c.known:
			case *other.chainAt(c.known) == *c.chainAt(c.known):
				support++
			default:
				disputed = true
			}
		}
		if support >= l.witnesses && (truth == nil || c.known > truth.known) {
			truth = c
		}
	}
	return truth, disputed
}
