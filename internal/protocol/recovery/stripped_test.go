package recovery_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// Brokers 0 to 2 are marked, and member 0 is hostile. Block 11 may have been decided and acknowledged: 3 and 4 have
// locked it, with broker 6 among its voters. No signature covers an answer's proofs of changes, and the signers'
// profiles have the first cluster file.
func TestNoProofOfAChangeOfKeysCanHideALock(t *testing.T) {
	keys := identitytest.New(7, 1)
	chain, key := controltest.New(keys), keys.Key("new")
	chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Members[6].BrokerKey = key.Public().(ed25519.PublicKey) })...)
	chain.Decide(nil)
	change := chain.State.MembersChanges()

	for name, test := range map[string]struct {
		sixth        *identity.Notary
		honest, lied []*wire.MembersChange
	}{
		// The proof is complete once f+1 reports confirm the change, and so before its block is decided.
		"block 11 changes the key, and a liar's answer has the proof":   {keys.Notary(6), nil, change},
		"the key changed long ago, and the author leaves the proof out": {identity.NewNotary(chain.State.Cluster(), 6, key), change, nil},
	} {
		notary := func(id wire.Seat) *identity.Notary {
			if id == 6 {
				return test.sixth
			}
			return keys.Notary(id)
		}
		votes := func(kind wire.Vote_Kind, height uint64, voters ...wire.Seat) *wire.Agreement {
			w := &wire.Agreement{Block: wire.Encode(&wire.Block{Height: height})}
			for _, id := range voters {
				claim := agree.Claim{Kind: kind, Height: height, Block: proof.Sum(proof.KindBlock, w.Block)}
				w.Certificate = append(w.Certificate, agree.Sign(notary(id), claim).Signed)
			}
			return w
		}
		var signedVersion uint64 // none, as in an earlier release
		plan := func(changes []*wire.MembersChange) (*recovery.Plan, error) {
			challenge := slices.Concat(nonce(0), nonce(1), nonce(2), nonce(3), nonce(4), nonce(5), nonce(6))
			var answers []*wire.RecoveryAnswer
			for id := range wire.Seat(7) {
				a := &wire.RecoveryAccount{
					Challenge: challenge, Nonce: nonce(byte(id)), Whole: id > 2, Height: 10, Executed: 10, Decision: votes(agree.Accept, 10, 0, 1, 2, 3, 4),
					MembersVersion: signedVersion,
				}
				if id == 3 || id == 4 {
					a.Lock = votes(agree.Write, 11, 0, 1, 3, 4, 6)
				}
				answers = append(answers, &wire.RecoveryAnswer{Account: notary(id).Sign(recovery.DomainAccount, a)})
			}
			answers[0].Changes = changes
			return recovery.NewPlan(keys.Cluster, answers)
		}
		if p, err := plan(test.honest); err != nil || p.Statement.Lock == nil {
			t.Fatalf("%s: with no lie, the plan keeps no block (error %v)", name, err)
		}
		if p, err := plan(test.lied); err == nil && p.Statement.Lock == nil && p.LiarsToLose() > 0 && len(p.Ahead()) == 0 {
			t.Errorf("%s: the lock is dropped, and the plan says that nothing is lost unless %d of %v lie", name, p.LiarsToLose(), p.Whole())
		}
		if test.honest != nil {
			signedVersion = test.honest[0].GetVersion()
		}
		if p, err := plan(test.lied); test.honest == nil && (err != nil || p.Statement.Lock == nil) {
			t.Errorf("%s: the plan keeps no block (error %v)", name, err)
		} else if test.honest != nil && (err == nil || !strings.Contains(err.Error(), "proof of it is left out")) {
			t.Errorf("%s: accounts that name the change gave the error %v", name, err)
		}
	}
}
