package agree

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func ofKind(kind wire.Vote_Kind) func(packet) bool {
	return func(p packet) bool { return p.message.Claim().Kind == kind }
}

// proposal is a first round's, by its leader.
func (w *world) proposal(b *Block) *Message {
	return &Message{Vote: w.sign(wire.Seat(b.Term%uint64(len(w.nodes))), about(Write, b.Term, b)), Block: b}
}

// lockedOnA returns a world in which all have locked a block at height 1, and none has decided it.
func lockedOnA(t *testing.T) (*world, *Block) {
	w := four(t)
	w.propose(w.nodes[0], "A")
	w.flow(ofKind(Write))
	return w, newBlock(1, 0, "A")
}

func TestWhenABrokerWritesAhead(t *testing.T) {
	next := func(w *world, a *Block) *Message { return w.proposal(newBlock(2, 0, childOf(a, "B"))) }
	for name, c := range map[string]struct {
		offer   func(w *world, a *Block) *Message
		written bool
	}{
		"on its lock":                {next, true},
		"a block for another parent": {func(w *world, _ *Block) *Message { return next(w, newBlock(1, 0, "Z")) }, false},
		"two heights ahead":          {func(w *world, a *Block) *Message { return w.proposal(newBlock(3, 0, childOf(a, "B"))) }, false},
		"a later term":               {func(w *world, a *Block) *Message { return w.proposal(newBlock(2, 4, childOf(a, "B"))) }, false},
		"not the leader's": {func(w *world, a *Block) *Message {
			m := next(w, a)
			return &Message{Vote: w.sign(1, m.Vote.Claim), Block: m.Block}
		}, false},
		"with no lock": {func(w *world, a *Block) *Message {
			w.nodes[3].disk = w.nodes[3].disk[:1]
			w.restart(w.nodes[3])
			return next(w, a)
		}, false},
		"once it has left the round": {func(w *world, a *Block) *Message {
			w.complain(w.nodes[0])
			w.flow(ofKind(Complaint))
			return next(w, a)
		}, false},
		"a second block, after a restart": {func(w *world, a *Block) *Message {
			w.deliver(w.nodes[3], w.proposal(newBlock(2, 0, childOf(a, "C"))))
			w.sync(w.nodes[3])
			w.restart(w.nodes[3])
			return next(w, a)
		}, false},
	} {
		w, a := lockedOnA(t)
		w.deliver(w.nodes[3], c.offer(w, a))
		if written := len(w.nodes[3].unsynced) > 0; written != c.written {
			t.Errorf("%s: written is %v", name, written)
		}
	}
}

func TestAWriteAheadIsTheFirstVoteOfItsHeight(t *testing.T) {
	w, a := lockedOnA(t)
	n := w.nodes[3]
	w.deliver(n, w.proposal(newBlock(2, 0, childOf(a, "B"))))
	w.flow(ofKind(Accept))
	w.deliver(n, w.proposal(newBlock(2, 0, childOf(a, "C"))))
	if n.core.Stage().Height != 2 || len(n.unsynced) > 0 {
		t.Errorf("at height %d it cast %d more votes", n.core.Stage().Height, len(n.unsynced))
	}
}

// Anyone may have a quorum of WRITEs that were cast on a block that a later term replaced.
func TestALockOnAParentThatWasNotDecidedCountsForNothing(t *testing.T) {
	w, a := lockedOnA(t)
	n, orphan, other := w.nodes[3], newBlock(2, 0, childOf(a, "B")), newBlock(1, 1, "Z")
	w.deliver(n, w.proposal(orphan))
	w.deliver(n, &Message{Certificate: certificate(w.votes(about(Accept, 1, other), 0, 1, 2)), Block: other})
	written := w.votes(about(Write, 0, orphan), 0, 1, 2)
	for _, v := range written {
		w.deliver(n, &Message{Vote: v})
	}
	lock := &Message{Certificate: &Certificate{Claim: written[0].Claim, Votes: written}, Block: orphan}
	if n.core.locks(lock) {
		t.Error("a CHANGE could bind a leader to it")
	}
	if lock := n.core.Lock(); n.core.Stage().Height != 2 || n.core.HasProposal() || lock != nil {
		t.Errorf("at %+v it has a proposal (%v) or the lock %v", n.core.Stage(), n.core.HasProposal(), lock)
	}
}
