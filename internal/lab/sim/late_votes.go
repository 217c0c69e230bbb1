package sim

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// lateVotes is WRITEs that never reached the survivors of a disaster. The liars have them, and
// show them once a plan is made, so that a block is decided of which the plan knows nothing.
type lateVotes struct {
	survivors brokerSet
	writes    []*wire.Signed
	// oneShort runs when a block lacks one ACCEPT. No more is held back once it is nil.
	oneShort func()
}

// afterPrivateLock acts once all but the survivors have accepted a block.
func (r *run) afterPrivateLock(survivors []*brokerNode, act func()) {
	late := &r.witness.late
	for _, b := range survivors {
		late.survivors |= 1 << b.id
	}
	late.oneShort = sync.OnceFunc(func() {
		late.oneShort = nil
		act()
	})
	r.undoAfter(time.Second, late.oneShort)
}

// holdsBack reports whether a vote is to be kept from the survivors.
func (w *witness) holdsBack(m *wire.Agreement) bool {
	claim, err := agree.ReadClaim(m.GetVote())
	if w.late.oneShort == nil || err != nil {
		return false
	}
	if claim.Kind == agree.Accept && (w.accepts[claim]|w.hostile).size() == w.quorum()-1 {
		w.run.After(0, w.late.oneShort)
	}
	if claim.Kind != agree.Write || len(m.GetBlock()) > 0 {
		return false
	}
	w.late.writes = append(w.late.writes, m.GetVote())
	return true
}

// showLateVotes has the liars send all that was held back to one survivor.
func (r *run) showLateVotes() {
	w := r.witness
	for _, link := range slices.Backward(w.hostileLinks) {
		if len(w.late.writes) > 0 && int(link.Peer().Member) == bits.TrailingZeros64(uint64(w.late.survivors)) {
			for _, vote := range w.late.writes {
				transport.Send(link, &wire.OrderFrame{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: vote}}})
			}
			r.result.Fired["late-votes"]++
			break
		}
	}
	w.late.writes = nil
}
