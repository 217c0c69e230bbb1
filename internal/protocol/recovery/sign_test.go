package recovery_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

func signedBy(t testing.TB, p *recovery.Plan, members ...wire.MemberID) *recovery.Plan {
	t.Helper()
	for _, member := range members {
		if err := p.Sign(admin(member), now); err != nil {
			t.Fatal(err)
		}
	}
	return p
}

func authorised(files ...[]byte) error {
	p, err := recovery.ParseFile(identity.NewChain(keys.Cluster), slices.Concat(files...))
	if err != nil {
		return err
	}
	return recovery.Authorised(keys.Cluster, p.Signed(now), now)
}

func TestOnlyDistinctMembersAdminsCountInJoinedCopies(t *testing.T) {
	first, second := signedBy(t, mustPlan(t, nil), 0).File(), signedBy(t, mustPlan(t, nil), 1).File()
	if err := authorised(first, second, signedBy(t, mustPlan(t, nil), 3).File()); err != nil {
		t.Error(err)
	}
	other := signedBy(t, mustPlan(t, func(all []*wire.RecoveryAccount) { all[3] = nil }), 2).File()
	_, otherSignature := pem.Decode(other)
	for name, third := range map[string][]byte{"a member twice": second, "another plan": other, "another plan's signature": otherSignature} {
		if authorised(first, second, third) == nil {
			t.Errorf("%s counted", name)
		}
	}
	if mustPlan(t, nil).Sign(keys.Credential(2, identity.Broker), now) == nil {
		t.Error("a broker's certificate signed")
	}
}

func TestCopiesThatAnEditorSavedCanBeJoined(t *testing.T) {
	for _, mark := range []string{"", "\ufeff"} {
		var joined []byte
		for member := range wire.MemberID(3) {
			joined = append(append(joined, mark...), bytes.TrimSpace(signedBy(t, mustPlan(t, nil), member).File())...)
		}
		if err := authorised(joined); err != nil {
			t.Error(err)
		}
	}
}

// The last change of members came during a ban, so every cluster file has that ban for good.
func TestABanInAClusterFileKeepsNobodyFromSigning(t *testing.T) {
	next := control.Unchanged(keys.Cluster)
	next.Members[2].Banned = true
	filed, err := keys.Cluster.Next(next)
	if err != nil {
		t.Fatal(err)
	}
	p, err := planWith(identity.NewChain(filed), nil)
	if err == nil {
		err = recovery.Authorised(filed, signedBy(t, p, 0, 1, 2).Signed(now), now)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestAnAdminWithNewerKeysRefusesAPlanThatLacksThem(t *testing.T) {
	c := controltest.New(keys)
	c.Decide(nil, c.Change(func(c *wire.Cluster) { c.Members[3].BrokerKey = keys.Key("new").Public().(ed25519.PublicKey) })...)
	newest, err := identity.NewChain(keys.Cluster).Follow(identity.Links(c.Proofs()...)...)
	if err != nil {
		t.Fatal(err)
	}
	_, err = recovery.ParseFile(newest, mustPlan(t, nil).File())
	wantRefusal(t, err, "that the plan lacks")
	_, err = planWith(newest, nil)
	wantRefusal(t, err, "current key")

	p, err := planWith(newest, func(all []*wire.RecoveryAccount) { all[3] = nil })
	if err != nil {
		t.Fatal(err)
	}
	for _, known := range []*identity.Chain{identity.NewChain(keys.Cluster), newest} {
		if read, err := recovery.ParseFile(known, p.File()); err != nil || read.Fingerprint() != p.Fingerprint() {
			t.Errorf("admins with the first and the newest cluster file sign different statements (error %v)", err)
		}
	}
}

func planAt(t *testing.T, clocks time.Time, earlier ...*wire.SignedRecovery) *recovery.Plan {
	return mustPlan(t, func(all []*wire.RecoveryAccount) {
		for _, a := range all {
			a.Clock = clocks.UnixNano()
		}
		all[3].Clock = math.MaxInt64
	}, earlier...)
}

func TestALaterRecoveryFromTheSameBackupsHasAHigherSerialWithoutAnyRecord(t *testing.T) {
	first, second := planAt(t, now).Statement.Serial, planAt(t, now.Add(2*time.Hour)).Statement.Serial
	if second < first+control.SerialStep || second > 1<<53 {
		t.Errorf("the plans have the serials %d and %d", first, second)
	}
}

// The admins' clocks were as wrong as the brokers', and no disk keeps a trace of the first recovery.
func TestALaterRecoveryFromTheSameBackupsHasAHigherSerialThoughAllClocksWereAhead(t *testing.T) {
	wrong := now.AddDate(0, 2, 0)
	first := planAt(t, wrong)
	var records []byte
	for member := range wire.MemberID(3) {
		own := planAt(t, wrong)
		if err := own.Sign(admin(member), wrong); err != nil {
			t.Fatal(err)
		}
		records = append(records, recovery.Record(own.Signed(wrong))...)
	}
	record, err := recovery.ParseRecord(records)
	if err != nil {
		t.Fatal(err)
	}
	if err := planAt(t, now).Sign(admin(2), now, record); !errors.Is(err, recovery.ErrOvertaken) {
		t.Errorf("an admin of the first plan signs one that knows nothing of it: %v", err)
	}
	second := planAt(t, now, record)
	if err := errors.Join(second.Sign(admin(2), now, record), second.Sign(admin(3), now)); err != nil || second.Statement.Serial < first.Statement.Serial+control.SerialStep {
		t.Errorf("the plans have the serials %d and %d (error %v)", first.Statement.Serial, second.Statement.Serial, err)
	}
}

// That release kept no record. Ids start above its term, and so does the era that an upgrade may have opened unseen.
func TestAPlanPassesTheTermOfAnEarlierReleasesRecoveryThoughItsClocksWereAhead(t *testing.T) {
	term := agree.TermAt(now.AddDate(0, 2, 0))
	for claims, passes := range []bool{false, false, true} {
		p := signedBy(t, mustPlan(t, func(all []*wire.RecoveryAccount) {
			for _, a := range all[:claims] {
				a.Term = term
			}
		}), 0)
		if serial := p.Statement.Serial; serial >= term+control.SerialStep != passes {
			t.Errorf("%d brokers claim the term %d, and the serial is %d", claims, term, serial)
		}
	}
}

func TestNoAuthorCanUseUpTheSerials(t *testing.T) {
	wantRefusal(t, planAt(t, now.AddDate(1, 0, 0)).Sign(admin(0), now), "clocks")
	forged := planAt(t, now.AddDate(1, 0, 0))
	if err := forged.Sign(admin(3), now.AddDate(1, 0, 0)); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, planAt(t, now, forged.Signed(now)).Sign(admin(0), now), "far above")
	honest := mustPlan(t, nil)
	if p := mustPlan(t, func(all []*wire.RecoveryAccount) { all[3].Plan = forged.Signed(now) }); p.Fingerprint() != honest.Fingerprint() {
		t.Errorf("a liar's account led to %v", p.Statement)
	}
}

func TestAnAdminWhoseFileHasAChangeOfKeysAndThenAnEraReadsTheNextPlan(t *testing.T) {
	c := controltest.New(keys)
	c.Decide(nil, c.Change(func(c *wire.Cluster) { c.Members[3].Address = "moved:1" })...)
	links := identity.Links(c.Proofs()...)
	moved := c.State.Cluster()
	links = append(links, identitytest.Certify(moved, identitytest.Opening(moved, control.SerialStep, 2, 2), keys.Notaries()...))
	chain, err := identity.NewChain(keys.Cluster).Follow(links...)
	if err != nil {
		t.Fatal(err)
	}
	p, err := planWith(chain, nil)
	if err == nil {
		_, err = recovery.ParseFile(chain, p.File())
	}
	if err != nil {
		t.Error(err)
	}
}

// FuzzFiles replaces one block of a signed plan or of its record. It also tries the bytes as a whole file.
func FuzzFiles(f *testing.F) {
	sound := signedBy(f, mustPlan(f, nil), 0, 1, 2)
	var blocks []pem.Block
	for block, rest := pem.Decode(append(sound.File(), recovery.Record(sound.Signed(now))...)); block != nil; block, rest = pem.Decode(rest) {
		f.Add(uint8(len(blocks)), block.Bytes)
		blocks = append(blocks, *block)
	}
	f.Add(uint8(0), sound.File())
	f.Fuzz(func(t *testing.T, which uint8, content []byte) {
		var texts [][]byte
		for i, block := range blocks {
			if i == int(which)%len(blocks) {
				block.Bytes = content
			}
			texts = append(texts, pem.EncodeToMemory(&block))
		}
		last := len(texts) - 1
		for _, file := range [][]byte{slices.Concat(texts[:last]...), texts[last], content} {
			signed, _ := recovery.ParseRecord(file)
			if p, err := recovery.ParseFile(identity.NewChain(keys.Cluster), file); err == nil {
				signed = p.Signed(now)
			}
			if signed != nil && recovery.Authorised(keys.Cluster, signed, now) == nil && !bytes.Equal(signed.Statement, sound.Signed(now).Statement) {
				t.Error("a plan that no admin signed is authorised")
			}
		}
	})
}
