package server_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
)

// Each fixture is a cluster of four that was stopped in good order, with keys that guard
// nothing else. Beside the brokers' folders, contentsFile has what a client read from it.
const (
	firstFixture = "testdata/format-1.zip"
	// In storesFixture the topic is private, and only stores have its events.
	storesFixture = "testdata/format-3-stores.zip"
	contentsFile  = "contents.txt"
	producerName  = "outbox"
	// round is how many events are sent at a time.
	round = 12
)

func TestDataFoldersOfAnEarlierBuildOpenWhole(t *testing.T) {
	t.Parallel()
	dir := unpackFixture(t, firstFixture)
	for m := range members {
		wantWhole(t, dir, m)
	}
	c := start(t, dir)
	c.wantContents(dir)
	c.upgrade()
	c.wantToGoOnFrom(dir)
}

func TestFoldersOfStoresWithAPrivateTopicOpenWhole(t *testing.T) {
	t.Parallel()
	dir := unpackFixture(t, storesFixture)
	for m := range members {
		wantWhole(t, dir, m)
	}
	c := start(t, dir)
	finding, err := tallylog.Verify(dir.Cluster(), c.readFile(dir, "proof.pem"))
	// No reader signed for its key, so its contents are a claim.
	if check(t, err); finding.Event.Claimed == nil || !strings.HasPrefix(string(finding.Event.Claimed.Key), "early") {
		t.Errorf("the stored proof discloses %+v", finding.Event)
	}
	if finding.Event.Key != nil || finding.Event.Value != nil || !errors.Is(finding.Event.Err, tallylog.ErrUnreadable) {
		t.Errorf("the claim passes for a fact: %+v", finding.Event)
	}
	c.wantContents(dir)
	c.upgrade()
	c.wantToGoOnFrom(dir)
}

func (c *cluster) wantContents(dir devnet.Dir) {
	c.t.Helper()
	if got, want := c.contents(), c.readFile(dir, contentsFile); got != string(want) {
		c.t.Fatalf("the cluster holds\n%s\nbut held\n%s", got, want)
	}
}

func (c *cluster) wantToGoOnFrom(dir devnet.Dir) {
	c.t.Helper()
	c.wantContents(dir)
	if cursor := c.produce("new", 10); cursor != "uncommitted" {
		c.t.Errorf("the producer resumed after %q", cursor)
	}
	if handled := c.work(); handled != 2*round {
		c.t.Errorf("the group handled %d events, want the %d that were uncommitted and the %[2]d new", handled, round)
	}
}

func inspect(t *testing.T, data string) *datadir.Inspection {
	folder, err := disk.OpenDir(data)
	check(t, err)
	found, err := datadir.Inspect(folder, func(int, int) error { return nil })
	check(t, errors.Join(err, folder.Close()))
	return found
}

func wantWhole(t *testing.T, dir devnet.Dir, m int) {
	data := filepath.Join(dir.Member(m), member.DataFolder)
	found := inspect(t, data)
	for _, store := range storesOf(t, dir, m) {
		stored := inspect(t, store.Data)
		found.Loose, found.Problems = found.Loose+stored.Loose, append(found.Problems, stored.Problems...)
	}
	if len(found.Problems) > 0 || found.Events == 0 || found.Loose == 0 || found.Votes.Height <= found.Checkpoint.Height {
		t.Fatalf("%s should be sound, with events before its checkpoint, and bundles and votes after it: %+v", data, found)
	}
}

// unpackFixture renews the certificates, so that the fixture outlives them. They last
// long enough to cover its block time even on a machine whose clock is years before that.
func unpackFixture(t *testing.T, path string) devnet.Dir {
	archive, err := zip.OpenReader(path)
	check(t, err)
	dir := devnet.Dir(t.TempDir())
	check(t, errors.Join(os.CopyFS(string(dir), archive), archive.Close()))
	var brokers []*config.Broker
	for m := range members {
		for _, key := range glob(t, dir.Member(m), "*.key") {
			check(t, os.Chmod(key, 0o600))
		}
		folder, err := member.Open(dir.Member(m))
		check(t, err)
		for _, certificate := range glob(t, folder.Dir, "*.crt") {
			_, err := folder.Renew(certificate, 10*member.DefaultValidity)
			check(t, err)
		}
		cfg, err := config.LoadBroker(dir.Broker(m))
		check(t, err)
		brokers = append(brokers, cfg)
	}
	// Unpacked files are copies, which a broker takes for a backup. These stand for the originals, as a dev folder's do.
	check(t, server.AdoptData(brokers))
	return dir
}

func glob(t *testing.T, dir, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	check(t, err)
	return paths
}

// produce appends a round of events under a cursor, and returns the cursor before it.
func (c *cluster) produce(cursor string, size int) string {
	p, err := c.OpenProducer(c.ctx, producerName)
	check(c.t, err)
	before := p.Cursor()
	events := make([]tallylog.Event, round)
	for i := range events {
		events[i] = tallylog.Event{
			Topic: devnet.Topic, Key: fmt.Append(nil, cursor, i), Value: bytes.Repeat([]byte{byte(i)}, size),
			Headers: []tallylog.Header{{Name: "round", Value: []byte(cursor)}},
		}
	}
	pending, err := p.Send(c.ctx, []byte(cursor), events...)
	check(c.t, err)
	_, err = pending.Wait(c.ctx)
	check(c.t, errors.Join(err, p.Close(c.ctx)))
	return string(before)
}

// work commits every lane to its end, rejects each lane's first event, and counts the rest.
func (c *cluster) work() int {
	var handled atomic.Int64
	worker, err := c.NewWorker(tallylog.WorkerConfig{Group: devnet.Group}, func(_ context.Context, b tallylog.Batch) error {
		if b.Offset == 0 {
			return tallylog.Reject(0, "the first")
		}
		handled.Add(int64(len(b.Events)))
		return nil
	})
	check(c.t, err)
	ctx, leave := context.WithCancel(c.ctx)
	defer leave()
	left := make(chan error, 1)
	go func() { left <- worker.Run(ctx) }()
	c.await(func() (bool, error) {
		group, err := c.DescribeGroup(c.ctx, devnet.Group)
		return err == nil && !slices.ContainsFunc(group.Lanes, func(l tallylog.GroupLane) bool { return l.Committed < l.End }), err
	})
	leave()
	check(c.t, <-left)
	return int(handled.Load())
}

// contents describes all that a client can read, one fact a line.
func (c *cluster) contents() string {
	group, err := c.DescribeGroup(c.ctx, devnet.Group)
	check(c.t, err)
	var facts []string
	for _, l := range group.Lanes {
		facts = append(facts, fmt.Sprintln("lane", l.Lane, l.Epoch, l.Committed, l.End))
	}
	history := tallylog.HistoryFilter{Group: devnet.Group}
	facts = slices.Concat(facts,
		describe(c.t, c.Read(c.ctx, tallylog.Span{Topic: devnet.Topic, UntilEnd: true}), func(r tallylog.Record) string {
			return fmt.Sprintf("event %d %d %q %x %q %s %d %d\n",
				r.Lane, r.Offset, r.Key, sha256.Sum256(r.Value), r.Headers, r.Member, r.Timestamp.UnixNano(), r.Appended.UnixNano())
		}),
		describe(c.t, c.Ledger(c.ctx, history), func(e tallylog.LedgerEntry) string {
			return fmt.Sprintln("commit", e.Height, e.Lane, e.Epoch, e.Worker, e.Member, e.From, e.To)
		}),
		describe(c.t, c.Rejected(c.ctx, history), func(e tallylog.RejectedEvent) string {
			return fmt.Sprintln("rejection", e.Height, e.Lane, e.Offset, e.Reason)
		}),
		describe(c.t, c.Moves(c.ctx, history), func(m tallylog.LaneMove) string {
			return fmt.Sprintln("move", m.Height, m.Lane, m.Epoch, m.Previous, m.Worker, m.Cause)
		}))
	slices.Sort(facts)
	return strings.Join(facts, "")
}

func describe[T any](t *testing.T, values iter.Seq2[T, error], line func(T) string) (lines []string) {
	for value, err := range values {
		check(t, err)
		lines = append(lines, line(value))
	}
	if len(lines) == 0 {
		t.Fatalf("the cluster has no %T", *new(T))
	}
	return lines
}
