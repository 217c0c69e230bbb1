package order

import (
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
)

// history is the term of the last block, and the first height known to be of the same recovery.
type history struct{ term, since uint64 }

func (h *history) follow(state *control.State) {
	if agree.Supersedes(state.Term(), h.term) {
		h.since = state.Height()
	}
	h.term = state.Term()
}

// gaveUp reports whether the block of a height and term is of a history that this one has replaced.
func (h *history) gaveUp(height, term uint64) bool {
	return height >= h.since && agree.Supersedes(h.term, term)
}

// Admit tells done whether a checkpoint may be installed, which must then follow. One of a history
// that a recovery gave up still proves itself, and a second signed plan may name it.
func (o *Order) Admit(state *control.State, done func(bool)) {
	o.cfg.Loop.Post(func() {
		switch jumps := state.Height() >= o.height(); {
		case o.rejoin.past == nil: // the vote log has yet to tell of its blocks and its lock
			o.cfg.Loop.After(tickPeriod, func() { o.Admit(state, done) })
		case o.history.gaveUp(state.Height(), state.Term()), jumps && o.core.BoundPast(state.Term()), o.seamRulesOut(state):
			done(false)
		default:
			o.core.AwaitJump(state.Height(), state.Term())
			done(true)
		}
	})
}
