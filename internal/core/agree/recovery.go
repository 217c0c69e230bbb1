package agree

import "time"

// Releases before eras recovered within the first era, by a jump in terms. So that era may hold several
// histories, and a broker that missed such a recovery must not be led into the one that it gave up.

// RecoveryGap is how far such a recovery skipped ahead.
const RecoveryGap = 1 << 20

// lastDatedTerm is above what TermAt gives for two centuries.
const lastDatedTerm = 1 << 53

// TermAt returns the least term, or serial, of a recovery that is planned at a time. It rises by a gap each second.
func TermAt(planned time.Time) uint64 { return uint64(max(planned.Unix(), 0)) * RecoveryGap }

// Supersedes reports whether such a recovery lies between two terms.
func Supersedes(later, earlier uint64) bool { return later > earlier && later-earlier > RecoveryGap/2 }

// IgnoreBefore makes the votes and decisions of earlier terms count no longer at this height.
func (c *Core) IgnoreBefore(term uint64) {
	c.least = max(c.least, term)
	for voter, m := range c.accepts {
		if m != nil && m.Vote.Term < term {
			c.accepts[voter] = nil
		}
	}
}

// overruled reports whether the core has locked another block than a decision's, a recovery later.
func (c *Core) overruled(decision *Message) bool {
	return c.lockedPast(decision.Certificate.Term) && c.lock.Block.Hash != decision.Block.Hash
}

func (c *Core) lockedPast(term uint64) bool {
	return c.lock != nil && Supersedes(c.lock.Certificate.Term, term)
}

// BoundPast reports whether this height may have been decided a recovery later than a term,
// so that the core must not jump to a block of that term.
func (c *Core) BoundPast(term uint64) bool { return term < c.least || c.lockedPast(term) }
