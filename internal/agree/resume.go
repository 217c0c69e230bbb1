package agree

// Resume lets the core go on at this height although more than f brokers may have forgotten
// votes. It leaves every term before floor, which must be past any in which they could have
// voted, and from now on ignores those terms' votes and decisions.
//
// A broker that forgot its lock would help to overturn a decision, so the core takes lock
// for its own, unless it has a later one. That is a certificate of WRITEs with its block, or nil.
func (c *Core) Resume(floor uint64, lock *Message) {
	c.floor, c.resumed = max(c.floor, floor), c.height
	c.IgnoreBefore(floor)
	if lock != nil && lock.certifies(Write, c.height) && (c.lock == nil || c.lock.Certificate.Term < lock.Certificate.Term) {
		c.lock = lock
	}
	c.complain(c.floor - 1)
	c.advance()
}

// IgnoreBefore makes the votes and decisions of earlier terms count no longer at this height.
func (c *Core) IgnoreBefore(term uint64) {
	c.least = max(c.least, term)
	for voter, m := range c.accepts {
		if m != nil && m.Vote.Term < c.least {
			c.accepts[voter] = nil
		}
	}
}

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
	return m.certifies(Write, c.height) && m.Certificate.Term >= c.base && (m.Certificate.Term >= c.floor || c.height == c.resumed)
}
