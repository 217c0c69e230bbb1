package feed

import (
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// signedEnds stands in for the block's root for workers of several topics, whose every head is paired with its lane's ends.
type signedEnds struct {
	root   *wire.Signed // nil until the latest block's first such delivery
	tree   proof.Tree
	leaves []proof.Hash
	paired []pairedHead // of each leaf
}

type pairedHead struct {
	subscription *subscription
	ends         proof.Hash
}

func (e *signedEnds) has(s *subscription) bool {
	return s.leaf < len(e.paired) && e.paired[s.leaf].subscription == s
}

func (e *signedEnds) add(s *subscription, head lane.Head) {
	if !e.has(s) {
		var scratch [8 * (1 + lane.MaxGroupTopics)]byte
		ends := delivery.EndsLeaf(s.consumer.topics, s.lane.Number, s.appendEnds(scratch[:0]))
		s.leaf, e.paired, e.leaves = len(e.paired), append(e.paired, pairedHead{s, ends}), append(e.leaves, proof.Pair(head.Leaf(s.lane), ends))
	}
}

// appendEnds states where the strands of the subscription's lane end, as of the latest block.
func (s *subscription) appendEnds(b []byte) []byte {
	block, topics := &s.consumer.feed.block, s.consumer.topics
	ends := delivery.Ends{Height: block.Height}
	for place, topic := range topics {
		ends.Offsets[place] = block.Lanes.End(lane.ID{Topic: topic, Number: s.lane.Number})
	}
	return ends.Append(b, len(topics))
}

// prove is for a frame whose heads are all the latest. It reports whether the block's shared signature covers them.
func (e *signedEnds) prove(c *consumer, down *wire.FeedDown) bool {
	if e.root == nil {
		e.sign(c, down.Parts)
	}
	down.Root, down.OnDemand = e.root, true
	for _, p := range down.Parts {
		s := c.subscriptions[p.Strand()]
		if !e.has(s) {
			return false
		}
		p.Path.Siblings = append(p.Path.Siblings, e.paired[s.leaf].ends[:]...)
		e.tree.Extend(p.Path, s.leaf)
	}
	return true
}

// sign covers one consumer's parts, and what the others that have their turn at this block are due.
func (e *signedEnds) sign(first *consumer, parts []*wire.FeedPart) {
	f := first.feed
	clear(e.paired)
	e.leaves, e.paired = e.leaves[:0], e.paired[:0]
	for _, p := range parts {
		e.add(first.subscriptions[p.Strand()], lane.Head{End: p.End, Chain: proof.Hash(p.Chain)})
	}
	for _, c := range f.consumers {
		if !c.topics.Several() || !c.hasTurn() {
			continue
		}
		for _, s := range c.due {
			if head, known := s.watchers.head(f.block.Lanes.End(s.lane)); known {
				e.add(s, head)
			}
		}
	}
	e.tree = proof.NewTree(e.leaves)
	e.root = delivery.SignTree(f.notary, f.history(), e.tree)
}

// hasTurn reports whether the consumer is about to be sent the latest block. One that never reads would otherwise cost leaves at every block.
func (c *consumer) hasTurn() bool {
	return len(c.due) > 0 && !c.congested() && (c.turnCame || c.owedTurn || c.turns().falls(c.number, c.feed.block.Height))
}
