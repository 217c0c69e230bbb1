package apitest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/steps"
	"github.com/tallyway/tallylog/tallytest"
)

var listArchives = tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Archives = []string{"*"} })

// archiveRig is a folder, and the cluster file of the time at which it was made.
type archiveRig struct {
	*testing.T
	dir, file string
}

func newArchiveRig(t *testing.T, c *tallylog.Client) archiveRig {
	r := archiveRig{t, t.TempDir(), filepath.Join(t.TempDir(), "cluster.toml")}
	text, err := c.ClusterFile(t.Context())
	must(t, errors.Join(err, os.WriteFile(r.file, text, 0o600)))
	return r
}

func (r archiveRig) archiver(c *tallylog.Client, patience time.Duration) *archive.Archiver {
	conn := sdk.Of(c)
	source, err := steps.Open(conn)
	must(r.T, err)
	folder, err := bucket.Open(r.dir, bucket.Access{})
	must(r.T, err)
	return &archive.Archiver{
		Source: source, Bucket: folder, Credential: conn.Core.Credential, Fields: []archive.Field{archive.Key, archive.Header("payee")},
		Keys: func() archive.Keys {
			return archive.Keys{Member: conn.Core.Credential.Member, Held: conn.Profile.ReadingKeys()}
		},
		Parts: 1, Memory: 1 << 30, Patience: patience, Progress: func(archive.Progress) {}, Log: slog.New(slog.NewTextHandler(r.Output(), nil)),
	}
}

func (r archiveRig) catchUp(c *tallylog.Client) {
	r.Helper()
	must(r.T, r.archiver(c, time.Minute).Run(r.Context()))
}

func (r archiveRig) keepRunning(c *tallylog.Client) {
	var running sync.WaitGroup
	a := r.archiver(c, 0)
	running.Go(func() { _ = a.Run(r.Context()) })
	r.Cleanup(running.Wait)
}

func (r archiveRig) open(options ...tallylog.ArchiveOption) *tallylog.Archive {
	a, err := tallylog.OpenArchive(r.dir, r.file, options...)
	must(r.T, err)
	return a
}

func (r archiveRig) verify(options ...tallylog.ArchiveOption) tallylog.ArchivedTopic {
	r.Helper()
	topics, err := r.open(options...).Verify(r.Context(), time.Time{}, nil)
	must(r.T, err)
	return topics[0]
}

// toHead ends a span where the archive does.
func (r archiveRig) toHead(span tallylog.Span) tallylog.Span {
	r.Helper()
	head, err := r.open().Head(r.Context(), span.Topic)
	must(r.T, err)
	span.To = maps.Collect(slices.All(head.Ends))
	return span
}

// wantAsLive requires that the archive gives what the cluster does, which is so many events.
func (r archiveRig) wantAsLive(c *tallylog.Client, count int, span tallylog.Span, options ...tallylog.ArchiveOption) []tallylog.Record {
	r.Helper()
	span.Topic, span.UntilEnd = tallytest.Topic, true
	want, err := Collect(c.Read(r.Context(), span))
	must(r.T, err)
	got, err := Collect(r.open(options...).Read(r.Context(), r.toHead(span)))
	byLane := func(records []tallylog.Record) []tallylog.Record {
		return slices.SortedStableFunc(slices.Values(records), func(a, b tallylog.Record) int { return cmp.Compare(a.Lane, b.Lane) })
	}
	if err != nil || len(got) != count || !reflect.DeepEqual(byLane(got), byLane(want)) {
		r.Fatalf("for %+v the archive gives %d events, and the cluster %d: %v", span, len(got), len(want), err)
	}
	return got
}

func (r archiveRig) prove(lane int, offset uint64, options ...tallylog.ArchiveOption) ([]byte, *tallylog.ProvenEvent) {
	r.Helper()
	proof, err := r.open(options...).Prove(r.Context(), tallytest.Topic, lane, offset)
	must(r.T, err)
	finding, err := tallylog.Verify(r.file, proof)
	must(r.T, err)
	return proof, finding.Event
}

// sendTransfers gives each of ten accounts four payments, and each of four payees ten.
func sendTransfers(t *testing.T, c *tallylog.Client, seed uint64) {
	t.Helper()
	must(t, errorOf(c.DescribeCluster(t.Context())))
	p, err := c.OpenProducer(t.Context(), "")
	must(t, err)
	for i, value := range SomePayments(seed, 40) {
		payee := tallylog.Header{Name: "payee", Value: fmt.Append(nil, "payee-", i%4)}
		must(t, errorOf(p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Key: countedKey(i % 10), Value: value, Headers: []tallylog.Header{payee}})))
	}
	must(t, p.Close(t.Context()))
}

var toOnePayee = tallylog.Span{Header: &tallylog.Header{Name: "payee", Value: []byte("payee-1")}}

func TestAnArchiveReadsAsTheClusterDoesThroughADictionaryASplitAndADeletion(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		ApplyChanges(t, cluster, listArchives)
		r.keepRunning(cluster.Client(1))
		if time.Sleep(70 * time.Second); r.verify().Events != 0 {
			t.Fatal("an empty topic has events")
		}
		sendTransfers(t, c, 1)
		ApplyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, SomePayments(2, 200)))
		time.Sleep(time.Minute)
		between := time.Now().Add(-2 * time.Second)
		sendTransfers(t, c, 3)
		ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 6))
		sendTransfers(t, c, 4)
		time.Sleep(70 * time.Second)

		all := r.wantAsLive(c, 120, tallylog.Span{})
		r.wantAsLive(c, 80, tallylog.Span{Since: between})
		r.wantAsLive(c, 30, toOnePayee)
		for key := range 10 {
			if !slices.IsSortedFunc(r.wantAsLive(c, 12, tallylog.Span{Key: countedKey(key)}), func(a, b tallylog.Record) int { return cmp.Compare(a.Session, b.Session) }) {
				t.Errorf("the events of key %d are out of order", key)
			}
		}
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group))
		sendTransfers(t, c, 5)
		ApplyChanges(t, cluster, tallylog.DeleteTopic(tallytest.Topic))
		time.Sleep(130 * time.Second)
		if _, e := r.prove(all[119].Lane, all[119].Offset); !bytes.Equal(e.Value, all[119].Value) || r.verify().Events != 160 {
			t.Errorf("it has %+v, and proves %+v", r.verify(), e)
		}
		ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(t *tallylog.TopicConfig) { t.Archives = nil }))
		var crowd []tallylog.Change
		for i := range identity.MaxTopics {
			crowd = append(crowd, tallylog.CreateTopic(everyones(fmt.Sprint("new-", i), 1)))
		}
		ApplyChanges(t, cluster, crowd...)
		time.Sleep(70 * time.Second)
		if _, e := r.prove(all[119].Lane, all[119].Offset); !bytes.Equal(e.Value, all[119].Value) || r.verify().Events != 160 {
			t.Errorf("once the cluster has forgotten the topic, it has %+v, and proves %+v", r.verify(), e)
		}
	})
}

func TestAProofFromAnArchiveShowsWhatALiveOneDoesAndHidesNoRejection(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		ApplyChanges(t, cluster, listArchives)
		AppendPayments(t, c, 2, 0, 70)
		time.Sleep(70 * time.Second) // so that the commits are in a later step
		Settle(t, c, 66)
		r.catchUp(c)
		for _, offset := range []uint64{0, 1, 2, 63, 64, 65, 66} {
			live, err := c.Prove(t.Context(), tallytest.Topic, 0, offset)
			must(t, err)
			want, err := c.Verify(live)
			must(t, err)
			if _, got := r.prove(0, offset); !reflect.DeepEqual(got, want.Event) || len(got.Commits) == 0 != (offset == 66) || len(got.Rejections) == 1 != (offset == 1) {
				t.Errorf("the archive proves %+v, and the cluster %+v", got, want.Event)
			}
		}
		proof, _ := r.prove(0, 1)
		renewed, err := c.RenewProof(t.Context(), proof)
		must(t, errors.Join(err, errorOf(tallylog.Verify(r.file, renewed))))
		p, _, _ := dispute.Decode(proof)
		p.Event.Answer.Event.InputTopic = &wire.Topic{Id: 9, Name: "forged"}
		if e, err := dispute.VerifyEvent(sdk.Of(c).Cluster(), p); err != nil || e.TopicName(sdk.Of(c).Cluster(), 9) != "#9" {
			t.Errorf("a name that no broker has signed is believed: %v", err)
		}
		commit := p.Sealed.Commits[0]
		p.Requests, commit.Leaves, commit.Paths = nil, commit.Leaves[:1], commit.Paths[:1]
		if _, err := tallylog.Verify(r.file, dispute.EncodeEvent(p)); err == nil {
			t.Error("a proof holds without its rejection")
		}
	})
}

// No signature in such a proof covers which commits it has.
func TestNoCommitCanBeCutOutOfAProofFromAnArchive(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		ApplyChanges(t, cluster, listArchives)
		AppendPayments(t, c, 2, 0, 70)
		Settle(t, c, 66)
		r.catchUp(c)
		proof, whole := r.prove(0, 1)
		p, _, _ := dispute.Decode(proof)
		p.Requests, p.Sealed.Commits = nil, nil
		if cut, err := tallylog.Verify(r.file, dispute.EncodeEvent(p)); err == nil && len(cut.Event.Commits) < len(whole.Commits) {
			t.Error("a proof holds without its commit")
		}
	})
}

func TestAPrivateTopicStaysPrivateInAnArchive(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		p := NewPrivateRig(t)
		reader, as := p.Cluster.Client(0), func(m int) tallylog.ArchiveOption { return tallylog.WithProfile(p.Cluster.Profile(m)) }
		p.Change(listArchives)
		sendTransfers(t, p.Writer, 1)
		p.SetReaders("bank-0", "bank-1", "bank-2")
		sendTransfers(t, p.Writer, 2)
		for _, keeper := range []int{0, 3} { // which is no reader
			r := newArchiveRig(t, reader)
			r.catchUp(p.Cluster.Client(keeper))
			must(t, fs.WalkDir(os.DirFS(r.dir), ".", func(name string, _ fs.DirEntry, err error) error {
				if b, _ := os.ReadFile(filepath.Join(r.dir, name)); bytes.Contains(b, []byte("acct-")) || bytes.Contains(b, []byte("payee-")) {
					t.Errorf("%s shows an event", name)
				}
				return err
			}))
			for member := range 2 {
				r.wantAsLive(reader, 8, tallylog.Span{Key: countedKey(3)}, as(member))
				r.wantAsLive(reader, 20, toOnePayee, as(member))
			}
			if err := firstError(r.open().Read(t.Context(), r.toHead(tallylog.Span{Topic: tallytest.Topic, Key: countedKey(3)}))); !errors.Is(err, tallylog.ErrNoReadingKey) {
				t.Errorf("a search with no key: %v", err)
			}
			absent, _ := Collect(r.open(as(0)).ReadBatches(t.Context(), r.toHead(tallylog.Span{Topic: tallytest.Topic, Key: []byte("nobody")})))
			if len(absent) == 0 != (keeper == 0) || r.verify(as(0)).Unchecked > 0 || r.verify().Unchecked > 0 != (keeper == 0) {
				t.Errorf("member %d's index leaves %d runs to search, and gives %+v", keeper, len(absent), r.verify())
			}
			_, closed := r.prove(0, 41)
			if _, opened := r.prove(0, 41, as(1)); closed.Err == nil || string(opened.Key) != "acct-1" || opened.DisclosedBy != "bank-1" {
				t.Errorf("its proofs show %+v and %+v", closed, opened)
			}
		}
	})
}

func TestAnArchiveGoesOnFromWhatARecoveryKept(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		r := newArchiveRig(t, cluster.Client(0))
		ApplyChanges(t, cluster, listArchives, tallylog.AddDictionary(tallytest.Topic, SomePayments(1, 200)))
		sendTransfers(t, cluster.Client(0), 2)
		r.catchUp(cluster.Client(0))
		backup := recoverytest.BackUp(t, cluster)
		for i := range uint64(2) { // the second history has other events and another dictionary, under the same numbers
			ApplyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, SomePayments(3+i, 200)))
			sendTransfers(t, cluster.Client(0), 5+i)
			if r.catchUp(cluster.Client(0)); i == 0 {
				backup.Recover()
				r.file = ExportFile(t, cluster)
				if _, err := r.open().Verify(t.Context(), time.Time{}, nil); !errors.Is(err, archive.ErrOutOfDate) {
					t.Errorf("a head of blocks that were given up: %v", err)
				}
			}
		}
		all := r.wantAsLive(cluster.Client(0), 80, tallylog.Span{})
		for _, offset := range []uint64{0, 79} {
			if _, e := r.prove(0, offset); !bytes.Equal(e.Value, all[offset].Value) {
				t.Errorf("it proves %+v", e)
			}
		}
		stored, _ := filepath.Glob(r.dir + "/*/steps/*/*")
		if heads, _ := filepath.Glob(r.dir + "/*/head*"); len(heads) != 2 || uint64(len(stored)) <= r.verify().Steps {
			t.Errorf("it has %v and %v", heads, stored)
		}
	})
}

func TestATopicThatHasUnlistedAnArchiveNeedReachNoLaterTime(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		head := filepath.Join(r.dir, tallytest.Topic, "head")
		ApplyChanges(t, cluster, listArchives)
		var heads [][]byte
		var through time.Time
		for i, members := range [][]string{{"bank-0"}, {"bank-1"}, {"bank-0"}, {}} {
			ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Archives = members }))
			through = time.Now()
			sendTransfers(t, c, uint64(i))
			r.catchUp(c)
			must(t, errorOf(r.open().Verify(t.Context(), through, nil)))
			stored, err := os.ReadFile(head)
			must(t, err)
			heads = append(heads, stored)
		}
		for i, old := range heads[:3] {
			must(t, os.WriteFile(head, old, 0o600))
			if _, err := r.open().Verify(t.Context(), through, nil); err == nil || !strings.Contains(err.Error(), "reaches only") {
				t.Errorf("with head %d put back: %v", i, err)
			}
		}
	})
}

func TestAnUnlistingExcusesNothingThatAnArchiveOwed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		c := cluster.Client(0)
		dead, late := newArchiveRig(t, c), newArchiveRig(t, c)
		ApplyChanges(t, cluster, listArchives)
		dead.catchUp(c)
		sendTransfers(t, c, 1)
		time.Sleep(6 * time.Minute)
		late.catchUp(cluster.Client(1))
		sendTransfers(t, c, 2)
		listed := time.Now()
		time.Sleep(time.Second)
		ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Archives = []string{"bank-2"} }))
		unlisted := time.Now()
		dead.catchUp(c)
		late.catchUp(cluster.Client(1))
		for name, err := range map[string]error{
			"one that had long stopped":     errorOf(dead.open().Verify(t.Context(), unlisted, nil)),
			"a time at which it was listed": errorOf(late.open().Verify(t.Context(), listed, nil)),
		} {
			if err == nil || !strings.Contains(err.Error(), "reaches only") {
				t.Errorf("%s: %v", name, err)
			}
		}
		must(t, errorOf(late.open().Verify(t.Context(), unlisted, nil)))
	})
}

func TestAnArchiverCannotPassOffKeptStepsAsGivenUp(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		c := cluster.Client(0)
		r, conn := newArchiveRig(t, c), sdk.Of(c)
		ApplyChanges(t, cluster, listArchives)
		for step := range uint64(2) {
			sendTransfers(t, c, step)
			r.catchUp(c)
		}
		firstEra := conn.Cluster()
		recoverytest.BackUp(t, cluster).Recover()
		r.file = ExportFile(t, cluster)
		r.verify()

		path, signed, head := filepath.Join(r.dir, tallytest.Topic, "head"), &wire.ArchiveSigned{}, &wire.ArchiveHead{}
		stored, err := os.ReadFile(path)
		must(t, errors.Join(err, wire.Decode(stored, signed)))
		must(t, wire.Decode(signed.Body, head))
		head.First, head.Indexes, head.Origin.Height = 1, nil, 1<<40
		signed.Body = wire.Encode(head)
		signed.Signature, err = firstEra.Sign(conn.Core.Credential.Current().Signer, "tallylog/archive-head/1", signed.Body)
		must(t, errors.Join(err, os.WriteFile(path, wire.Encode(signed), 0o600)))
		if topics, err := r.open().Verify(t.Context(), time.Time{}, nil); err == nil || len(topics) != 1 {
			t.Errorf("without its first step it has %+v: %v", topics, err)
		}
	})
}

func TestAnArchiveIsSoundOnceARecoveryHasGivenUpItsTopicOrItsListing(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		r := newArchiveRig(t, cluster.Client(0))
		sendTransfers(t, cluster.Client(0), 1)
		time.Sleep(70 * time.Second)
		backup := recoverytest.BackUp(t, cluster)
		create := func(name string) tallylog.Change {
			all := []string{"*"}
			return tallylog.CreateTopic(tallylog.TopicConfig{Name: name, Lanes: 1, Writers: all, Readers: all, Archives: all})
		}
		ApplyChanges(t, cluster, listArchives, create("quiet"), create("refunds"))
		backup.Send("refunds", "given up")
		backup.Send(tallytest.Topic, "given up")
		time.Sleep(70 * time.Second)
		r.catchUp(cluster.Client(0))
		backup.Recover()
		r.file = ExportFile(t, cluster)
		want := func(events string) {
			t.Helper()
			through := time.Now()
			time.Sleep(70 * time.Second)
			r.catchUp(cluster.Client(0))
			topics, err := r.open().Verify(t.Context(), through, nil)
			var got string
			for _, topic := range topics {
				got += fmt.Sprintln(topic.Topic, topic.Events, topic.GivenUp)
			}
			if err != nil || got != events {
				t.Fatalf("it has %s: %v", got, err)
			}
		}
		want("payments 40 false\nquiet 0 true\nrefunds 0 true\n")
		if records, err := Collect(r.open().Read(t.Context(), tallylog.Span{Topic: "refunds"})); err == nil || errors.Is(err, tallylog.ErrInvalid) { // which is for its lack of an end
			t.Errorf("a reader gets %v", records)
		}
		ApplyChanges(t, cluster, create("refunds"))
		backup.Send("refunds", "one", "two")
		want("payments 40 false\nquiet 0 true\nrefunds 2 false\n")
	})
}

func TestARunningArchiverFollowsARecovery(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		r := newArchiveRig(t, cluster.Client(0))
		ApplyChanges(t, cluster, listArchives)
		backup := recoverytest.BackUp(t, cluster)
		r.keepRunning(cluster.Client(0))
		backup.Send(tallytest.Topic, "given up", "as well")
		if time.Sleep(75 * time.Second); r.verify().Events != 2 {
			t.Fatalf("it has %+v", r.verify())
		}
		backup.Recover()
		backup.Send(tallytest.Topic, "kept")
		time.Sleep(90 * time.Second)
		r.wantAsLive(cluster.Client(1), 1, tallylog.Span{})
	})
}

func TestHistoryFromBeforeTheFifthRulesIsArchivedButNotProved(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := FoundedWith(t, identity.FourthRules)
		r := newArchiveRig(t, c)
		sendTransfers(t, c, 1)
		time.Sleep(70 * time.Second)
		sendTransfers(t, c, 2)
		Upgrade(t, c)
		must(t, errorOf(c.Admin().Propose(t.Context(), "", listArchives)))
		r.catchUp(c)
		r.wantAsLive(c, 80, tallylog.Span{})
		sendTransfers(t, c, 3)
		r.catchUp(c)
		events := r.wantAsLive(c, 12, tallylog.Span{Key: countedKey(1)})
		r.prove(events[11].Lane, events[11].Offset)
		if _, err := r.open().Prove(t.Context(), tallytest.Topic, 0, 0); r.verify().Events != 120 || err == nil || !strings.Contains(err.Error(), "before version 5") {
			t.Errorf("it has %+v, and a proof of an early event gives %v", r.verify(), err)
		}
		lists, _ := filepath.Glob(r.dir + "/*/tiles/early-*")
		must(t, os.Truncate(lists[0], 100))
		if _, err := r.open().Verify(t.Context(), time.Time{}, nil); !errors.Is(err, archive.ErrChanged) {
			t.Errorf("a damaged list of early seals: %v", err)
		}
	})
}

func TestBrokersAnswerFromTheirArchiveAsTheyDidFromTheirDisks(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ctx, dir := t.Context(), t.TempDir()
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2, Archive: dir})
		c, r := cluster.Client(0), archiveRig{T: t, dir: dir}
		ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Archives = []string{"bank-0"} }))
		r.keepRunning(c)
		began := time.Now()
		AppendPayments(t, c, 2, 0, 5)
		time.Sleep(70 * time.Second)
		Settle(t, c, 4)
		ApplyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, SomePayments(2, 200)), tallylog.DeleteGroup(tallytest.Group))
		sendTransfers(t, c, 1)
		time.Sleep(2 * time.Second)
		withinAStep := time.Now()
		time.Sleep(2 * time.Second)
		ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 6))
		sendTransfers(t, c, 2)

		answers := func() (all []string) {
			for count, span := range map[int]tallylog.Span{90: {Since: began}, 40: {Since: withinAStep}, 8: {Since: began, Key: countedKey(3)}} {
				span.Topic, span.UntilEnd = tallytest.Topic, true
				records, err := Collect(c.Read(ctx, span))
				if err != nil || len(records) != count {
					t.Fatalf("%+v gives %d events: %v", span, len(records), err)
				}
				for _, e := range records {
					answer := []any{e}
					if span.Key != nil || e.Lane == 0 && e.Offset < 5 { // packed, moved, committed and rejected ones
						proof, err := c.Prove(ctx, tallytest.Topic, e.Lane, e.Offset)
						must(t, err)
						finding, err := c.Verify(proof)
						must(t, err)
						answer = append(answer, finding.Event)
					}
					text, err := json.Marshal(answer)
					must(t, err)
					all = append(all, string(text))
				}
			}
			slices.Sort(all)
			return all
		}
		want := answers()
		ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 8 * time.Second }))
		time.Sleep(20 * time.Second)
		must(t, cluster.StopBroker(3))
		if kept, err := Collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, UntilEnd: true})); err != nil || len(kept) > 0 {
			t.Fatalf("%d events are still kept: %v", len(kept), err)
		}
		for i, got := range answers() {
			if got != want[i] {
				t.Fatalf("the archive gives %s, and the disks gave %s", got, want[i])
			}
		}
	})
}

func TestTheHeadOfAnUnlistedTopicComesBack(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		head := filepath.Join(r.dir, tallytest.Topic, "head")
		for i, members := range [][]string{{"*"}, {"bank-0"}, {}} {
			ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.Archives = members }))
			sendTransfers(t, c, uint64(i))
			r.catchUp(c)
			must(t, os.Link(head, fmt.Sprint(head, i)))
		}
		for _, lose := range []func() error{func() error { return os.Remove(head) }, func() error { return os.Rename(head+"0", head) }} {
			must(t, lose())
			if r.catchUp(c); r.verify().Events != 80 {
				t.Errorf("it has %+v", r.verify())
			}
		}
		must(t, errors.Join(os.Remove(head), os.Remove(head+"-spare")))
		if err := r.archiver(c, time.Second).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "head is missing") {
			t.Errorf("with no head to put back, the run gave %v", err)
		}
	})
}

func TestACopyKeepsAHeadThatHasGivenUpSteps(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		source, mirror := newArchiveRig(t, cluster.Client(0)), newArchiveRig(t, cluster.Client(0))
		ApplyChanges(t, cluster, listArchives)
		mirror.addSteps(cluster.Client(0), 1)
		backup := recoverytest.BackUp(t, cluster)
		mirror.addSteps(cluster.Client(0), 1)
		backup.Recover()
		source.addSteps(cluster.Client(0), 1)
		a := source.archiver(cluster.Client(0), 0)
		chain, err := a.Source.Chain(t.Context())
		must(t, err)
		copied, faults := archive.Copy(t.Context(), a.Bucket, mirror.archiver(cluster.Client(0), 0).Bucket, chain, nil)
		if kept, _ := filepath.Glob(mirror.dir + "/*/head-given-up-*"); len(faults) > 0 || !copied[0].Head || len(kept) != 1 {
			t.Errorf("it copied %+v, and kept %v: %v", copied, kept, faults)
		}
	})
}

func TestBrokersServeTheArchivedStepsBesideALostOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := archiveRig{T: t, dir: t.TempDir()}
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1, Archive: r.dir})
		c := cluster.Client(0)
		brief := tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 4 * time.Second })
		ApplyChanges(t, cluster, archiveFor(0, "bank-0"), brief, tallylog.DeleteGroup(tallytest.Group))
		r.addSteps(c, 3)
		time.Sleep(5 * time.Second)
		r.catchUp(c) // which lets the expired steps go
		time.Sleep(5 * time.Second)
		steps, _ := filepath.Glob(r.dir + "/*/steps/*/*")
		must(t, os.Remove(steps[len(steps)-2]))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		got, err := Collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, From: map[int]uint64{0: 0}, To: map[int]uint64{0: 39}}))
		if err != nil || len(got) != 39 {
			t.Errorf("the first step gives %d events: %v", len(got), err)
		}
	})
}
