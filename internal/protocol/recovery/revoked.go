package recovery

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A revocation has no certificate, so if its block is lost, only its own member can be believed about it. Each signer of a plan
// adds its latest. Brokers may be given different signatures, so they put those in their seals, which all have alike.

const (
	domainRevoking identity.Domain = "tallylog/recovery-revoking/1"

	serialSize = len(identity.Serial{})
	// Every later proof holds the opening, so a signature brings few, and a member has room for two signatures.
	maxRevoked      = 128
	maxRevokedBytes = maxRevoked * serialSize
)

func keepsNothing(s *wire.RecoverySignature) bool {
	return len(s.GetRevoked())+len(s.GetReadingKey()) == 0
}

func toSign(statement []byte, s *wire.RecoverySignature) (identity.Domain, []byte) {
	if keepsNothing(s) {
		return domainStatement, statement
	}
	plan, key := sha256.Sum256(statement), sha256.Sum256(s.ReadingKey)
	return domainRevoking, slices.Concat(plan[:], key[:], s.Revoked)
}

// Revocations returns those of a plan's signatures that belong in a seal.
func (s *Sitting) Revocations(plan *wire.SignedRecovery) []*wire.RecoverySignature {
	return slices.DeleteFunc(goodSignatures(s.keys, plan, time.Unix(0, s.Plan.GetTime())), keepsNothing)
}

// keepRevocations adds those in the seals to an opening, with the reading keys that followed them, if the configuration of the last kept block lacks them.
func (s *Sitting) keepRevocations(kept *identity.Cluster, opening *wire.Opening) error {
	signers, err := kept.Recovered(opening)
	if err != nil {
		return err
	}
	opening.Members = proto.CloneOf(opening).Members
	noted := map[wire.MemberID]identity.Stage{}
	for _, run := range s.Plan.GetRuns() {
		shown := s.seals[run.GetBroker()][0].GetRevocations()
		plan := &wire.SignedRecovery{Statement: s.statement, Signatures: shown[:min(len(shown), identity.MaxSeats)]}
		for _, signature := range goodSignatures(signers, plan, time.Unix(0, s.Plan.GetTime())) {
			id := wire.MemberID(signature.Member)
			m, listed := opening.Members[id], signers.Member(id).Revoked
			stage, keys := openKeyNote(signers, id, signature.ReadingKey)
			// A CA that was retired in good order may have signed it. Only that way leaves the member's other keys as they were.
			if then, now := kept.Member(id), signers.Member(id); keys == nil && bytes.Equal(then.GetBrokerKey(), now.BrokerKey) && bytes.Equal(then.GetReadingKey(), now.ReadingKey) {
				stage, keys = openKeyNote(kept, id, signature.ReadingKey)
			}
			if stage.Compare(kept.Stage()) > 0 && stage.Compare(noted[id]) > 0 {
				if _, unfit := signers.Publishing(kept.Version()+1, id, keys); unfit == nil {
					noted[id], m.TopicKeys = stage, keys
				}
			}
			for serial := range slices.Chunk(signature.Revoked, serialSize) {
				same := func(other []byte) bool { return bytes.Equal(serial, other) }
				if len(m.Revoked) < min(2*maxRevoked, signers.Rules().MostRevoked()-len(listed)) && !slices.ContainsFunc(listed, same) && !slices.ContainsFunc(m.Revoked, same) {
					m.Revoked = append(m.Revoked, serial)
				}
			}
		}
	}
	return nil
}
