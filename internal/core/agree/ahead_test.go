package agree

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func ofKind(kind wire.Vote_Kind) func(packet) bool {
	return func(p packet) bool { return p.message.Claim().Kind == kind }
}

// proposal is a first round's, by its leader.
func (w *world) proposal(b *Block) *Message {
	return &Message{Vote: w.sign(wire.Seat(b.Term%uint64(len(w.nodes))), about(Write, b.Term, b)), Block: b}
}

// proposalOn is one that names a parent.
func (w *world) proposalOn(parent, b *Block) *Message {
	claim := about(Write, b.Term, b)
	claim.Instance = w.on(parent)
	return &Message{Vote: w.sign(w.keys.Cluster.Roster().Leader(b.Term), claim), Block: b}
}

func (w *world) proposalAfter(parent *Block, label string) *Message {
	return w.proposalOn(parent, after(parent, label))
}

// lockedOnA has all lock a block at height 1, and none decide it.
func (w *world) lockedOnA() *Block {
	w.propose(w.nodes[0], "A")
	w.flow(ofKind(Write))
	return w.next(Stage{Height: 1}, "A")
}

func TestWhenABrokerWritesAhead(t *testing.T) {
	next := func(w *world, a *Block) *Message { return w.proposalAfter(a, "B") }
	deep := func(inFlight int) func(*world, *Block) *Message {
		return func(w *world, a *Block) *Message {
			for range inFlight - 1 {
				w.deliver(w.nodes[3], next(w, a))
				a = after(a, "B")
			}
			w.sync(w.nodes[3])
			return next(w, a)
		}
	}
	for name, c := range map[string]struct {
		offer   func(w *world, a *Block) *Message
		written bool
	}{
		"on its lock":                {next, true},
		"as far as it may":           {deep(MaxInFlight - 1), true},
		"too far":                    {deep(MaxInFlight), false},
		"on another parent":          {func(w *world, _ *Block) *Message { return next(w, newBlock(1, 0, "Z")) }, false},
		"a block for another parent": {func(w *world, a *Block) *Message { return w.proposalOn(a, after(newBlock(1, 0, "Z"), "B")) }, false},
		"a vote for another parent":  {func(w *world, a *Block) *Message { return w.proposalOn(newBlock(1, 0, "Z"), after(a, "B")) }, false},
		"above a gap":                {func(w *world, a *Block) *Message { return w.proposalOn(a, newBlock(3, 0, childOf(a, "B"))) }, false},
		"a later term":               {func(w *world, a *Block) *Message { return w.proposalOn(a, newBlock(2, 4, childOf(a, "B"))) }, false},
		"not the leader's": {func(w *world, a *Block) *Message {
			m := next(w, a)
			return &Message{Vote: w.sign(1, m.Vote.Claim), Block: m.Block}
		}, false},
		"with no WRITE below": {func(w *world, a *Block) *Message {
			w.nodes[3].disk = nil
			w.restart(w.nodes[3])
			return next(w, a)
		}, false},
		"once it has left the round": {func(w *world, a *Block) *Message {
			w.complain(w.nodes[0])
			w.flow(ofKind(Complaint))
			return next(w, a)
		}, false},
		"one that it may have cast and forgotten": {func(w *world, a *Block) *Message {
			w.nodes[3].cover = Cover{Era: 1, Height: 1}
			w.restart(w.nodes[3])
			return next(w, a)
		}, false},
		"a second block, after a restart": {func(w *world, a *Block) *Message {
			w.deliver(w.nodes[3], w.proposalAfter(a, "C"))
			w.sync(w.nodes[3])
			w.restart(w.nodes[3])
			return next(w, a)
		}, false},
	} {
		w := four(t).underFifthRules()
		w.deliver(w.nodes[3], c.offer(w, w.lockedOnA()))
		if written := len(w.nodes[3].unsynced) > 0; written != c.written {
			t.Errorf("%s: written is %v", name, written)
		}
	}
}

func TestAWriteAheadIsTheFirstVoteOfItsHeight(t *testing.T) {
	w := four(t).underFifthRules()
	n, a := w.nodes[3], w.lockedOnA()
	w.liars = []wire.Seat{0}
	w.deliver(n, w.proposalAfter(a, "B"))
	w.flow(ofKind(Accept))
	w.deliver(n, w.proposalAfter(a, "C"))
	if n.core.Stage().Height != 2 || len(n.unsynced) > 0 {
		t.Errorf("at height %d it cast %d more votes", n.core.Stage().Height, len(n.unsynced))
	}
}

func TestUnderEarlierRulesNoWriteIsCastAheadButTheLastReleasesIsKept(t *testing.T) {
	w := four(t)
	n, a := w.nodes[3], w.lockedOnA()
	if w.deliver(n, w.proposalAfter(a, "B")); len(n.unsynced) > 0 {
		t.Fatal("it wrote ahead")
	}
	n.disk = append(n.disk, &Message{Vote: w.sign(3, about(Write, 0, after(a, "B"))), Block: after(a, "B"), Ahead: true})
	w.restart(n)
	w.flow(ofKind(Accept))
	w.deliver(n, w.proposalAfter(a, "C"))
	if n.core.Stage().Height != 2 || len(n.unsynced) > 0 {
		t.Errorf("at height %d it cast %d more votes", n.core.Stage().Height, len(n.unsynced))
	}
}

func TestABrokerAcceptsAheadOnlyOnItsOwnLock(t *testing.T) {
	w := four(t).underFifthRules()
	w.propose(w.nodes[0], "A")
	w.proposeAhead(w.nodes[0], "B")
	w.proposeAhead(w.nodes[0], "C")
	w.proposeAhead(w.nodes[0], "D")
	for _, step := range []struct {
		height uint64
		locks  int
	}{{2, 0}, {4, 0}, {1, 2}, {3, 4}} {
		w.flow(func(p packet) bool {
			return ofKind(Write)(p) && (p.message.Block != nil || p.message.Claim().Height == step.height)
		})
		accepts := quorum.Count(w.nodes[3].disk, func(m *Message) bool { return m.Claim().Kind == Accept })
		if locks := len(w.nodes[3].core.Locks()); locks != step.locks || accepts != locks {
			t.Errorf("after the WRITEs of height %d, it has %d locks and %d ACCEPTs", step.height, locks, accepts)
		}
	}
}

func TestLocksInFlightOutliveTheirLeaderAndARestart(t *testing.T) {
	w := four(t).underFifthRules()
	top := after(after(w.lockedOnA(), "B"), "C")
	w.proposeAhead(w.nodes[0], "B")
	w.proposeAhead(w.nodes[0], "C")
	w.flow(ofKind(Write))
	for _, n := range w.nodes {
		w.restart(n)
		w.complain(n)
	}
	w.flow(func(p packet) bool { return p.from != 0 && (!ofKind(Accept)(p) || p.message.Claim().Term > 0) })
	if len(w.decided) != 3 || w.decided[2].Block.Hash != top.Hash || !w.nodes[1].core.MayPropose() {
		t.Errorf("%d blocks were decided", len(w.decided))
	}
}

// Anyone may have a quorum of WRITEs that were cast on a block that another replaced.
func TestALockOnAParentThatWasNotDecidedCountsForNothing(t *testing.T) {
	for term := range uint64(2) {
		w := four(t).underFifthRules()
		n, a, other := w.nodes[3], w.next(Stage{Height: 1}, "A"), w.next(Stage{Height: 1, Term: term}, "Z")
		orphan := w.proposalAfter(a, "B")
		w.deliver(n, w.proposal(a))
		w.deliver(n, orphan)
		w.deliver(n, &Message{Certificate: certificate(w.votes(about(Accept, term, other), 0, 1, 2)), Block: other})
		written := w.votes(orphan.Claim(), 0, 1, 2)
		for _, v := range written {
			w.deliver(n, &Message{Vote: v})
		}
		if n.core.locks(&Message{Certificate: &Certificate{Claim: orphan.Claim(), Votes: written}, Block: orphan.Block}) {
			t.Error("a CHANGE could bind a leader to it")
		}
		if locks := n.core.Locks(); n.core.Stage().Height != 2 || n.core.HasProposal() || locks != nil {
			t.Errorf("at %+v it has a proposal (%v) or the locks %v", n.core.Stage(), n.core.HasProposal(), locks)
		}
	}
}
