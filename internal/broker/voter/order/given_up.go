package order

import (
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
)

// history has an era for each recovery since the broker's start, and one before them.
type history []era

// era is the first height known to be of one recovery, and the term of its last block.
type era struct{ since, term uint64 }

func (h *history) follow(state *control.State) {
	if agree.Supersedes(state.Term(), (*h)[len(*h)-1].term) {
		*h = append(*h, era{since: state.Height()})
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

// Admit tells done whether a checkpoint may be installed, which must then follow. One of a history
// that a recovery gave up still proves itself, and a second signed plan may name it.
func (o *Order) Admit(state *control.State, done func(bool)) {
	o.cfg.Loop.Post(func() {
		switch jumps := state.Height() >= o.height(); {
		case o.rejoin.past == nil: // the vote log has yet to tell of its blocks and its lock
			o.cfg.Loop.After(tickPeriod, func() { o.Admit(state, done) })
		case o.history.gaveUp(state.Height(), state.Term()), jumps && o.core.BoundPast(state.Term()), o.seamRulesOut(state):
			done(false)
		case !jumps && agree.Supersedes(state.Term(), o.history.termAt(state.Height())): // its own blocks do not follow from it
			done(false)
		default:
			o.core.AwaitJump(state.Height(), state.Term())
			done(true)
		}
	})
}
