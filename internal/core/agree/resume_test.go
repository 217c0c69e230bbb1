package agree

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// It may have voted in that term before it lost its disk.
func TestAResumedBrokerCastsNoVoteInAnOldTermThatComplaintsOpen(t *testing.T) {
	w := four(t)
	n := w.nodes[1]
	n.core.Resume(RecoveryGap, nil, nil)
	for _, v := range w.votes(Claim{Kind: Complaint}, 2, 3) {
		w.deliver(n, &Message{Vote: v})
	}
	if term := n.core.Stage().Term; term != 1 || !n.core.Voting() || len(n.core.cast) > 0 {
		t.Errorf("in term %d, voting is %v, and it has cast %d votes", term, n.core.Voting(), len(n.core.cast))
	}
}

// An author can make two plans from one round of accounts, and they then share a term.
func TestOnlyTheSamePlanSparesASecondWaitForWholeBrokers(t *testing.T) {
	core, whole := four(t).nodes[1].core, []wire.Seat{3}
	core.Resume(RecoveryGap, nil, nil)
	if core.Resume(RecoveryGap, nil, whole); len(core.Awaited()) > 0 {
		t.Error("a plan for the same height stopped it again")
	}
	core.Jump(50, 0)
	if core.Resume(RecoveryGap, nil, whole); core.Voting() {
		t.Error("it votes at another height without the whole broker's lock")
	}
}
