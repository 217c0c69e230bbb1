package recovery

import (
	"crypto/ed25519"
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The last block replaced broker 3's key, and only one admin's profile still has the old one.
func TestAdminsWithOldAndNewKeysChooseOneDecision(t *testing.T) {
	keys := identitytest.New(4, 1)
	latest := identitytest.Changed(keys.Cluster, func(c *wire.Cluster) {
		c.Members[3].BrokerKey = keys.Key("new").Public().(ed25519.PublicKey)
	})
	account := func(voters ...wire.Seat) *wire.RecoveryAccount {
		w := &wire.Agreement{Block: wire.Encode(&wire.Block{Height: 10, Term: 2})}
		claim := agree.Claim{Kind: agree.Accept, Height: 10, Term: 2, Block: proof.Sum(proof.KindBlock, w.Block)}
		for _, id := range voters {
			w.Certificate = append(w.Certificate, agree.Sign(keys.Notary(id), claim).Signed)
		}
		return &wire.RecoveryAccount{Decision: w}
	}
	fingerprint := func(former *identity.Cluster) string {
		p := &Plan{Cluster: latest, kept: latest, former: former, Statement: &wire.RecoveryStatement{}}
		p.Accounts = []*wire.RecoveryAccount{account(0, 1, 3), account(0, 1, 2), account(1, 2, 3), nil}
		p.chooseBlocks()
		return p.Fingerprint()
	}
	if fingerprint(keys.Cluster) != fingerprint(latest) {
		t.Error("the admins would sign different statements")
	}
}
