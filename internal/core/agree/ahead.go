package agree

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/proof"
)

// MaxInFlight bounds the undecided heights at which a broker votes.
//
// Above the lowest, it votes only in first rounds, on a chain of blocks of one term. Each height with its parent is an
// instance of its own, and those votes are adopted if the parent is decided. See journal/decisions/heights-in-flight.md.
const MaxInFlight = 8

func (r *round) claim() Claim { return r.proposal.Vote.Claim }

// childOf returns the round in which the broker has written on an undecided block, or nil.
func (c *Core) childOf(parent *Block) *round {
	if i := slices.IndexFunc(c.ahead, func(r *round) bool { return r.claim().Parent == parent.Hash }); i >= 0 {
		return c.ahead[i]
	}
	return nil
}

// chain yields the rounds that the broker has written in, each on the last one's block, for as long as it may vote ahead.
func (c *Core) chain(yield func(*round) bool) {
	if c.instance.Parent == (proof.Hash{}) || c.term != c.base || c.term < c.least || len(c.cast) == 0 || c.cast[0].Vote.Kind != Write || !c.Voting() {
		return
	}
	for r := &c.round; r != nil && yield(r); {
		r = c.childOf(r.proposal.Block)
	}
}

// InFlight returns the undecided blocks after which the broker may WRITE one more, or nil.
func (c *Core) InFlight() (blocks []*Block) {
	for r := range c.chain {
		blocks = append(blocks, r.proposal.Block)
	}
	if len(blocks) >= MaxInFlight || c.sitsOut(Write, c.height+uint64(len(blocks))) {
		return nil
	}
	return blocks
}

// ProposeAhead offers a block that is valid after those in flight, and names the next height and the current term.
func (c *Core) ProposeAhead(block *Block) {
	if below := c.InFlight(); below != nil && c.leads() && !c.Complained() {
		c.voteAhead(c.claimAfter(below, block), &Message{Block: block})
	}
}

// StepAhead takes a proposal that follows the blocks in flight. The caller gives it to Step too, like any WRITE.
func (c *Core) StepAhead(m *Message) {
	below, v, block := c.InFlight(), m.Vote, m.Block
	if below == nil || block == nil || v == nil || v.Voter() != c.Leader() || v.Lacks != 0 || v.Claim != c.claimAfter(below, block) {
		return
	}
	if block.Height == v.Height && block.Term == c.term && c.cfg.ValidAfter(below, block) {
		c.voteAhead(v.Claim, &Message{Block: block, LeaderSignature: v.Signed.Signature})
	}
}

func (c *Core) claimAfter(below []*Block, block *Block) Claim {
	parent, next := below[len(below)-1], c.instance
	next.Parent = parent.Hash
	return Claim{Instance: next, Kind: Write, Height: parent.Height + 1, Term: c.term, Block: block.Hash}
}

func (c *Core) voteAhead(claim Claim, record *Message) {
	record.Vote, record.Ahead = c.sign(claim, record.Block), true
	c.out.Records = append(c.out.Records, record)
	c.broadcast(c.keepAhead(record))
}

// keepAhead puts a vote's record in its round, and returns the part that is sent.
func (c *Core) keepAhead(record *Message) *Message {
	i := slices.IndexFunc(c.ahead, func(r *round) bool {
		return r.claim().Instance == record.Vote.Instance && r.claim().Block == record.Vote.Block
	})
	if i < 0 {
		i, c.ahead = len(c.ahead), append(c.ahead, &round{writes: newTally(c.keys), proposal: record})
	}
	r, sent := c.ahead[i], c.sentPart(record)
	if r.cast = append(r.cast, sent); record.Vote.Kind == Accept {
		r.lock = record
	}
	return sent
}

// CountsAhead reports whether Step has a use for a WRITE before the core reaches its height.
func (c *Core) CountsAhead(claim Claim) bool { return c.unlocked(claim) >= 0 }

func (c *Core) unlocked(claim Claim) int {
	return slices.IndexFunc(c.ahead, func(r *round) bool { return r.lock == nil && r.claim() == claim })
}

func (c *Core) countAhead(m *Message) {
	if i := c.unlocked(m.Claim()); i >= 0 && m.Vote != nil && len(m.Vote.Signed.Signature) > 0 {
		c.count(c.ahead[i].writes, &Message{Vote: m.Vote})
		c.acceptAhead()
	}
}

// acceptAhead locks a block only on a locked parent. So a quorum's ACCEPTs still prove their block: enough
// honest brokers are locked on each undecided ancestor that no other can take its place.
func (c *Core) acceptAhead() {
	for r := range c.chain {
		if r.lock != nil {
			continue
		} else if r == &c.round {
			return
		}
		written := r.writes.certify(c.cfg.Cluster().Quorum())
		if written == nil {
			return
		}
		claim := written.Claim
		claim.Kind = Accept
		c.voteAhead(claim, &Message{Block: r.proposal.Block, Certificate: written})
	}
}

// adoptAhead makes the votes that were cast on the decided parent the first of their height, and drops the others there.
func (c *Core) adoptAhead() {
	c.ahead = slices.DeleteFunc(c.ahead, func(r *round) bool {
		if c.isOfFirstRound(r.claim()) {
			c.round = *r
		}
		return r.claim().Height <= c.height
	})
}

// isOfFirstRound goes by the term alone before the fifth rules. The last release wrote one height ahead, on a block that only a later term could replace.
func (c *Core) isOfFirstRound(claim Claim) bool {
	return claim.Instance == c.instance && claim.Height == c.height && claim.Term == c.base
}

// Locks returns the block that the core is locked on at this height, and those that it has locked on top of that, each with its WRITEs.
func (c *Core) Locks() (locks []*Message) {
	for r := &c.round; r != nil && r.lock != nil; r = c.childOf(r.lock.Block) {
		locks = append(locks, &Message{Block: r.lock.Block, Certificate: r.lock.Certificate})
	}
	return locks
}
