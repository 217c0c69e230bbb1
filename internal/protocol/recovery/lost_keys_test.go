package recovery_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// changeCAs returns the configuration in which some members have begun to change to the CAs of fresh, and its proof.
func changeCAs(t *testing.T, keys, fresh *identitytest.Keys, members ...wire.Seat) (*identity.Cluster, []*wire.MembersChange, time.Time) {
	chain := controltest.New(keys)
	var changes []*wire.MembersChange
	for _, id := range members {
		chain.Decide(nil, chain.Change(func(c *wire.Cluster) {
			c.Members[id].Ca, c.Members[id].FormerCa = fresh.Authority(wire.MemberID(id)).Certificate, c.Members[id].Ca
		})...)
		changes = append(changes, chain.Decide(nil).MembersChanges...)
	}
	exported, err := control.Follow(keys.Cluster, changes...)
	if err != nil {
		t.Fatal(err)
	}
	return exported, changes, time.Unix(0, chain.State.Time())
}

// planKeeping makes a plan from the accounts of the first brokers, of which one has some changes.
func planKeeping(t *testing.T, keys *identitytest.Keys, exported *identity.Cluster, heard wire.Seat, changes []*wire.MembersChange) *recovery.Plan {
	var answers []*wire.RecoveryAnswer
	for id := range heard {
		account := &wire.RecoveryAccount{Challenge: slices.Concat(nonce(0), nonce(1), nonce(2), nonce(3)), Nonce: nonce(byte(id))}
		answers = append(answers, &wire.RecoveryAnswer{Account: keys.Notary(id).Sign(recovery.DomainAccount, account)})
	}
	answers[1].Changes = changes
	p, err := recovery.NewPlan(exported, answers)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// Member 3 has two CAs in the cluster file, and its admin has a certificate of the new one.
func TestASignatureUnderACAThatThePlanGivesUpIsRefused(t *testing.T) {
	keys, fresh := identitytest.New(4, 1), identitytest.New(4, 2)
	exported, changes, now := changeCAs(t, keys, fresh, 3)
	for want, oneBrokerHas := range map[error][]*wire.MembersChange{nil: changes, recovery.ErrLostCA: nil} {
		p := planKeeping(t, keys, exported, 4, oneBrokerHas)
		if err := errors.Join(p.CheckKeys(), p.Sign(keys.Credential(3, identity.Admin), now)); err != nil {
			t.Errorf("the plan, or a certificate of the old CA, is refused: %v", err)
		}
		if err := p.Sign(fresh.Credential(3, identity.Admin), now); !errors.Is(err, want) {
			t.Errorf("signing under the new CA gave %v, want %v", err, want)
		}
	}
}

// No old CA is retired yet, but the brokers may have certificates of the new ones.
func TestAPlanIsRefusedIfLostChangesOfCALeaveNoQuorum(t *testing.T) {
	keys, fresh := identitytest.New(4, 1), identitytest.New(4, 2)
	for name, c := range map[string]struct {
		changed []wire.Seat
		kept    int
		heard   wire.Seat
		refusal string
	}{
		"two are lost":                           {[]wire.Seat{2, 3}, 0, 4, "first 0 [[change]]"},
		"one of two is lost":                     {[]wire.Seat{2, 3}, 1, 4, ""},
		"two of three are lost":                  {[]wire.Seat{1, 2, 3}, 1, 4, "first 1 [[change]]"},
		"one is lost, and its broker is unheard": {[]wire.Seat{3}, 0, 3, ""},
		"one is lost, and another is unheard":    {[]wire.Seat{2}, 0, 3, "start the brokers of " + keys.Cluster.Member(3).GetName()},
	} {
		exported, changes, _ := changeCAs(t, keys, fresh, c.changed...)
		err := planKeeping(t, keys, exported, c.heard, changes[:c.kept]).CheckKeys()
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
}

// The accounts are of brokers under the third rules.
func TestAPlanThatCannotReinstateLostMovesIsRefusedIfTheyLeaveNoQuorum(t *testing.T) {
	keys := identitytest.New(4, 1)
	chain := controltest.New(keys)
	for id, refused := range []bool{false, false, true} {
		chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Members[id].Address = "moved-" + c.Members[id].Address })...)
		changes := chain.Decide(nil).MembersChanges
		exported, err := control.Follow(keys.Cluster, changes...)
		if err != nil {
			t.Fatal(err)
		}
		if err := planKeeping(t, keys, exported, 4, nil).MendKeys(changes); (err != nil) != refused || refused && !strings.Contains(err.Error(), "former addresses") {
			t.Errorf("with %d moved: %v", id+1, err)
		}
	}
}
