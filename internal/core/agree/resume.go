package agree

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Resume lets the core go on at this height although more than f brokers may have forgotten
// votes. It leaves every term before floor, which must be past any in which they could have
// voted, and from now on ignores those terms' votes and decisions.
//
// A broker that forgot its lock would help to overturn a decision, so the core takes lock
// for its own, unless it has a later one. That is a certificate of WRITEs with its block, or nil.
//
// The brokers that have forgotten nothing may lock another block until they leave the old terms.
// So a core that has forgotten is given them as whole, and votes only once each has sent a CHANGE.
func (c *Core) Resume(floor uint64, lock *Message, whole []wire.Seat) {
	if floor > c.floor || floor == c.floor && (len(c.awaited) > 0 || c.height != c.resumed) { // a replayed plan must not stop it again
		c.whole, c.awaited = whole, whole
	}
	c.floor, c.resumed = max(c.floor, floor), c.height
	c.forgetAccepts(floor)
	if lock != nil {
		c.inherit(lock)
	}
	c.complain(c.floor - 1)
	c.advance()
}

func (c *Core) inherit(lock *Message) {
	if c.locks(lock) && (c.lock == nil || c.lock.Certificate.Term < lock.Certificate.Term) {
		c.lock = lock
	}
}

// Awaited lists the whole brokers that have not shown, at this height, that they have left the old terms.
// A CHANGE of a term that the core has yet to enter may hold a lock that its own could not name.
func (c *Core) Awaited() []wire.Seat {
	return slices.DeleteFunc(slices.Clone(c.awaited), func(id wire.Seat) bool {
		return c.changes.reaches(id, c.floor) && c.changes[id].Vote.Term <= c.term
	})
}

// inheritLocks ends the wait for the whole brokers, with the latest of their locks.
func (c *Core) inheritLocks() {
	if len(c.awaited) == 0 || len(c.Awaited()) > 0 {
		return
	}
	for _, id := range c.awaited {
		c.inherit(c.changes[id])
	}
	c.awaited = nil
}

// awaitAgain repeats the wait above a block of the old terms, since WRITEs that were
// cast ahead may have let this broker accept the next one too.
func (c *Core) awaitAgain() {
	if c.height == c.resumed+1 && c.base < c.floor && c.cfg.Cluster().Rules() >= identity.ThirdRules {
		c.awaited = c.whole
	}
}

// Rejoined ends that wait for a broker that can have forgotten no vote at this height or above.
func (c *Core) Rejoined() {
	if c.whole = nil; len(c.awaited) > 0 {
		c.awaited = nil
		c.advance()
	}
}

// IgnoreBefore makes the votes and decisions of earlier terms count no longer at this height.
func (c *Core) IgnoreBefore(term uint64) {
	c.least = max(c.least, term)
	c.forgetAccepts(term)
}

func (c *Core) forgetAccepts(before uint64) {
	for voter, m := range c.accepts {
		if m != nil && m.Vote.Term < before {
			c.accepts[voter] = nil
		}
	}
}

// Floor returns the first term that counts since a Resume, or 0.
func (c *Core) Floor() uint64 { return c.floor }

// Concede takes a decision of a term before the floor, and reports whether it did. The caller must
// know that the cluster stands by it. A core that may have helped to decide another block since refuses.
func (c *Core) Concede(m *Message) bool {
	if m.Vote != nil || !m.certifies(Accept, c.height) || m.Certificate.Term < c.least || m.Certificate.Term >= c.floor {
		return false
	}
	if c.overruled(m) || c.bypassed(m.Certificate.Term) {
		return false
	}
	c.decide(m.Certificate, m.Block)
	return true
}

// overruled reports whether the core has locked another block than a decision's, a recovery later.
// That needs no floor, which a restart forgets and a broker that missed the plan never had.
func (c *Core) overruled(decision *Message) bool {
	return c.lockedPast(decision.Certificate.Term) && c.lock.Block.Hash != decision.Block.Hash
}

func (c *Core) lockedPast(term uint64) bool {
	return c.lock != nil && Supersedes(c.lock.Certificate.Term, term)
}

// BoundPast reports whether this height may have been decided a recovery later than a term,
// so that the core must not jump to a block of that term.
func (c *Core) BoundPast(term uint64) bool { return term < c.least || c.lockedPast(term) }

// AwaitJump keeps the core from being bound past a block's term while a Jump to that block is prepared.
func (c *Core) AwaitJump(decided, term uint64) { c.landing = Stage{Height: decided, Term: term} }

func (c *Core) bypassed(term uint64) bool {
	return c.height <= c.landing.Height && Supersedes(term, c.landing.Term)
}

// DropFloor undoes a Resume that the others did not join. The broker must have forgotten no vote at this height or above.
func (c *Core) DropFloor() { c.floor = 0 }

// Proofs returns the core's lock and its latest quorum of complaints. Either may be nil.
func (c *Core) Proofs() (lock, skip *Message) {
	if c.lock != nil {
		lock = &Message{Block: c.lock.Block, Certificate: c.lock.Certificate}
	}
	if c.skip != nil {
		skip = &Message{Certificate: c.skip}
	}
	return lock, skip
}

// locks reports whether a message proves a lock that counts at this height. Above the
// height of a Resume, one of the terms that it left belongs to a history that was given up.
func (c *Core) locks(m *Message) bool {
	return m.certifies(Write, c.height) && m.Certificate.Instance == c.instance && m.Certificate.Term >= c.base && (m.Certificate.Term >= c.floor || c.height == c.resumed)
}

// StopVoting undoes StartVoting, for a broker that has learnt of a vote which it has forgotten.
func (c *Core) StopVoting() { c.voting = false }
