package agree

import "testing"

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
