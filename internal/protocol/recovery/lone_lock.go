package recovery

import (
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// leaveOutLoneLocks drops the account of each broker that has locked the first block of an earlier plan, if
// n-f others have since gone past it in the history which that plan gave up. They would refuse a plan for its
// height. No honest broker that holds such a lock goes on so, and a decided block has n-f locks, so that block
// was not decided unless its voters have lost their disks again. It returns the latest term of those locks.
func (p *Plan) leaveOutLoneLocks() (term uint64) {
	decisions := p.proofs(agree.Accept, (*wire.RecoveryAccount).GetDecision)
	for id, a := range p.Accounts {
		lock := p.proof(agree.Write, a.GetLock())
		if lock == nil || !agree.Supersedes(lock.Certificate.Term, lastTerm(decisions)) {
			continue
		}
		past := func(m *agree.Message) bool { return m.Certificate.Height > lock.Certificate.Height }
		own := p.proof(agree.Accept, a.GetDecision())
		if quorum.Count(decisions, past) >= p.Cluster.Quorum() && (own == nil || !past(own)) {
			p.Accounts[id], p.Outvoted, term = nil, append(p.Outvoted, wire.Seat(id)), max(term, lock.Certificate.Term)
		}
	}
	return term
}
