package agree

import "github.com/tallyway/tallylog/internal/format/wire"

// MayPropose reports whether this broker is the leader and is free to choose a block.
func (c *Core) MayPropose() bool {
	if !c.leads() || !c.mayCast(Write) || c.Complained() {
		return false
	}
	changes, lock := c.justification()
	return c.term == c.base || changes != nil && lock == nil
}

// HasProposal reports whether this height has had a good proposal, so that votes are under way.
func (c *Core) HasProposal() bool { return c.proposal != nil }

// Propose offers a valid block that names the current height and term. It does
// nothing unless MayPropose.
func (c *Core) Propose(block *Block) {
	if c.MayPropose() {
		changes, _ := c.justification()
		c.propose(Message{Block: block, Changes: changes})
	}
}

// propose makes the proposal and the leader's WRITE one record, and so one sync.
func (c *Core) propose(m Message) {
	c.proposal = c.vote(Claim{Kind: Write, Block: m.Block.Hash}, m)
}

func (c *Core) takeWrite(m *Message) {
	v := m.Vote
	if len(v.Signed.Signature) > 0 { // else it is a draft
		c.count(c.writes, &Message{Vote: v, LeaderSignature: m.LeaderSignature})
	}
	if m.Block == nil || v.Voter() != c.leaderOf(v.Term) || v.Term < c.term {
		return
	}
	if c.proposal != nil && c.proposal.Vote.Term == v.Term {
		return
	}
	if v.Lacks == 0 && m.Block.Hash == v.Block && m.Block.Height == c.height && c.justified(m) && c.valid(m) {
		c.proposal, c.term = m, v.Term
	}
}

// valid does not judge a locked block again. Honest brokers have passed it, perhaps on an earlier
// build, and every later leader is bound to it.
func (c *Core) valid(proposal *Message) bool {
	return c.locks(proposal) || c.cfg.Valid(proposal.Block)
}

func (c *Core) write() {
	if c.mayCast(Write) {
		p := c.proposal
		c.vote(Claim{Kind: Write, Block: p.Block.Hash}, Message{Block: p.Block, LeaderSignature: p.Vote.Signed.Signature})
	}
}

func (c *Core) accept() {
	if !c.mayCast(Accept) {
		return
	}
	block := c.proposal.Block
	written := c.writes.certify(c.cfg.Cluster().Quorum())
	if written != nil && written.Term == c.term && written.Block == block.Hash {
		c.lock = c.vote(Claim{Kind: Accept, Block: block.Hash}, Message{Block: block, Certificate: written})
	}
}

// blockOf returns the block that a certificate is for, if it is at hand.
func (c *Core) blockOf(certificate *Certificate) *Block {
	for _, m := range []*Message{c.proposal, c.lock} {
		if m != nil && m.Block.Hash == certificate.Block {
			return m.Block
		}
	}
	return nil
}

// exposeLeader looks among the WRITEs for the leader's signature on a second block.
// A WRITE of a draft cites none, so the broker shows its own to those that may hold the other.
func (c *Core) exposeLeader() {
	leader := c.writes[c.Leader()]
	if leader == nil || leader.Vote.Term != c.term {
		return
	}
	for _, m := range c.writes {
		if m == nil || !m.Vote.contradicts(leader.Vote.Claim) {
			continue
		}
		if m.LeaderSignature == nil {
			c.show(leader, m.Vote.Voter())
			continue
		}
		cited := &wire.Signed{Broker: uint32(c.Leader()), Body: wire.Encode(m.Vote.wire(0)), Signature: m.LeaderSignature}
		c.writes[m.Vote.Voter()] = &Message{Vote: m.Vote} // check it only once
		if second, err := OpenVote(c.cfg.Cluster(), cited); err == nil {
			c.caught(leader.Vote, second)
		}
	}
}

// show passes the leader's WRITE on to a broker, once.
func (c *Core) show(write *Message, to wire.Seat) {
	if c.shown[to] != write && !c.leads() {
		c.shown[to] = write
		c.out.Sends = append(c.out.Sends, Send{To: to, Message: &Message{Vote: write.Vote}})
	}
}

// caught reports a lie. A leader that lies in its own term gets a complaint at once.
func (c *Core) caught(first, second *Vote) {
	c.out.Lies = append(c.out.Lies, Lie{First: first, Second: second})
	if first.Voter() == c.Leader() && first.Term == c.term {
		c.complain(c.term)
	}
}
