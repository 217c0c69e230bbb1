package feed

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A member's consumers have three things in common: their line at the disks, their room for reads, and their share of paid
// traffic. A wait for any of those is the source's fault only while most of it goes to events that voted groups need.
// So whatever else a member asks for, it can slow its owners only by a small factor before they are owed nothing.

// usage is how much of one of those went to needed events, and how much to anything else.
type usage struct{ needed, needless int }

func (u *usage) add(bytes int, needed bool) {
	if needed {
		u.needed += bytes
	} else {
		u.needless += bytes
	}
}

func (u usage) diverted() bool { return u.needless > 0 && u.needless >= u.needed }

// diversion is what one member has asked of the source.
type diversion struct {
	reading usage // the reads that are under way
	read    usage // all that have been since the last survey
	paid    usage // lately
	clogged int   // the room that congested consumers hold
	crowded bool  // since the last survey, others have lacked room while that was half of it
	found   bool  // by the last survey
}

// surveyDiversion finds whether the member itself has kept its owners waiting.
func (a *account) surveyDiversion() {
	d := &a.diversion
	a.noteCrowding()
	d.found = d.read.diverted() || d.crowded || a.throttled && d.paid.diverted()
	d.read, d.crowded = d.reading, false
	if a.spent > 0 { // nothing is spent in debt, so what caused one counts until it is paid
		d.paid = usage{d.paid.needed / 2, d.paid.needless / 2}
	}
}

func (a *account) noteCrowding() {
	d := &a.diversion
	d.crowded = d.crowded || len(a.cramped) > 0 && 2*d.clogged >= memberRoom
}

// needed reports whether a voted group awaits the next event, as far as a feed can tell.
func (s *subscription) needed() bool {
	c, g := s.consumer, s.grantOfNext()
	if g == nil || !s.earns() || c.hasOwnGroup() {
		return false
	}
	// A source that the commits have overtaken since it was asked is only slow.
	committed := min(s.committedAtOpen, c.feed.spool.Committed(s.lane))
	return s.next >= max(committed, c.feed.tenures[wire.WorkerID(c.hello.Worker)][tenureID{s.strand, g.Epoch}].reaches[0])
}

func (c *consumer) hasOwnGroup() bool { return identity.OwnerOf(c.hello.Group) != "" }

// grantOfNext returns nil unless the consumer is to handle the next event.
func (s *subscription) grantOfNext() *wire.Grant {
	if g := grantOf(s.consumer.owned, s.strand); g != nil && s.next >= g.From && (g.Until == nil || s.next < *g.Until) {
		return g
	}
	return nil
}
