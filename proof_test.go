package tallylog_test

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/proof"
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

// Guarantee 5 says that the ledger lists every rejected event, and docs/private-topics.md that a
// reader's own proof of an event that nobody could open has its rejection.
func TestEveryEventThatAWorkerCouldNotOpenIsProvedRejected(t *testing.T) {
	t.Parallel()
	for _, count := range []uint64{16, 20} {
		madeup.Run(t, fmt.Sprint(count), func(t *testing.T) {
			r := newPrivateRig(t)
			for range count {
				r.sendAltered(r.producer, "pay 1000", func(f *lane.Fields) { f.Key[len(f.Key)-1]++ })
			}
			c := r.cluster.Client(0)
			runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
			r.awaitCommitted(c, count)
			for offset := range count {
				listed, err := collect(c.Rejected(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Lane: new(0), Offset: &offset}))
				must(t, err)
				if e := r.proven(0, offset); len(e.Rejections) == 0 || len(listed) == 0 {
					t.Errorf("no worker could open offset %d, yet the ledger has %d rejections of it, and the reader's own proof has %d, beside a commit signed by %x",
						offset, len(listed), len(e.Rejections), e.Commits[0].WorkerKey)
				}
			}
		})
	}
}

func TestAnEventBetweenTwoThatShareARejectionIsNotRejected(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		for range 3 {
			r.sendAltered(r.producer, "x", spoilt)
			r.send("pay 10")
		}
		c := r.cluster.Client(0)
		runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		r.awaitCommitted(c, 6)
		for offset := range uint64(6) {
			listed, err := collect(c.Rejected(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Lane: new(0), Offset: &offset}))
			must(t, err)
			proved := r.proven(0, offset).Rejections
			if !slices.Equal(listed, proved) || len(listed) != int(1-offset%2) || len(listed) > 0 && listed[0].Offset != offset {
				t.Errorf("for offset %d the ledger has %+v, and the proof %+v", offset, listed, proved)
			}
		}
	})
}

// The writer puts a sound envelope around contents that are under a key of its own choice.
func TestAWriterCannotProveContentsThatNoReaderCouldOpen(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		ownKey := slices.Repeat([]byte{7}, 32)
		block, err := aes.NewCipher(ownKey)
		must(t, err)
		gcm, err := cipher.NewGCM(block)
		must(t, err)
		r.sendAltered(r.producer, "", func(f *lane.Fields) {
			hash := proof.Sum(proof.KindEventKey, ownKey)
			contents := (&lane.Fields{Value: []byte("pay 1000")}).AppendContents(nil)
			f.Value = gcm.Seal(slices.Concat(f.Value[:4], hash[:]), make([]byte, gcm.NonceSize()), contents, nil)
		})
		r.wantRead(r.cluster.Client(0), "?")
		r.wantRead(r.cluster.Client(1), "?")

		// The writer may be a reader too, or may have been shown a reader's proof.
		file, err := r.cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		p, _, err := dispute.Decode(file)
		must(t, err)
		p.EventKey = ownKey

		if f, err := tallylog.Verify(filepath.Join(r.folder(2), member.ClusterFile), dispute.EncodeEvent(p)); err == nil && f.Event.Err == nil {
			t.Errorf("the proof holds, and shows the value %q as it would that of any event that the readers had", f.Event.Value)
		}
	})
}

func TestOnlyAnotherReadersWordMakesContentsMoreThanAClaim(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		p, err := r.cluster.Client(0).OpenProducer(t.Context(), "")
		must(t, err)
		r.sendAltered(p, "pay 10", unaltered)
		if e := r.proven(1, 0); e.Err != nil || string(e.Value) != "pay 10" || e.DisclosedBy != "bank-1" || e.Claimed != nil {
			t.Errorf("another reader's proof shows %+v", e)
		}
		wantClaim := func(whose string, e *tallylog.ProvenEvent) {
			if e.Err == nil || e.Value != nil || e.Claimed == nil || string(e.Claimed.Value) != "pay 10" {
				t.Errorf("%s proof shows %+v", whose, e)
			}
		}
		wantClaim("the writer's own", r.proven(0, 0))

		file, err := r.cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		shown, _, err := dispute.Decode(file)
		must(t, err)
		verify := func() (tallylog.Finding, error) { return r.writer.Verify(dispute.EncodeEvent(shown)) }
		shown.Disclosures[0].Signature[0]++
		if _, err := verify(); err == nil {
			t.Error("a forged signature holds")
		}
		outsider, err := config.LoadProfile(r.cluster.Profile(2))
		must(t, err)
		e, err := dispute.EventOf(shown)
		must(t, err)
		shown.Disclosures = nil
		must(t, dispute.Disclose(outsider.Cluster, outsider.Credential, shown, e, private.EventKey(shown.EventKey)))
		f, err := verify()
		must(t, err)
		wantClaim("an outsider's", f.Event)
	})
}

// Two of seven voters may be hostile together, and any reader may be the second.
func TestAWriterAndOneReaderAreNotBelievedAgainstAnotherReader(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRigOf(t, 7)
		file, ctx := filepath.Join(r.folder(2), member.ClusterFile), t.Context()
		r.send("for two")
		proof, err := r.cluster.Client(1).Prove(ctx, tallytest.Topic, 0, 0)
		must(t, err)
		for _, renewer := range []int{1, 2, 3, 0} {
			f, err := tallylog.Verify(file, proof)
			if must(t, err); f.Event.Value != nil || f.Event.Claimed == nil {
				t.Fatalf("before member %d renews it, the proof shows %+v", renewer, f.Event)
			}
			proof, err = r.cluster.Client(renewer).RenewProof(ctx, proof)
			must(t, err)
		}
		f, err := tallylog.Verify(file, proof)
		if must(t, err); string(f.Event.Value) != "for two" || f.Event.DisclosedBy != "bank-1, bank-0" {
			t.Errorf("on both readers' word, the proof shows %+v", f.Event)
		}

		// The file lists other readers, as it does those of a topic that a recovery gave up.
		r.change(tallylog.DeleteGroup(tallytest.Group))
		r.setReaders("bank-3", "bank-4")
		r.send("for one")
		proof, err = r.cluster.Client(4).Prove(ctx, tallytest.Topic, 0, 1)
		must(t, err)
		f, err = tallylog.Verify(file, proof)
		if must(t, err); string(f.Event.Value) != "for one" {
			t.Errorf("on the word of the only other reader, the proof shows %+v", f.Event)
		}
	})
}

func TestASavedClaimIsBelievedOnceItIsRenewedAfterARecovery(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, ctx := newPrivateRigOf(t, 7), t.Context()
		producer, err := r.cluster.Client(0).OpenProducer(ctx, "")
		must(t, err)
		r.sendAltered(producer, "pay 10", unaltered)
		must(t, errors.Join(producer.Close(ctx), r.producer.Close(ctx)))
		file, err := r.cluster.Client(1).Prove(ctx, tallytest.Topic, 0, 0)
		must(t, err)
		p, _, _ := dispute.Decode(file)
		p.Readers = nil // as under the fifth rules
		recoverytest.BackUp(t, r.cluster).Recover()
		file, err = r.cluster.Client(1).RenewProof(ctx, dispute.EncodeEvent(p))
		must(t, err)
		exported := exportFile(t, r.cluster)
		f, err := tallylog.Verify(exported, file)
		if must(t, err); string(f.Event.Value) != "pay 10" {
			t.Errorf("the proof shows %+v", f.Event)
		}
		p, _, _ = dispute.Decode(file)
		p.Readers.Answer.Readership.Keys[0] = nil
		if _, err := tallylog.Verify(exported, dispute.EncodeEvent(p)); err == nil {
			t.Error("it holds with a reader left out")
		}
	})
}

func TestANewExportTakesNoWordOfARevokedOrBannedReader(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("secret")
		folder, err := member.Open(r.folder(1))
		must(t, err)
		credentials, err := folder.BriefAdmin()
		must(t, err)
		thief, err := tallylog.DialWith(t.Context(), tallylog.Credentials(credentials), madeup.Dialer(t))
		must(t, err)
		proof, err := thief.Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, errors.Join(err, thief.Close()))
		want := func(when string, believed bool) {
			f, err := tallylog.Verify(exportFile(t, r.cluster), proof)
			if must(t, err); (f.Event.Value != nil) != believed || (f.Event.Claimed == nil) != believed {
				t.Errorf("%s, the proof shows %+v", when, f.Event)
			}
		}
		r.vote(tallylog.Ban("bank-1", true))
		want("under a ban", false)
		r.vote(tallylog.Ban("bank-1", false))
		want("after it", true)
		key := identity.PublicKey(credentials.Signer.Public().(ed25519.PublicKey))
		must(t, r.cluster.Client(1).Admin().Revoke(t.Context(), key.Serial().String()))
		want("after a revocation", false)
	})
}

// docs/disputes.md lets a rejection be left out only if the worker's member has replaced its CA. Here none has.
func TestAProofCannotShowACommitWithoutItsRejection(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("pay 1000")
		c := r.cluster.Client(0)
		runWorker(t, c, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
			return tallylog.Reject(b.Offset, "no such account")
		})
		r.awaitCommitted(c, 1)
		clusterFile := filepath.Join(r.folder(2), member.ClusterFile)
		file, err := r.cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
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
		c, ctx := foundedWith(t, identity.NewestRules), t.Context()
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
		appendPayments(t, c, 2, 0, 3)
		settle(t, c, 3)
		change(tallylog.DeleteGroup(tallytest.Group))
		wantGroups(0)

		create([]uint64{3, 3})
		wantGroups(0)
		change(tallylog.DeleteGroup(tallytest.Group))

		replayer := create(nil)
		settle(t, c, 3)
		wantGroups(0, replayer)
		change(tallylog.DeleteGroup(tallytest.Group))
		wantGroups(0, replayer)
	})
}

// carry puts a change in force.
func carry(t *testing.T, cluster *tallytest.Cluster, change tallylog.Change) {
	admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile(), madeup.Dialer(t))
	must(t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(t.Context(), "", change)
	must(t, err)
}

// moveAndForget moves bank-3, and removes the admin's note of that, by which a recovery would keep the move.
// It has none if it closed before it had the proof.
func moveAndForget(t *testing.T, cluster *tallytest.Cluster, address string) {
	carry(t, cluster, tallylog.MoveMember("bank-3", address))
	must(t, os.RemoveAll(filepath.Join(filepath.Dir(cluster.AdminProfile()), member.ClusterFile+".newest")))
}

// exportFile returns the path of a newly exported cluster file.
func exportFile(t *testing.T, cluster *tallytest.Cluster) string {
	client := cluster.Client(0)
	defer func() { _ = client.Close() }()
	text, err := client.ClusterFile(t.Context())
	must(t, err)
	path := filepath.Join(t.TempDir(), "cluster.toml")
	must(t, os.WriteFile(path, text, 0o644))
	return path
}

func TestAProofNamesItsOwnTopicThoughTheFileHasAGivenUpOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		backup := recoverytest.BackUp(t, cluster)
		backup.CreateTopic("refunds", 1)
		moveAndForget(t, cluster, "127.0.0.1:1")
		lost := exportFile(t, cluster)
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
		r := newPrivateRig(t)
		r.vote(tallylog.Ban("bank-1", true))
		r.vote(tallylog.MoveMember("bank-1", "127.0.0.1:1"))
		r.change(tallylog.Ban("bank-1", false))
		r.send("secret")
		proof, err := r.cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		finding, err := tallylog.Verify(exportFile(t, r.cluster), proof)
		if must(t, err); string(finding.Event.Value) != "secret" || finding.Event.Err != nil {
			t.Errorf("got %+v", finding.Event)
		}
	})
}

func TestARenewedProofOutlastsMoreChangesOfKeys(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c := cluster.Client(0)
		appendPayments(t, c, 2, 0, 4)
		settle(t, c, 2)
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
