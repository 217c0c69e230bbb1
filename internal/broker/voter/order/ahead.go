package order

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/proof"
)

// lookahead is a second control state, which may be one undecided block ahead of the first.
// A broker has one only in a term whose leader overlaps heights.
type lookahead struct {
	state        *control.State
	parent       proof.Hash // of the last undecided block that was applied
	reconfigured bool       // by that block
	tried        uint64     // the last height whose proposal was taken ahead
}

// follow keeps up with a decided block, which comes after one of that term.
func (a *lookahead) follow(block *control.Block, term uint64) {
	switch {
	case a.state == nil:
	case block.Term != term || block.Opens() || a.state.Height() == block.Height && a.parent != block.Hash:
		a.state = nil
	case a.state.Height() < block.Height:
		a.state.Apply(block)
	}
}

// after returns the control state that the current height's block would leave. It returns nil if
// that changes the configuration, since votes at the next height must then wait for the new one.
func (o *Order) after(parent *agree.Block) *control.State {
	a := &o.ahead
	if a.state == nil {
		a.state = o.state.Clone()
	}
	// The leader's own proposal may follow another block than the one that was decided.
	if a.state.Height() < parent.Height && !o.core.Stage().Locked && a.state.Check(controlBlock(parent)) != nil {
		return nil
	}
	if before := a.state.Cluster(); a.state.Height() < parent.Height {
		a.parent, a.reconfigured = parent.Hash, a.state.Apply(controlBlock(parent)).Cluster != before
	}
	if a.parent != parent.Hash || a.reconfigured {
		return nil
	}
	return a.state
}

func (o *Order) validAfter(parent, b *agree.Block) bool {
	if !controlBlock(b).Ahead {
		return false
	}
	state := o.after(parent)
	return state != nil && o.validIn(state, b)
}

// overlap proposes or takes the next height's block while this one is undecided, and reports whether it did.
func (o *Order) overlap() bool {
	parent := o.core.Parent()
	switch {
	case parent == nil || parent.AnyTerm || !o.state.Cluster().Rules().OverlapHeights():
		return false
	case o.core.Leader() != o.self:
		return o.followAhead()
	case o.pace.ahead == 0 || !o.core.MayProposeAhead() || !o.reached(o.pace.ahead):
		return false
	}
	state := o.after(parent)
	return state != nil && o.propose(state, func(b *control.Block) { o.core.ProposeAhead(agreeBlock(b)) })
}

// followAhead judges at most one proposal a height, which stays among the early messages.
func (o *Order) followAhead() bool {
	next, early := o.height()+1, o.peers[o.core.Leader()].early
	i := slices.IndexFunc(early, func(m opened) bool { return m.message.Block != nil && m.message.Claim().Height == next })
	if i < 0 || o.ahead.tried == next || early[i].cluster != o.state.Cluster() || !o.reached(o.pace.vote) {
		return false
	}
	o.ahead.tried = next
	o.core.StepAhead(early[i].message)
	o.drain()
	return true
}
