package order

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/voter/order/pace"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/proof"
)

const (
	// ringHeights is more than the heights that are in flight or were just decided.
	ringHeights = 2 * agree.MaxInFlight
	// A height takes under two round trips. Past queuedAfter, more blocks would only lengthen a queue, which followers hold against the leader.
	queuedAfter = 4
)

// tip is a second control state, which follows the blocks in flight. A broker has one only in a term whose leader overlaps heights.
type tip struct {
	state     *control.State
	undecided []proof.Hash // that it has applied
	barred    bool         // the last of those changes the configuration
	misled    bool         // in this term. Else a leader that sends two chains could have the state copied for each block
	tried     uint64       // the last height whose proposal was taken ahead
}

// follow keeps up with a decided block, which comes after one of that term.
func (t *tip) follow(block *control.Block, term uint64) {
	switch {
	case block.Term != term || block.Opens():
		*t = tip{}
	case t.state == nil:
	case len(t.undecided) == 0:
		t.state.Apply(block)
	case t.undecided[0] != block.Hash:
		*t = tip{misled: true}
	default:
		t.undecided, t.barred = t.undecided[1:], t.barred && len(t.undecided) > 1
	}
}

// after returns the control state that the blocks in flight would leave, or nil if the next must wait for their decision.
// That is so after a change of the configuration, and for a block whose ACCEPTs would let old keys be retired.
func (o *Order) after(blocks []*agree.Block) *control.State {
	t := &o.tip
	if t.misled {
		return nil
	} else if t.state == nil {
		t.state = o.state.Clone()
	}
	for _, b := range blocks[min(len(t.undecided), len(blocks)):] {
		if before := t.state.Cluster(); !t.barred {
			t.undecided, t.barred = append(t.undecided, b.Hash), t.state.Apply(controlBlock(b)).Cluster != before
		}
	}
	if t.barred || t.state.Last() != blocks[len(blocks)-1].Hash || t.state.AtBoundary() {
		return nil
	}
	return t.state
}

func (o *Order) validAfter(below []*agree.Block, b *agree.Block) bool {
	if !controlBlock(b).Ahead {
		return false
	}
	state := o.after(below)
	return state != nil && o.validIn(state, b)
}

// overlap proposes or takes a block while those below it are undecided, and reports whether it did.
func (o *Order) overlap() bool {
	if o.core.Leader() != o.self {
		return o.followAhead()
	}
	if o.pace.Ahead == 0 || o.core.Complained() {
		return false
	}
	below := o.core.InFlight()
	if below == nil || below[0].AnyTerm || !o.cued(func() bool { return o.reached(o.pace.Ahead) }) || len(below) > 1 && o.areQueued(below) {
		return false
	}
	state := o.after(below)
	return state != nil && o.propose(state, func(b *control.Block) { o.core.ProposeAhead(agreeBlock(b)) })
}

// areQueued reports whether the blocks in flight are taking much longer than distance explains, or will for their size or the followers' brakes.
func (o *Order) areQueued(blocks []*agree.Block) bool {
	bytes := 0
	for _, b := range blocks {
		bytes += len(b.Bytes)
	}
	d, age := o.delays(), o.cfg.Loop.Now().Sub(o.proposalAt(o.height()).at)
	return age > queuedAfter*d.Distance()-d.Carrying(bytes) || !o.reached(d.Typical()/4/pace.BlocksPerTrip)
}

// followAhead judges at most one proposal a height, which stays among the early messages.
func (o *Order) followAhead() bool {
	early := o.peers[o.core.Leader()].early
	if len(early) == 0 {
		return false
	}
	below := o.core.InFlight()
	next := o.height() + uint64(len(below))
	i := slices.IndexFunc(early, func(m opened) bool { return m.message.Block != nil && m.message.Claim().Height == next })
	if below == nil || below[0].AnyTerm || i < 0 || o.tip.tried == next || early[i].cluster != o.state.Cluster() || !o.reached(o.pace.Vote) {
		return false
	}
	o.tip.tried = next
	o.core.StepAhead(early[i].message)
	o.drain()
	return true
}
