package recovery_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// fileAfter returns the cluster file of a history in which each edit was a change.
func fileAfter(t *testing.T, keys *identitytest.Keys, edits ...func(*wire.Cluster)) recovery.Filed {
	chain := controltest.New(keys)
	for _, edit := range edits {
		chain.Decide(nil, chain.Change(edit)...)
		chain.Decide(nil)
	}
	changes := chain.State.MembersChanges()
	cluster, err := control.Follow(keys.Cluster, changes...)
	if err != nil || cluster.Version() != uint64(1+len(edits)) {
		t.Fatalf("the changes were not all made (error %v)", err)
	}
	return recovery.Filed{Cluster: cluster, Changes: changes}
}

func move(id wire.Seat) func(*wire.Cluster) {
	return func(c *wire.Cluster) { c.Members[id].Address = "moved-" + c.Members[id].Address }
}

func rekey(id wire.Seat) func(*wire.Cluster) {
	return func(c *wire.Cluster) {
		c.Members[id].BrokerKey = keys.Key("new " + c.Members[id].Name).Public().(ed25519.PublicKey)
	}
}

// answersOf has some brokers show block 10 under their first keys, but for what edit changes.
func answersOf(edit func(wire.Seat, *wire.RecoveryAccount, *wire.RecoveryAnswer), brokers ...wire.Seat) (answers []*wire.RecoveryAnswer) {
	for _, id := range brokers {
		answer, account := &wire.RecoveryAnswer{}, &wire.RecoveryAccount{
			Challenge: slices.Concat(nonce(0), nonce(1), nonce(2), nonce(3)), Nonce: nonce(byte(id)),
			Height: 10, Decision: certified(agree.Accept, 10, 2, 3), CanReinstate: true, Configuration: keys.Cluster.Config,
		}
		if edit != nil {
			edit(id, account, answer)
		}
		answer.Account = keys.Notary(id).Sign(recovery.DomainAccount, account)
		answers = append(answers, answer)
	}
	return answers
}

// underNewKey signs an answer again, with the key that rekey gave its broker.
func underNewKey(t *testing.T, c *identity.Cluster, answer *wire.RecoveryAnswer) *wire.RecoveryAnswer {
	id, account := wire.Seat(answer.GetAccount().GetBroker()), new(wire.RecoveryAccount)
	if err := wire.Decode(answer.GetAccount().GetBody(), account); err != nil {
		t.Fatal(err)
	}
	answer.Account = identity.NewNotary(c, wire.MemberID(id), keys.Key("new "+c.Member(wire.MemberID(id)).GetName())).Sign(recovery.DomainAccount, account)
	return answer
}

func planUnder(t *testing.T, known *identity.Cluster, answers []*wire.RecoveryAnswer) *recovery.Plan {
	t.Helper()
	p, err := recovery.NewPlan(known, answers)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func wantRefusal(t *testing.T, err error, words ...string) {
	t.Helper()
	for _, want := range words {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Broker 0's key was replaced after the backups. Only some of the certificates have its vote.
func TestAdminsWithAndWithoutALostReplacementSignOneStatement(t *testing.T) {
	newest := fileAfter(t, keys, rekey(0))
	answers := answersOf(func(id wire.Seat, a *wire.RecoveryAccount, _ *wire.RecoveryAnswer) {
		switch id {
		case 1:
			a.Decision = certified(agree.Accept, 10, 2, 4)
			a.Decision.Certificate = a.Decision.Certificate[1:]
		case 2:
			a.Height, a.Decision = 7, certified(agree.Accept, 7, 2, 3)
		}
	}, 1, 2, 3)
	first := planUnder(t, keys.Cluster, answers)
	if p, err := newest.ReadPlan(first.File()); err != nil || p.Fingerprint() != first.Fingerprint() || p.Statement.GetHeight() != 10 {
		t.Errorf("the newest file gives another statement (error %v)", err)
	}
	_, err := newest.ReadPlan(planUnder(t, keys.Cluster, answersOf(nil, 0, 1, 2, 3)).File())
	wantRefusal(t, err, "same cluster file", "--without bank-0")
}

// Broker 3's backup is of a history that replaced its key, and that a recovery gave up. The kept block has a vote of the old one.
func TestNoPlanPassesOverABlockForTheKeysOfAnotherHistory(t *testing.T) {
	lost := fileAfter(t, keys, rekey(3))
	answers := answersOf(func(id wire.Seat, a *wire.RecoveryAccount, answer *wire.RecoveryAnswer) {
		a.Decision = certify(agree.Accept, &wire.Block{Height: 10, Term: agree.RecoveryGap + 2, ClusterVersion: 2}, 4)
		if a.Decision.Certificate = a.Decision.Certificate[1:]; id == 3 {
			a.Decision, a.MembersVersion, answer.Changes = nil, lost.Cluster.Version(), lost.Changes
		}
	}, 0, 1, 2, 3)
	answers[3] = underNewKey(t, lost.Cluster, answers[3])
	_, err := recovery.NewPlan(keys.Cluster, answers)
	wantRefusal(t, err, "block 10, under other keys than those of bank-3", "--without")
	if height := planUnder(t, keys.Cluster, answers[:3]).Statement.GetHeight(); height != 10 {
		t.Errorf("without that broker the plan names block %d", height)
	}
}

// The file has a change of CA that an earlier recovery gave up, and another member's broker is down.
func TestNoPlanReinstatesAChangeThatARecoveryGaveUp(t *testing.T) {
	stale := fileAfter(t, keys, func(c *wire.Cluster) {
		c.Members[3].Ca, c.Members[3].FormerCa = identitytest.New(4, 2).Authority(3).Certificate, c.Members[3].Ca
	})
	toldBy := func(brokers ...wire.Seat) []*wire.RecoveryAnswer {
		return answersOf(func(id wire.Seat, a *wire.RecoveryAccount, _ *wire.RecoveryAnswer) {
			if slices.Contains(brokers, id) {
				a.Recoveries = []*wire.Recovery{{Height: 5, Term: agree.RecoveryGap, Steady: 1, Version: 1}}
			}
		}, 0, 2, 3)
	}
	answers := toldBy(2)
	standing, doubt := stale.Standing(answers)
	wantRefusal(t, doubt, "bank-2 says", "first 0 [[change]]")
	wantRefusal(t, planUnder(t, standing.Cluster, answers).MendKeys(standing.Changes), "bank-2 would refuse", "a recovery gave up")

	answers = toldBy(0, 2)
	standing, doubt = stale.Standing(answers)
	p := planUnder(t, standing.Cluster, answers)
	if err := p.MendKeys(standing.Changes); err != nil || doubt != nil || len(p.Statement.GetReinstated()) > 0 {
		t.Fatalf("on the word of f+1, the plan reinstates %d changes (error %v, doubt %v)", len(p.Statement.GetReinstated()), err, doubt)
	}
	if read, err := stale.ReadPlan(p.File()); err != nil || read.CheckKeys() != nil {
		t.Errorf("the plan cannot be applied with that file (error %v)", err)
	}
}

// The file has a given-up move of a higher version than the real replacement of a voter's key.
func TestAPlanIsReadPastAGivenUpChangeInTheFile(t *testing.T) {
	stale := fileAfter(t, keys, func(c *wire.Cluster) { c.Settings.CheckpointBytes = 1 << 20 }, move(3))
	inForce := fileAfter(t, keys, rekey(0))
	answers := answersOf(func(_ wire.Seat, a *wire.RecoveryAccount, answer *wire.RecoveryAnswer) {
		a.MembersVersion, answer.Changes = inForce.Cluster.Version(), inForce.Changes
	}, 1, 2, 3)
	answers = append(answers, underNewKey(t, inForce.Cluster, answersOf(nil, 0)[0]))
	sound := planUnder(t, inForce.Cluster, answers)
	if p, err := stale.ReadPlan(sound.File()); err != nil || p.Fingerprint() != sound.Fingerprint() || len(p.Unheard()) > 0 {
		t.Errorf("the stale file gives another statement (error %v)", err)
	}
}

// Two members moved in one history, and the backups are of another.
func TestNoPlanReinstatesChangesThatTheKeptConfigurationRefuses(t *testing.T) {
	newest := fileAfter(t, keys, move(2), move(3))
	for name, edit := range map[string]func(*wire.Cluster){
		"": nil,
		"it has more topics": func(c *wire.Cluster) {
			c.Topics = append(c.Topics, &wire.Topic{Id: uint32(len(c.Topics) + 1), Name: "refunds", Lanes: 1})
		},
		"it is further on": func(c *wire.Cluster) { c.Version = 9 },
	} {
		kept := control.Unchanged(keys.Cluster)
		if kept.Version = 1; edit != nil {
			edit(kept)
		}
		if _, err := keys.Cluster.Instead(kept); err != nil {
			t.Fatal(err)
		}
		p := planUnder(t, newest.Cluster, answersOf(func(_ wire.Seat, a *wire.RecoveryAccount, _ *wire.RecoveryAnswer) {
			a.Configuration, a.Decision = kept, certify(agree.Accept, &wire.Block{Height: 10, ClusterVersion: kept.Version}, 3)
		}, 0, 1, 2, 3))
		if err := p.MendKeys(newest.Changes); err != nil || (len(p.Statement.GetReinstated()) > 0) != (edit == nil) {
			t.Errorf("%s: the plan reinstates %d changes (error %v)", name, len(p.Statement.GetReinstated()), err)
		}
		if warning := p.LostMoves(); strings.Contains(warning, "bank-2, bank-3") != (edit != nil) {
			t.Errorf("%s: the warning is %q", name, warning)
		}
	}
}
