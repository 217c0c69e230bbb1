package agree

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxLead is more terms than an honest broker is ever ahead by, but for an earlier release's recovery. Later complaints are
// ignored, so that stolen keys can skip terms but cannot use them all up.
const maxLead = 1 << 32

// Complain asks for the end of the current term. The broker goes on voting in it.
// A leader's own complaint is its resignation, and all others join it at once.
func (c *Core) Complain() { c.ComplainUpTo(c.term) }

// ComplainUpTo asks for the end of a later term too, and of all between.
func (c *Core) ComplainUpTo(term uint64) {
	c.complain(term)
	c.advance()
}

// Complained reports whether this broker has complained of the current term.
func (c *Core) Complained() bool { return c.complaints.reaches(c.cfg.Notary.Broker, c.term) }

func (c *Core) complain(term uint64) {
	self := c.cfg.Notary.Broker
	if !c.complaints.reaches(self, term) && c.keys.MemberAt(self) == c.cfg.Notary.Member {
		c.complaints[self] = &Message{Vote: Sign(c.cfg.Notary, c.instance.Complaint(term))}
		c.broadcast(c.complaints[self])
	}
}

func (c *Core) takeComplaint(v *Vote) {
	if reached := max(c.term, lastDatedTerm); v.Term <= reached || v.Term-reached <= maxLead {
		c.count(c.complaints, &Message{Vote: v})
	}
}

// followKeys forgets the complaints under keys, rules or a roster that the last block replaced. They name no
// height, so they would otherwise count for ever. It runs before any vote at a new height, so it also adopts those cast ahead.
func (c *Core) followKeys() {
	before, now := c.keys, c.cfg.Cluster()
	moved := c.instance.of(Complaint) != c.cfg.Instance().of(Complaint)
	c.keys, c.instance = now, c.cfg.Instance()
	if c.adoptAhead(); before == now {
		return
	}
	if moved {
		c.complaints, c.shown = newTally(now), newTally(now)
	}
	replaced := func(broker wire.Seat) bool {
		old, _ := before.BrokerKey(broker)
		key, _ := now.BrokerKey(broker)
		return moved || old != key
	}
	for id := range wire.Seat(len(c.complaints)) {
		if replaced(id) {
			c.complaints[id] = nil
		}
	}
	if c.skip != nil && slices.ContainsFunc(c.skip.Votes, func(v *Vote) bool { return replaced(v.Voter()) }) {
		c.skip, c.term = nil, c.base
	}
}

// weighComplaints joins those that an honest broker must be among, and acts on a quorum.
func (c *Core) weighComplaints() {
	cluster := c.cfg.Cluster()
	if some := c.complaints.certify(cluster.Witnesses()); some != nil && some.Term >= c.term {
		c.complain(some.Term)
	}
	for {
		if c.complaints.reaches(c.Leader(), c.term) {
			c.complain(c.term)
		}
		enough := c.complaints.certify(cluster.Quorum())
		if enough == nil || !c.skipTerms(enough) {
			return
		}
	}
}

// skipTerms leaves every term up to that of a quorum of complaints, at this height
// and later ones. It reports whether they were news.
func (c *Core) skipTerms(complaints *Certificate) bool {
	if complaints.Term < c.base || c.skip != nil && complaints.Term <= c.skip.Term {
		return false
	}
	c.skip, c.term = complaints, max(c.term, complaints.Term+1)
	c.broadcast(&Message{Certificate: complaints})
	c.complain(complaints.Term) // which still counts if a change of keys spoils the certificate
	return true
}

// change tells the leader of a later round what this broker is locked on.
func (c *Core) change() {
	if !c.mayCast(Change) {
		return
	}
	if c.skip != nil {
		c.out.Records = append(c.out.Records, &Message{Certificate: c.skip})
	}
	if c.lock == nil {
		c.vote(Claim{Kind: Change}, Message{})
		return
	}
	written := c.lock.Certificate
	c.vote(Claim{Kind: Change, Block: written.Block, LockTerm: written.Term}, Message{Block: c.lock.Block, Certificate: written})
}

// takeChange counts a CHANGE only with proof of the lock that it names, or a liar
// could name one that no leader can honour.
func (c *Core) takeChange(m *Message) {
	v := m.Vote
	switch {
	case !v.NamesBlock():
		c.count(c.changes, &Message{Vote: v})
	case c.locks(m) && m.Certificate.Block == v.Block && m.Certificate.Term == v.LockTerm:
		c.count(c.changes, m)
	}
}

// justification returns a quorum of the current round's CHANGEs, or nil, and the
// one among them with the latest lock, if any has one.
func (c *Core) justification() (changes []*Vote, lock *Message) {
	for _, m := range c.changes {
		if m == nil || m.Vote.Term != c.term {
			continue
		}
		changes = append(changes, m.Vote)
		if m.Vote.NamesBlock() && (lock == nil || m.Vote.LockTerm > lock.Vote.LockTerm) {
			lock = m
		}
	}
	if len(changes) < c.cfg.Cluster().Quorum() {
		return nil, nil
	}
	return changes, lock
}

// proposeAgain offers, unchanged, the block that an earlier round may have decided.
func (c *Core) proposeAgain() {
	if !c.leads() || !c.mayCast(Write) {
		return
	}
	if changes, lock := c.justification(); lock != nil {
		c.propose(Message{Block: lock.Block, Certificate: lock.Certificate, Changes: changes})
	}
}

// justified reports whether a proposal cannot overturn a decision of an earlier round.
func (c *Core) justified(p *Message) bool {
	term := p.Vote.Term
	if term == c.base {
		return p.Block.fits(term)
	}
	again := c.locks(p) && p.Certificate.Term < term
	if !again && !p.Block.fits(term) {
		return false
	}
	honoured := 0
	for _, v := range p.Changes {
		inRound := v.Kind == Change && v.Instance == c.instance && v.Height == c.height && v.Term == term
		if inRound && (!v.NamesBlock() || again && v.LockTerm <= p.Certificate.Term) {
			honoured++
		}
	}
	return honoured >= c.cfg.Cluster().Quorum()
}

// locks reports whether a message proves a lock that counts at this height.
func (c *Core) locks(m *Message) bool {
	return m.certifies(Write, c.height) && m.Certificate.Instance == c.instance && m.Certificate.Term >= c.base
}
