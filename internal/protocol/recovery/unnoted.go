package recovery

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// MayLoseRevocations names the members that must repeat what they revoked in any blocks that the plan gives up.
// A signature with none may be from another folder than the one that has the notes, and a full one may lack older ones.
func (p *Plan) MayLoseRevocations(now time.Time) []string {
	names, signatures := []string{}, p.Signed(now).GetSignatures()
	if _, traced := p.Traces(); !p.Statement.GetGiveUp() && traced == 0 && p.LiarsToLose() > p.Cluster.Faulty() {
		return names
	}
	for id := range p.Cluster.Members() {
		noted := func(s *wire.RecoverySignature) bool {
			return wire.MemberID(s.Member) == id && len(s.Revoked) > 0 && len(s.Revoked) < maxRevokedBytes
		}
		if !p.Cluster.Gone(id) && !slices.ContainsFunc(signatures, noted) {
			names = append(names, p.Cluster.Member(id).GetName())
		}
	}
	return names
}
