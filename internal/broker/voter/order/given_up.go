package order

import (
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// history has a span for each recovery within the first era since the broker's start, and one before them.
type history []span

// span is the first height known to be of one recovery, and the term of its last block.
type span struct{ since, term uint64 }

func (h *history) follow(state *control.State) {
	if state.Cluster().Rules() >= identity.FifthRules {
		return
	}
	if agree.Supersedes(state.Term(), (*h)[len(*h)-1].term) {
		*h = append(*h, span{since: state.Height()})
	}
	(*h)[len(*h)-1].term = state.Term()
}

func (h history) termAt(height uint64) (term uint64) {
	for _, e := range h {
		if e.since <= height {
			term = e.term
		}
	}
	return term
}

// gaveUp reports whether the block of a height and term is of a history that this one has replaced.
func (h history) gaveUp(height, term uint64) bool { return agree.Supersedes(h.termAt(height), term) }

// ofOtherHistory reports whether a recovery within the first era lies between a checkpoint and this broker's blocks, or its plan's.
func (o *Order) ofOtherHistory(state *control.State) bool {
	if state.Cluster().Rules() >= identity.FifthRules {
		return false
	}
	if o.history.gaveUp(state.Height(), state.Term()) || o.seamRulesOut(state) {
		return true
	}
	if state.Height() >= o.height() {
		return o.core.BoundPast(state.Term())
	}
	return agree.Supersedes(state.Term(), o.history.termAt(state.Height())) // its own blocks do not follow from it
}
