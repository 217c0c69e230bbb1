package agree

import "github.com/tallyway/tallylog/internal/format/proof"

// Parent returns the block of this height on which the broker may WRITE one of the next, or nil.
//
// That is only in a height's first round, and once no other block of that term can be decided:
// the broker has locked this one, or has proposed it. So if the height decides another block,
// the next starts in a later term, and a WRITE that was cast ahead counts for nothing.
//
// A leader may be wrong in this, if it sent a draft and forgot it in a crash. Its WRITE may then be
// of an invalid block, but every quorum holds an honest follower too, which has judged that block.
func (c *Core) Parent() *Block {
	switch {
	case !c.Voting() || c.ahead != nil || c.term != c.base || c.term < c.least || c.sitsOut(Write, c.height+1):
		return nil
	case c.Stage().Locked:
		return c.lock.Block
	case c.leads() && c.proposal != nil:
		return c.proposal.Block
	}
	return nil
}

// MayProposeAhead reports whether this broker is the leader and is free to choose a block after Parent.
func (c *Core) MayProposeAhead() bool { return c.leads() && !c.Complained() && c.Parent() != nil }

// ProposeAhead offers a block that is valid after Parent, and names the next height and the
// current term. It does nothing unless MayProposeAhead.
func (c *Core) ProposeAhead(block *Block) {
	if c.MayProposeAhead() {
		c.writeAhead(&Message{Block: block})
	}
}

// StepAhead takes a proposal for the next height. The caller gives it to Step too, at that height.
func (c *Core) StepAhead(m *Message) {
	parent, block := c.Parent(), m.Block
	if parent == nil || block == nil || m.Vote == nil || m.Vote.Voter() != c.Leader() || m.Vote.Lacks != 0 || m.Vote.Claim != c.claimAhead(block) {
		return
	}
	if block.Height == c.height+1 && block.Term == c.term && c.cfg.ValidAfter(parent, block) {
		c.writeAhead(&Message{Block: block, LeaderSignature: m.Vote.Signed.Signature})
	}
}

func (c *Core) claimAhead(block *Block) Claim {
	next := c.instance
	if next.Parent != (proof.Hash{}) {
		next.Parent = c.Parent().Hash
	}
	return Claim{Instance: next, Kind: Write, Height: c.height + 1, Term: c.term, Block: block.Hash}
}

func (c *Core) writeAhead(record *Message) {
	record.Vote, record.Ahead = c.sign(c.claimAhead(record.Block), record.Block), true
	c.ahead = &round{proposal: record, cast: []*Message{c.sentPart(record)}}
	c.out.Records = append(c.out.Records, record)
	c.broadcast(c.sentPart(record))
}

// adoptAhead makes a WRITE that was cast ahead the first vote of its height, if its parent was decided.
func (c *Core) adoptAhead() {
	r := c.ahead
	if r == nil || r.proposal.Vote.Height > c.height {
		return
	}
	c.ahead = nil
	if v := r.proposal.Vote; v.Height == c.height && v.Term == c.base {
		c.proposal, c.cast = r.proposal, r.cast
	}
}
