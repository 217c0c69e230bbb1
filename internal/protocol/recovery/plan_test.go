package recovery_test

import (
	"bytes"
	"encoding/pem"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

var keys = identitytest.New(4, 1)

// certified returns a block with the votes of the first so many brokers.
func certified(kind wire.Vote_Kind, height, term uint64, voters int) *wire.Agreement {
	return certify(kind, &wire.Block{Height: height, Term: term}, voters)
}

func certify(kind wire.Vote_Kind, block *wire.Block, voters int) *wire.Agreement {
	w := &wire.Agreement{Block: wire.Encode(block)}
	for id := range wire.Seat(voters) {
		claim := agree.Claim{Kind: kind, Height: block.Height, Term: block.Term, Block: proof.Sum(proof.KindBlock, w.Block)}
		w.Certificate = append(w.Certificate, agree.Sign(keys.Notary(id), claim).Signed)
	}
	return w
}

func nonce(b byte) []byte { return bytes.Repeat([]byte{b}, identity.NonceSize) }

// planWith has every broker show block 10, but for what edit changes.
func planWith(edit func(accounts []*wire.RecoveryAccount)) (*recovery.Plan, error) {
	var accounts []*wire.RecoveryAccount
	nonces := [][]byte{nonce(0), nonce(1), nonce(2), nonce(3)}
	for id := range 4 {
		accounts = append(accounts, &wire.RecoveryAccount{
			Challenge: slices.Concat(nonces...), Nonce: nonces[id], Whole: id >= 2, Height: 10, Decision: certified(agree.Accept, 10, 2, 3),
		})
	}
	edit(accounts)
	var answers []*wire.RecoveryAnswer
	for id, a := range accounts {
		if a != nil {
			answers = append(answers, &wire.RecoveryAnswer{Account: keys.Notary(wire.Seat(id)).Sign(recovery.DomainAccount, a)})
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
	if lock, _ := agree.Peek(s.Lock); s.Height != 12 || lock.Term != 4 || s.Term != 4+agree.RecoveryGap {
		t.Errorf("got height %d, term %d and the lock %+v", s.Height, s.Term, lock)
	}
}

func TestASecondRecoveryDoesNotGoBackToWhatTheFirstGaveUp(t *testing.T) {
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[2].Decision = certified(agree.Accept, 11, agree.RecoveryGap+2, 3)
		all[3].Decision, all[3].Lock = certified(agree.Accept, 50, 2, 3), certified(agree.Write, 12, 2, 3)
	}).Statement
	if s.Height != 11 || s.Lock != nil || s.Term < 2*agree.RecoveryGap {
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
	signedBy := func(p *recovery.Plan, member wire.Seat) []byte {
		if err := p.Sign(keys.Credential(wire.MemberID(member), identity.Admin), now); err != nil {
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

// Broker 3 jumped to the checkpoint of block 11, so it has no votes for that block.
func TestALockProvesTheHeightBelowIt(t *testing.T) {
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[2].Lock = certified(agree.Write, 11, 2, 3)
		all[3].Height, all[3].Decision, all[3].Lock = 11, nil, certified(agree.Write, 12, 2, 3)
	}).Statement
	if lock, _ := agree.Peek(s.Lock); s.Height != 11 || lock.Height != 12 {
		t.Errorf("got height %d and the lock %+v", s.Height, lock)
	}
}

// A liar can gather the WRITEs that were cast ahead of a block that nobody has decided.
func TestALockThatWasCastAheadProvesTheHeightBelowItOnlyWithACheckpoint(t *testing.T) {
	for backers, want := range map[int]uint64{1: 10, 2: 11} {
		s := mustPlan(t, func(all []*wire.RecoveryAccount) {
			all[2].Lock = certified(agree.Write, 11, 2, 3)
			all[3].Lock = certify(agree.Write, &wire.Block{Height: 12, Term: 2, Ahead: true}, 3)
			for _, a := range all[4-backers:] {
				a.Checkpoints = []*wire.OfferedCheckpoint{{Height: 11, Hash: make([]byte, proof.Size), Size: 1}}
			}
		}).Statement
		if lock, _ := agree.Peek(s.Lock); s.Height != want || lock.Height != want+1 {
			t.Errorf("with %d backers, got height %d and the lock %+v", backers, s.Height, lock)
		}
	}
}

// The disks that knew the first block after a recovery to be decided are lost too.
func TestALockAfterARecoveryOutranksWhatThatGaveUp(t *testing.T) {
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[2].Lock = certified(agree.Write, 11, agree.RecoveryGap+2, 3)
		all[3].Decision = certified(agree.Accept, 50, 2, 3)
	}).Statement
	if s.Height != 10 || s.Lock == nil {
		t.Errorf("got height %d and the lock %v", s.Height, s.Lock)
	}
}

// The author kept accounts of the whole brokers from before the loss, and put the same challenge to the new runs.
func TestAccountsFromBeforeALossMakeNoPlan(t *testing.T) {
	_, err := planWith(func(all []*wire.RecoveryAccount) { all[0].Nonce, all[1].Nonce = nonce(8), nonce(9) })
	if err == nil || !strings.Contains(err.Error(), "different moments") {
		t.Errorf("got %v", err)
	}
}

// reporting returns a decision whose block has the reports of brokers 0 and 1 for a checkpoint.
func reporting(height, term uint64, c *wire.OfferedCheckpoint) *wire.Agreement {
	block := &wire.Block{Height: height, Term: term}
	for id := range wire.Seat(2) {
		block.Reports = append(block.Reports, keys.Notary(id).Sign(control.DomainReport, &wire.Report{Checkpoint: c.Height, CheckpointHash: c.Hash}))
	}
	return certify(agree.Accept, block, 3)
}

func TestALiarCannotCrowdOutAnHonestCheckpointOrBringBackAGivenUpOne(t *testing.T) {
	const term = agree.RecoveryGap + 2
	offer := func(height, size uint64) *wire.OfferedCheckpoint {
		return &wire.OfferedCheckpoint{Height: height, Hash: bytes.Repeat([]byte{byte(height)}, proof.Size), Size: size}
	}
	honest, misstated, endless, withheld, givenUp := offer(5, 100), offer(5, 99), offer(5, 1<<40), offer(8, 200), offer(9, 100)
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[2].Checkpoints = []*wire.OfferedCheckpoint{withheld, misstated, endless, givenUp}
		all[2].Backing = []*wire.Agreement{reporting(9, term, withheld), reporting(10, 2, givenUp)}
		all[3].Checkpoints, all[3].Backing = []*wire.OfferedCheckpoint{honest}, []*wire.Agreement{reporting(6, term, honest)}
		all[3].Decision = certified(agree.Accept, 10, term, 3)
	}).Statement
	if !slices.EqualFunc(s.Checkpoints, []*wire.OfferedCheckpoint{misstated, honest, withheld}, func(a, b *wire.OfferedCheckpoint) bool { return proto.Equal(a, b) }) {
		t.Errorf("got %v", s.Checkpoints)
	}
}

func TestALaterRecoveryFromTheSameBackupsUsesLaterTerms(t *testing.T) {
	termAt := func(now time.Time) uint64 { return planAt(t, now).Statement.Term }
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	if first, second := termAt(now), termAt(now.Add(time.Second)); !agree.Supersedes(second, first) || second > 1<<53 {
		t.Errorf("the plans name the terms %d and %d", first, second)
	}
}

func planAt(t *testing.T, clocks time.Time) *recovery.Plan {
	return mustPlan(t, func(all []*wire.RecoveryAccount) {
		for _, a := range all {
			a.Clock = clocks.UnixNano()
		}
		all[3].Clock = math.MaxInt64
	})
}

func TestNoAdminSignsAPlanFromTheFuture(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for ahead, signs := range map[time.Duration]bool{-time.Hour: true, 5 * time.Second: true, time.Hour: false} {
		err := planAt(t, now.Add(ahead)).Sign(keys.Credential(0, identity.Admin), now)
		if (err == nil) != signs || err != nil && !strings.Contains(err.Error(), "clock") {
			t.Errorf("with the brokers ahead by %v: %v", ahead, err)
		}
	}
}

// The admins' clocks were as wrong as the brokers', and no disk keeps a trace of the first recovery.
func TestALaterRecoveryFromTheSameBackupsUsesLaterTermsThoughAllClocksWereAhead(t *testing.T) {
	known.Bug(t)
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	wrong := now.Add(24 * time.Hour)
	first, second := planAt(t, wrong), planAt(t, now.Add(time.Hour))
	if first.Sign(keys.Credential(0, identity.Admin), wrong) == nil && !agree.Supersedes(second.Statement.Term, first.Statement.Term) {
		t.Errorf("the plans name the terms %d and %d", first.Statement.Term, second.Statement.Term)
	}
}
