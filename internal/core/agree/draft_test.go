package agree

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestADraftCountsOnlyFromTheBrokerThatItNames(t *testing.T) {
	w := four(t)
	draft, _ := w.proposal(newBlock(1, 0, "A")).Split()
	if _, err := OpenFrom(1, w.keys.Cluster, draft.Wire(), openBlock); err == nil {
		t.Error("a follower could pass for the leader")
	}
	if _, err := Open(w.keys.Cluster, draft.Wire(), openBlock); err == nil {
		t.Error("a draft passed for a signed proposal")
	}
	draft.Vote.Signed.Broker = uint32(Everyone)
	if _, err := OpenFrom(Everyone, w.keys.Cluster, draft.Wire(), openBlock); err == nil {
		t.Error("a draft passed where no broker was its sender")
	}
}

func TestADraftIsWrittenAndIsNoVote(t *testing.T) {
	w := four(t)
	n, a := w.nodes[3], newBlock(1, 0, "A")
	draft, vote := w.proposal(a).Split()
	w.deliver(n, draft)
	if len(n.unsynced) != 1 || n.unsynced[0].Vote.Claim != about(Write, 0, a) {
		t.Fatalf("it stored %v", n.unsynced)
	}
	for _, v := range w.votes(about(Write, 0, a), 2, 3) {
		w.deliver(n, &Message{Vote: v})
	}
	if n.core.Stage().Locked {
		t.Fatal("two WRITEs and a draft made a lock")
	}
	if w.deliver(n, vote); !n.core.Stage().Locked {
		t.Error("the leader's vote did not count")
	}
}

// The world fails if an honest broker is accused, or an invalid block decided.
func TestALeaderThatForgetsItsDraftIsNoLiar(t *testing.T) {
	w := four(t).underFifthRules()
	w.drafts = true
	leader := w.nodes[0]
	w.propose(leader, "A")
	w.restart(leader)
	w.propose(leader, "B")
	w.proposeAhead(leader, "C")
	w.flow(func(packet) bool { return true })
	w.catchUp(leader)
	w.flow(func(packet) bool { return true })
	if len(w.decided) != 1 || w.decided[0].Block.Content != childOf(w.below(1), "A") {
		t.Errorf("decided %v, want only the draft", w.decided)
	}
}

func TestALeaderThatSignsTwoDraftsIsExposed(t *testing.T) {
	w := newWorld(t, identitytest.New(7, 1).Cheap())
	followers := w.nodes[1:]
	w.liars = []wire.Seat{0}
	exposers := map[wire.Seat]bool{}
	w.observe = func(n *node, out Output) { exposers[n.id] = exposers[n.id] || len(out.Lies) > 0 }
	for i, label := range []string{"A", "A", "A", "B", "B", "B"} {
		draft, vote := w.proposal(newBlock(1, 0, label)).Split()
		w.deliver(followers[i], draft)
		w.deliver(followers[i], vote)
	}
	w.flow(func(p packet) bool { return p.to.id != 0 && p.message.Claim().Kind == Write })
	if slices.ContainsFunc(followers, func(n *node) bool { return !exposers[n.id] || !n.core.Complained() }) {
		t.Errorf("it was exposed by %v", exposers)
	}
}

func TestAStrayWriteDrawsTheLeadersOnlyToItsSenderAndOnce(t *testing.T) {
	w := four(t)
	n := w.nodes[1]
	w.liars = []wire.Seat{3}
	w.deliver(n, w.proposal(newBlock(1, 0, "A")))
	var shownTo []wire.Seat
	w.observe = func(_ *node, out Output) {
		for _, s := range out.Sends {
			if s.Message.Vote.Voter() == 0 {
				shownTo = append(shownTo, s.To)
			}
		}
	}
	for _, v := range w.votes(about(Write, 0, newBlock(1, 0, "B")), 3, 3) {
		w.deliver(n, &Message{Vote: v})
	}
	if !slices.Equal(shownTo, w.liars) {
		t.Errorf("the leader's WRITE was passed on to %v", shownTo)
	}
}
