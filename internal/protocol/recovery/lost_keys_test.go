package recovery_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// Member 3 has two CAs in the cluster file, and its admin has a certificate of the new one.
func TestASignatureUnderACAThatThePlanGivesUpIsRefused(t *testing.T) {
	keys, fresh := identitytest.New(4, 1), identitytest.New(4, 2)
	chain := controltest.New(keys)
	chain.Decide(nil, chain.Change(func(c *wire.Cluster) {
		c.Members[3].Ca, c.Members[3].FormerCa = fresh.Authority(3).Certificate, c.Members[3].Ca
	})...)
	changes := chain.Decide(nil).MembersChanges
	exported, err := control.Follow(keys.Cluster, changes...)
	if err != nil {
		t.Fatal(err)
	}
	for want, oneBrokerHas := range map[error][]*wire.MembersChange{nil: changes, recovery.ErrLostCA: nil} {
		var answers []*wire.RecoveryAnswer
		for id := range wire.MemberID(4) {
			account := &wire.RecoveryAccount{Challenge: slices.Concat(nonce(0), nonce(1), nonce(2), nonce(3)), Nonce: nonce(byte(id))}
			answers = append(answers, &wire.RecoveryAnswer{Account: keys.Notary(id).Sign(recovery.DomainAccount, account)})
		}
		answers[1].Changes = oneBrokerHas
		p, err := recovery.NewPlan(exported, answers)
		if err != nil {
			t.Fatal(err)
		}
		now := time.Unix(0, chain.State.Time())
		if err := errors.Join(p.CheckKeys(), p.Sign(keys.Credential(3, identity.Admin), now)); err != nil {
			t.Errorf("the plan, or a certificate of the old CA, is refused: %v", err)
		}
		if err := p.Sign(fresh.Credential(3, identity.Admin), now); !errors.Is(err, want) {
			t.Errorf("signing under the new CA gave %v, want %v", err, want)
		}
	}
}
