package recovery_test

import (
	"bytes"
	"encoding/pem"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/agree"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/identity/identitytest"
	"github.com/tallyway/tallylog/internal/order"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/recovery"
	"github.com/tallyway/tallylog/internal/wire"
)

var keys = identitytest.New(4, 1)

// certified returns a block with the votes of the first so many brokers.
func certified(kind wire.Vote_Kind, height, term uint64, voters int) *wire.Agreement {
	w := &wire.Agreement{Block: wire.Encode(&wire.Block{Height: height, Term: term})}
	for id := range wire.MemberID(voters) {
		claim := agree.Claim{Kind: kind, Height: height, Term: term, Block: proof.Sum(proof.KindBlock, w.Block)}
		w.Certificate = append(w.Certificate, agree.Sign(keys.Notary(id), claim).Signed)
	}
	return w
}

// planWith has every broker show block 10, but for what edit changes.
func planWith(edit func(accounts []*wire.RecoveryAccount)) (*recovery.Plan, error) {
	var accounts []*wire.RecoveryAccount
	for id := range byte(4) {
		accounts = append(accounts, &wire.RecoveryAccount{
			Challenge: []byte("now"), Nonce: bytes.Repeat([]byte{id}, identity.NonceSize), Whole: id >= 2, Height: 10, Decision: certified(agree.Accept, 10, 2, 3),
		})
	}
	edit(accounts)
	var answers []*wire.RecoveryAnswer
	for id, a := range accounts {
		if a != nil {
			answers = append(answers, &wire.RecoveryAnswer{Account: keys.Notary(wire.MemberID(id)).Sign(recovery.DomainAccount, a)})
		}
	}
	return recovery.NewPlan(keys.Cluster, answers)
}

func mustPlan(t *testing.T, edit func([]*wire.RecoveryAccount)) *recovery.Plan {
	t.Helper()
	p, err := planWith(edit)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestALiarsAccountChangesNoStatement(t *testing.T) {
	honest := mustPlan(t, func([]*wire.RecoveryAccount) {})
	otherBlock := certified(agree.Accept, 11, 2, 3)
	otherBlock.Block = append(otherBlock.Block, 0)
	for name, lie := range map[string]func(*wire.RecoveryAccount){
		"a height with no proof":        func(a *wire.RecoveryAccount) { a.Height, a.Decision = 99, nil },
		"too few votes":                 func(a *wire.RecoveryAccount) { a.Decision = certified(agree.Accept, 11, 2, 2) },
		"a lock for a decision":         func(a *wire.RecoveryAccount) { a.Decision = certified(agree.Write, 11, 2, 3) },
		"another block under the votes": func(a *wire.RecoveryAccount) { a.Decision = otherBlock },
		"a lock with too few votes":     func(a *wire.RecoveryAccount) { a.Lock = certified(agree.Write, 11, 9, 2) },
		"an old lock":                   func(a *wire.RecoveryAccount) { a.Lock = certified(agree.Write, 10, 2, 3) },
		"a checkpoint of its own": func(a *wire.RecoveryAccount) {
			forged := &wire.OfferedCheckpoint{Height: 9, Hash: make([]byte, proof.Size), Size: 1}
			a.Checkpoints = []*wire.OfferedCheckpoint{forged, forged}
		},
	} {
		if p := mustPlan(t, func(all []*wire.RecoveryAccount) { lie(all[3]) }); p.Fingerprint() != honest.Fingerprint() {
			t.Errorf("%s led to %v", name, p.Statement)
		}
	}
}

func TestOneProofIsEnough(t *testing.T) {
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[0].Decision = certified(agree.Accept, 12, 2, 3)
		all[1].Lock, all[2].Lock = certified(agree.Write, 13, 4, 3), certified(agree.Write, 13, 3, 3)
	}).Statement
	if lock, _ := agree.Peek(s.Lock); s.Height != 12 || lock.Term != 4 || s.Term != 4+order.RecoveryGap {
		t.Errorf("got height %d, term %d and the lock %+v", s.Height, s.Term, lock)
	}
}

func TestASecondRecoveryDoesNotGoBackToWhatTheFirstGaveUp(t *testing.T) {
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[2].Decision = certified(agree.Accept, 11, order.RecoveryGap+2, 3)
		all[3].Decision, all[3].Lock = certified(agree.Accept, 50, 2, 3), certified(agree.Write, 12, 2, 3)
	}).Statement
	if s.Height != 11 || s.Lock != nil || s.Term < 2*order.RecoveryGap {
		t.Errorf("got height %d, term %d and the lock %v", s.Height, s.Term, s.Lock)
	}
}

func TestAPlanNeedsAQuorumOfAccountsOfOneMoment(t *testing.T) {
	for want, edit := range map[string]func([]*wire.RecoveryAccount){
		"only 2 brokers":    func(all []*wire.RecoveryAccount) { all[0], all[1] = nil, nil },
		"different moments": func(all []*wire.RecoveryAccount) { all[3].Challenge = []byte("then") },
	} {
		if _, err := planWith(edit); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestOnlyDistinctMembersAdminsCountInJoinedCopies(t *testing.T) {
	now := time.Unix(0, keys.Credential(0, identity.Admin).Peer.NotBefore).Add(time.Hour)
	signedBy := func(p *recovery.Plan, member wire.MemberID) []byte {
		if err := p.Sign(keys.Credential(member, identity.Admin), now); err != nil {
			t.Fatal(err)
		}
		return p.File()
	}
	plan := func() *recovery.Plan { return mustPlan(t, func([]*wire.RecoveryAccount) {}) }
	authorised := func(files ...[]byte) error {
		p, err := recovery.ParseFile(keys.Cluster, slices.Concat(files...))
		if err != nil {
			return err
		}
		return recovery.Authorised(keys.Cluster, p.Signed(now), now)
	}
	first, second := signedBy(plan(), 0), signedBy(plan(), 1)
	if err := authorised(first, second, signedBy(plan(), 3)); err != nil {
		t.Error(err)
	}
	other := signedBy(mustPlan(t, func(all []*wire.RecoveryAccount) { all[3] = nil }), 2)
	_, otherSignature := pem.Decode(other)
	for name, third := range map[string][]byte{"a member twice": second, "another plan": other, "another plan's signature": otherSignature} {
		if authorised(first, second, third) == nil {
			t.Errorf("%s counted", name)
		}
	}
	if plan().Sign(keys.Credential(2, identity.Broker), now) == nil {
		t.Error("a broker's certificate signed")
	}
}
