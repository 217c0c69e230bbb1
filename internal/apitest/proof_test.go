package apitest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// Two of seven voters may be hostile together, and any reader may be the second.
func TestAWriterAndOneReaderAreNotBelievedAgainstAnotherReader(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRigOf(t, 7)
		file, ctx := filepath.Join(r.Folder(2), member.ClusterFile), t.Context()
		r.Send("for two")
		proof, err := r.Cluster.Client(1).Prove(ctx, tallytest.Topic, 0, 0)
		must(t, err)
		for _, renewer := range []int{1, 2, 3, 0} {
			f, err := tallylog.Verify(file, proof)
			if must(t, err); f.Event.Value != nil || f.Event.Claimed == nil {
				t.Fatalf("before member %d renews it, the proof shows %+v", renewer, f.Event)
			}
			proof, err = r.Cluster.Client(renewer).RenewProof(ctx, proof)
			must(t, err)
		}
		f, err := tallylog.Verify(file, proof)
		if must(t, err); string(f.Event.Value) != "for two" || f.Event.DisclosedBy != "bank-1, bank-0" {
			t.Errorf("on both readers' word, the proof shows %+v", f.Event)
		}

		// The file lists other readers, as it does those of a topic that a recovery gave up.
		r.Change(tallylog.DeleteGroup(tallytest.Group))
		r.SetReaders("bank-3", "bank-4")
		r.Send("for one")
		proof, err = r.Cluster.Client(4).Prove(ctx, tallytest.Topic, 0, 1)
		must(t, err)
		f, err = tallylog.Verify(file, proof)
		if must(t, err); string(f.Event.Value) != "for one" {
			t.Errorf("on the word of the only other reader, the proof shows %+v", f.Event)
		}
	})
}

func TestANewExportTakesNoWordOfARevokedOrBannedReader(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		r.Send("secret")
		folder, err := member.Open(r.Folder(1))
		must(t, err)
		credentials, err := folder.BriefAdmin()
		must(t, err)
		thief, err := tallylog.DialWith(t.Context(), tallylog.Credentials(credentials), madeup.Dialer(t))
		must(t, err)
		proof, err := thief.Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, errors.Join(err, thief.Close()))
		want := func(when string, believed bool) {
			f, err := tallylog.Verify(ExportFile(t, r.Cluster), proof)
			if must(t, err); (f.Event.Value != nil) != believed || (f.Event.Claimed == nil) != believed {
				t.Errorf("%s, the proof shows %+v", when, f.Event)
			}
		}
		Carry(r.T, r.Cluster, tallylog.Ban("bank-1", true))
		want("under a ban", false)
		Carry(r.T, r.Cluster, tallylog.Ban("bank-1", false))
		want("after it", true)
		key := identity.PublicKey(credentials.Signer.Public().(ed25519.PublicKey))
		must(t, r.Cluster.Client(1).Admin().Revoke(t.Context(), key.Serial().String()))
		want("after a revocation", false)
	})
}

// docs/disputes.md lets a rejection be left out only if the worker's member has replaced its CA. Here none has.
func TestAProofCannotShowACommitWithoutItsRejection(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		r.Send("pay 1000")
		c := r.Cluster.Client(0)
		RunWorker(t, c, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
			return tallylog.Reject(b.Offset, "no such account")
		})
		r.AwaitCommitted(c, 1)
		clusterFile := filepath.Join(r.Folder(2), member.ClusterFile)
		file, err := r.Cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		if f, err := tallylog.Verify(clusterFile, file); err != nil || len(f.Event.Commits) != 1 || len(f.Event.Rejections) != 1 {
			t.Fatalf("the whole proof shows %+v, %v", f.Event, err)
		}

		// Whoever has the file can do this, with no key.
		p, _, err := dispute.Decode(file)
		must(t, err)
		p.Requests = nil
		p.Records = slices.DeleteFunc(p.Records, func(page *wire.Attested) bool { return page.Query.GetRecords().Kind == wire.GroupRecord_REJECTION })

		f, err := tallylog.Verify(clusterFile, dispute.EncodeEvent(p))
		if err == nil && len(f.Event.Commits) > 0 && len(f.Event.Rejections) == 0 && len(f.Replaced) == 0 {
			t.Errorf("a rejected %q verifies as committed by a worker of %s, with no rejection and no warning", f.Event.Value, f.Event.Commits[0].Member)
		}

		p.Records = nil
		for range 2 {
			if _, err := tallylog.Verify(clusterFile, dispute.EncodeEvent(p)); err == nil {
				t.Error("the proof holds with its commit and its rejection both cut out")
			}
			p.Event.Query.GetEvent().Records = nil
		}
	})
}

func TestAProofShowsWhatDeletedGroupsDidWithItsEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c, ctx := FoundedWith(t, identity.NewestRules), t.Context()
		change := func(changes ...tallylog.Change) {
			_, err := c.Admin().Propose(ctx, "", changes...)
			must(t, err)
		}
		// The handler rejects this event.
		wantGroups := func(ids ...uint64) {
			t.Helper()
			proof, err := c.Prove(ctx, tallytest.Topic, 0, 1)
			must(t, err)
			found, err := c.Verify(proof)
			must(t, err)
			if e := found.Event; !slices.EqualFunc(e.Commits, ids, func(c tallylog.ProvenCommit, id uint64) bool { return c.GroupID == id }) ||
				!slices.EqualFunc(e.Rejections, ids, func(r tallylog.RejectedEvent, id uint64) bool { return r.GroupID == id }) {
				t.Errorf("for groups %v, the proof shows %+v and %+v", ids, e.Commits, e.Rejections)
			}
		}
		create := func(offsets []uint64) uint64 {
			change(tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}, offsets))
			info, err := c.DescribeGroup(ctx, tallytest.Group)
			must(t, err)
			return info.ID
		}
		AppendPayments(t, c, 2, 0, 3)
		Settle(t, c, 3)
		change(tallylog.DeleteGroup(tallytest.Group))
		wantGroups(0)

		create([]uint64{3, 3})
		wantGroups(0)
		change(tallylog.DeleteGroup(tallytest.Group))

		replayer := create(nil)
		Settle(t, c, 3)
		wantGroups(0, replayer)
		change(tallylog.DeleteGroup(tallytest.Group))
		wantGroups(0, replayer)
	})
}

// moveAndForget moves bank-3, and removes the admin's note of that, by which a recovery would keep the move.
// It has none if it closed before it had the proof.
func moveAndForget(t *testing.T, cluster *tallytest.Cluster, address string) {
	Carry(t, cluster, tallylog.MoveMember("bank-3", address))
	must(t, os.RemoveAll(filepath.Join(filepath.Dir(cluster.AdminProfile()), member.ClusterFile+".newest")))
}

func TestAProofNamesItsOwnTopicThoughTheFileHasAGivenUpOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		backup := recoverytest.BackUp(t, cluster)
		backup.CreateTopic("refunds", 1)
		moveAndForget(t, cluster, "127.0.0.1:1")
		lost := ExportFile(t, cluster)
		backup.Recover()
		backup.CreateTopic("salaries", 1)
		backup.Send("salaries", "pay 9000")
		proof, err := cluster.Client(0).Prove(t.Context(), "salaries", 0, 0)
		must(t, err)
		finding, err := tallylog.Verify(lost, proof)
		if must(t, err); finding.Event.Topic != "salaries" {
			t.Errorf("the event is said to be in %s", finding.Event.Topic)
		}
	})
}

func TestAReaderWhoseBanWasLiftedCanDiscloseAnEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := NewPrivateRig(t)
		Carry(r.T, r.Cluster, tallylog.Ban("bank-1", true))
		Carry(r.T, r.Cluster, tallylog.MoveMember("bank-1", "127.0.0.1:1"))
		r.Change(tallylog.Ban("bank-1", false))
		r.Send("secret")
		proof, err := r.Cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		finding, err := tallylog.Verify(ExportFile(t, r.Cluster), proof)
		if must(t, err); string(finding.Event.Value) != "secret" || finding.Event.Err != nil {
			t.Errorf("got %+v", finding.Event)
		}
	})
}

func TestARenewedProofOutlastsMoreChangesOfKeys(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c := cluster.Client(0)
		AppendPayments(t, c, 2, 0, 4)
		Settle(t, c, 2)
		file, err := c.Prove(t.Context(), tallytest.Topic, 0, 1)
		must(t, err)
		p, _, _ := dispute.Decode(file)
		p.Event.Attestations = p.Event.Attestations[:2]
		worn, last := dispute.EncodeEvent(p), p.Event.Attestations[1].Broker
		if f, err := c.Verify(worn); err != nil || !f.Event.Renew || f.Event.SpareSigners != 0 {
			t.Fatalf("a proof with f+1 signers: %+v, %v", f.Event, err)
		}
		renewed, err := c.RenewProof(t.Context(), worn)
		must(t, err)
		if f, err := c.Verify(renewed); err != nil || f.Event.Renew || len(f.Event.Rejections) != 1 {
			t.Fatalf("the renewed proof: %+v, %v", f.Event, err)
		}

		replaceMember(t, cluster, devnet.MemberName(int(last)))
		for errorOf(c.Verify(worn)) == nil {
			time.Sleep(time.Second)
		}
		if f, err := c.Verify(renewed); err != nil || f.Event.Offset != 1 {
			t.Errorf("after a change of keys: %v", err)
		}
		// Brokers judge for themselves.
		old := &wire.Renewal{Statement: evidence.Attestation(p.Event.Query, p.Event.Answer), Attestations: p.Event.Attestations}
		p, _, _ = dispute.Decode(renewed)
		for what, forged := range map[string]*wire.Renewal{
			"a replaced key":              old,
			"one signature given twice":   {Statement: old.Statement, Attestations: slices.Repeat(old.Attestations[:1], 2)},
			"another answer's signatures": {Statement: evidence.Attestation(p.Event.Query, nil), Attestations: p.Event.Attestations},
		} {
			if _, err := sdk.Of(c).Ask(t.Context(), &wire.Query{Attest: true, Question: &wire.Query_Renew{Renew: forged}}); !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("renewing what rests on %s: %v", what, err)
			}
		}
		must(t, cluster.StopBroker(int(last+1)%4))
		old.Attestations = p.Event.Attestations
		if _, err := sdk.Of(c).Ask(t.Context(), &wire.Query{Attest: true, Question: &wire.Query_Renew{Renew: old}}); err == nil {
			t.Error("brokers that cannot know the present keys have renewed a proof")
		}
	})
}
