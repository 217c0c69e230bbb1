package recovery

import (
	"fmt"
	"strings"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// checkOtherKeys refuses a plan that passes over a later block only because its votes are under other keys than
// the plan's. A backup of a history that was given up can bring such keys. Nor can the block simply be
// kept, since whoever holds enough replaced keys could have made it.
func (p *Plan) checkOtherKeys() error {
	term := lastTerm(p.proofs(agree.Accept, (*wire.RecoveryAccount).GetDecision))
	for _, answer := range p.source.GetAnswers() {
		id := wire.Seat(answer.GetAccount().GetBroker())
		if int(id) >= len(p.Accounts) || p.proof(agree.Accept, p.Accounts[id].GetDecision()) != nil {
			continue
		}
		former, own := FollowChanges(p.Cluster.First(), []*wire.RecoveryAnswer{answer})
		m := openProof(former, own, agree.Accept, p.Accounts[id].GetDecision())
		if m == nil {
			continue
		}
		if c := m.Certificate; agree.Supersedes(c.Term, term) || c.Height > p.Statement.GetHeight() && !agree.Supersedes(term, c.Term) {
			return p.otherKeys(id, c.Height)
		}
	}
	return nil
}

func (p *Plan) otherKeys(holder wire.Seat, height uint64) error {
	_, proven := FollowChanges(p.Cluster.First(), p.source.GetAnswers())
	others := p.brokers(func(a *wire.RecoveryAccount) bool { return a.GetMembersVersion() > proven.Version() })
	cause := "which claim a change of members without its proof: plan again with --without for them"
	if len(others) == 0 {
		others = p.brokers(func(a *wire.RecoveryAccount) bool { return a != nil && a.GetMembersVersion() == proven.Version() })
		cause = "so the disks are of different histories: ask the members which a recovery gave up, and plan again with --without for its brokers"
	}
	return fmt.Errorf("the broker of %s has block %d, under other keys than those of %s, %s",
		p.Cluster.Broker(holder).GetName(), height, strings.Join(p.Names(others), ", "), cause)
}
