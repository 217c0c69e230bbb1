package recovery_test

import (
	"bytes"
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
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

var (
	keys = identitytest.New(4, 1)
	now  = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func admin(member wire.MemberID) *identity.Credential { return keys.Credential(member, identity.Admin) }

// planWith has every broker claim block 10, but for what edit changes. The first two are marked.
func planWith(chain *identity.Chain, edit func([]*wire.RecoveryAccount), earlier ...*wire.SignedRecovery) (*recovery.Plan, error) {
	var accounts []*wire.RecoveryAccount
	for id := range byte(4) {
		accounts = append(accounts, &wire.RecoveryAccount{
			Nonce: bytes.Repeat([]byte{id}, identity.NonceSize), Whole: id >= 2, Height: 10, Executable: 10, Clock: now.UnixNano(),
		})
	}
	if edit != nil {
		edit(accounts)
	}
	var signed []*wire.Signed
	for id, a := range accounts {
		if a != nil {
			signed = append(signed, keys.Notary(wire.Seat(id)).Sign(recovery.DomainAccount, a))
		}
	}
	return recovery.NewPlan(chain, signed, earlier...)
}

func mustPlan(t testing.TB, edit func([]*wire.RecoveryAccount), earlier ...*wire.SignedRecovery) *recovery.Plan {
	t.Helper()
	p, err := planWith(identity.NewChain(keys.Cluster), edit, earlier...)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func wantRefusal(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestAPlanNeedsAQuorumOfSoundAccounts(t *testing.T) {
	unproved := wire.Encode(identitytest.Opening(keys.Cluster, control.SerialStep, 5, 5))
	for want, edit := range map[string]func([]*wire.RecoveryAccount){
		"only 2 brokers":   func(all []*wire.RecoveryAccount) { all[0], all[1] = nil, nil },
		"gave no proof of": func(all []*wire.RecoveryAccount) { all[3].Opening = unproved },
	} {
		_, err := planWith(identity.NewChain(keys.Cluster), edit)
		wantRefusal(t, err, want)
	}
}

func TestOneBrokersWordRaisesAPlanAndNoneLowersIt(t *testing.T) {
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[0].Height, all[0].Executable = 12, 12
		all[3].Height, all[3].Executable = 0, 0
	}).Statement
	if s.Height != 12 || s.GiveUp {
		t.Errorf("got %v", s)
	}
}

func TestAPlanGivesUpOnlyBlocksThatNoBrokerCanExecute(t *testing.T) {
	for executable, givesUp := range map[uint64]bool{9: true, 10: false} {
		s := mustPlan(t, func(all []*wire.RecoveryAccount) {
			for _, a := range all {
				a.Executable = 7
			}
			all[1].Executable = executable
		}).Statement
		if s.Height != executable || s.GiveUp != givesUp {
			t.Errorf("one broker can execute block %d, and the plan is %v", executable, s)
		}
	}
}

func TestAPlanDoesNotGoBackToWhatAnEarlierReleasesRecoveryGaveUp(t *testing.T) {
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[2].Term = agree.RecoveryGap + 2
		all[3].Height, all[3].Executable = 50, 50
	}).Statement
	if s.Height != 10 || s.Term != agree.RecoveryGap+2 {
		t.Errorf("got %v", s)
	}
}

func TestALiarCannotCrowdOutAnHonestCheckpointOrAddItsOwn(t *testing.T) {
	offer := func(height, size uint64) *wire.OfferedCheckpoint {
		return &wire.OfferedCheckpoint{Height: height, Hash: bytes.Repeat([]byte{byte(height)}, proof.Size), Size: size}
	}
	reporting := func(c *wire.OfferedCheckpoint) [][]byte {
		block := &wire.Block{}
		for id := range wire.Seat(2) {
			block.Reports = append(block.Reports, keys.Notary(id).Sign(control.DomainReport, &wire.Report{Checkpoint: c.Height, CheckpointHash: c.Hash}))
		}
		return [][]byte{wire.Encode(block)}
	}
	honest, misstated, endless, withheld, forged := offer(5, 100), offer(5, 99), offer(5, 1<<40), offer(8, 200), offer(9, 100)
	s := mustPlan(t, func(all []*wire.RecoveryAccount) {
		all[2].Checkpoints, all[2].Backing = []*wire.OfferedCheckpoint{withheld, misstated, endless, forged, forged}, reporting(withheld)
		all[3].Checkpoints, all[3].Backing = []*wire.OfferedCheckpoint{honest}, reporting(honest)
	}).Statement
	if !slices.EqualFunc(s.Checkpoints, []*wire.OfferedCheckpoint{misstated, honest, withheld}, func(a, b *wire.OfferedCheckpoint) bool { return proto.Equal(a, b) }) {
		t.Errorf("got %v", s.Checkpoints)
	}
}

func TestAPlanSaysThatItKeepsAllOnlyIfLiarsCouldHideNoBlock(t *testing.T) {
	for marked := range 5 {
		p := mustPlan(t, func(all []*wire.RecoveryAccount) {
			for i, a := range all {
				a.Whole = i >= marked
			}
		})
		if got := p.Statement.GetKeepsAll(); got != (marked <= 1) {
			t.Errorf("with %d brokers of 4 marked, it says %v", marked, got)
		}
	}
}
