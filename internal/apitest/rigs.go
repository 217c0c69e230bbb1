// Package apitest tests the public package from outside, against whole clusters. It exports the rigs that
// it shares with the public package's own tests, which play hostile programs and so need private names.
package apitest

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/payment"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/tallytest"
)

func errorOf[T any](_ T, err error) error { return err }

// SomePayments returns the same samples for the same seed.
func SomePayments(seed uint64, count int) [][]byte {
	return payment.Samples(rand.New(rand.NewPCG(seed, 0)), count)
}

// SendValues does not wait for them to be appended.
func SendValues(t *testing.T, p *tallylog.Producer, values [][]byte) {
	t.Helper()
	for _, value := range values {
		must(t, errorOf(p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: value})))
	}
}

// News returns a function for a holder or reader to call, and one that waits on it for a condition.
func News() (ring func(), until func(func() bool)) {
	rung := make(chan struct{}, 1)
	ring = func() {
		select {
		case rung <- struct{}{}:
		default:
		}
	}
	return ring, func(holds func() bool) {
		for !holds() {
			<-rung
		}
	}
}

// Gives returns the condition that a stream has a value at an offset.
func Gives(s *tallylog.Stream, offset uint64, value string) func() bool {
	return func() bool {
		events, _ := s.Peek(offset)
		return len(events) > 0 && string(events[0].Value) == value
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// FoundedWith starts a cluster of two lanes under any rules, and returns a client with enough approvals.
// Both take work under retired rules too, to leave the history that earlier releases did.
func FoundedWith(t *testing.T, rules identity.Rules, options ...server.Option) *tallylog.Client {
	return asFirstRelease(DialAll(t, RunFounded(t, rules, append(options, takeAnyWork)...)))
}

func takeAnyWork(h *server.Host) { h.Trust.OldestRules = identity.FirstRules }

func asFirstRelease(c *tallylog.Client) *tallylog.Client {
	sdk.Of(c).Core.Trust.OldestRules = identity.FirstRules
	return c
}

// RunFounded starts four brokers that were founded under any rules.
func RunFounded(t *testing.T, rules identity.Rules, options ...server.Option) devnet.Dir {
	return runWithArchive(t, rules, "", options...)
}

func runWithArchive(t *testing.T, rules identity.Rules, archive string, options ...server.Option) devnet.Dir {
	port, ports, err := devnet.ClaimPorts()
	must(t, err)
	dir := devnet.Dir(t.TempDir())
	var brokers sync.WaitGroup
	t.Cleanup(func() {
		brokers.Wait()
		must(t, ports.Close())
	})
	must(t, dir.Lay(devnet.Spec{Rules: rules, Terms: devnet.DefaultTerms(2), Brokers: devnet.Loopback(port, 4)}))
	for member := range 4 {
		settings, err := config.LoadBroker(dir.Broker(member))
		must(t, err)
		settings.Archive = archive
		must(t, server.CreateData(settings))
		brokers.Go(func() {
			if err := madeup.Machine(t).RunBroker(t.Context(), settings, slog.New(slog.DiscardHandler), options...); err != nil {
				t.Error(err)
			}
		})
	}
	return dir
}

// DialAll returns a client that can give every member's approval.
func DialAll(t *testing.T, dir devnet.Dir) *tallylog.Client {
	c, err := tallylog.Dial(t.Context(), dir.Profile(), madeup.Dialer(t))
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

// Carry puts a change in force.
func Carry(t *testing.T, cluster *tallytest.Cluster, change tallylog.Change) {
	admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile(), madeup.Dialer(t))
	must(t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(t.Context(), "", change)
	must(t, err)
}

// ExportFile returns the path of a newly exported cluster file.
func ExportFile(t *testing.T, cluster *tallytest.Cluster) string {
	client := cluster.Client(0)
	defer func() { _ = client.Close() }()
	text, err := client.ClusterFile(t.Context())
	must(t, err)
	path := filepath.Join(t.TempDir(), "cluster.toml")
	must(t, os.WriteFile(path, text, 0o644))
	return path
}

// AppendPayments appends one batch, with the values "lane/index" for indexes in [from, to).
func AppendPayments(t *testing.T, c *tallylog.Client, lanes, from, to int) {
	t.Helper()
	var events []tallylog.Event
	for lane := range lanes {
		for i := from; i < to; i++ {
			events = append(events, tallylog.Event{Topic: tallytest.Topic, Lane: &lane, Value: fmt.Appendf(nil, "%d/%d", lane, i)})
		}
	}
	p, err := c.OpenProducer(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	pending, err := p.Send(t.Context(), nil, events...)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := pending.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// Collect returns the items before the first error.
func Collect[T any](all iter.Seq2[T, error]) (items []T, err error) {
	for item, err := range all {
		if err != nil {
			return items, err
		}
		items = append(items, item)
	}
	return items, nil
}

// Settle works through the events of both lanes, and rejects the one at offset 1 of lane 0.
func Settle(t *testing.T, c *tallylog.Client, end uint64) {
	t.Helper()
	config := tallylog.WorkerConfig{Group: tallytest.Group, MaxBatch: 1, Until: []uint64{end, end}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	left := 2 * end
	config.OnCommit = func(commit tallylog.Commit) {
		if left -= commit.To - commit.From; left == 0 {
			cancel()
		}
	}
	w, err := c.NewWorker(config, func(_ context.Context, b tallylog.Batch) error {
		if b.Lane == 0 && b.Offset == 1 {
			return tallylog.Reject(1, "no such account")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := w.Run(ctx); err != nil {
		t.Fatal(err)
	}
}

// ApplyChanges proposes them, and has members approve in turn until they are applied.
func ApplyChanges(t *testing.T, cluster *tallytest.Cluster, changes ...tallylog.Change) {
	t.Helper()
	p, err := cluster.Client(0).Admin().Propose(t.Context(), "", changes...)
	for member := 1; err == nil && !p.Applied; member++ {
		p, err = cluster.Client(member).Admin().Approve(t.Context(), p.ID)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// JoinAndLeave returns the error of a join to the usual group.
func JoinAndLeave(t *testing.T, c *tallylog.Client) error {
	h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: func() {}, OnEvents: func() {}})
	if err != nil {
		return err
	}
	return h.Close(t.Context())
}

// Upgrade returns once the newest rules are in force.
func Upgrade(t *testing.T, c *tallylog.Client) {
	p, err := c.Admin().Upgrade(t.Context(), "", tallylog.NewestRules)
	must(t, err)
	for version := uint64(0); version < p.Version; {
		described, err := c.DescribeCluster(t.Context())
		must(t, err)
		version = described.Version
	}
}

// Netted is the topic of workers' results.
const Netted = "netted"

// NeverBack fails the test if the only lane steps back, within an epoch, past a call that returned nil.
func NeverBack(t *testing.T, handle tallylog.Handler) tallylog.Handler {
	var next tallylog.Fence
	return func(ctx context.Context, b tallylog.Batch) error {
		if b.Epoch == next.Epoch && b.Offset < next.Offset {
			t.Errorf("offset %d comes after %d in epoch %d", b.Offset, next.Offset-1, b.Epoch)
		}
		err := handle(ctx, b)
		if err == nil {
			next = tallylog.Fence{Epoch: b.Epoch, Offset: b.Offset + uint64(len(b.Events))}
		}
		return err
	}
}

// OneLane starts a cluster whose topic has one lane with these values.
func OneLane(t *testing.T, values ...string) *tallytest.Cluster {
	cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
	p, err := cluster.Client(0).OpenProducer(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	var events []tallylog.Event
	for _, value := range values {
		events = append(events, tallylog.Event{Topic: tallytest.Topic, Value: []byte(value)})
	}
	pending, err := p.Send(t.Context(), nil, events...)
	if err == nil {
		_, err = pending.Wait(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// RunWorker starts a worker. leave ends its context, and result waits for Run.
func RunWorker(t *testing.T, c *tallylog.Client, config tallylog.WorkerConfig, handler tallylog.Handler) (leave func(), result func() error) {
	config.Group = tallytest.Group
	w, err := c.NewWorker(config, handler)
	if err != nil {
		t.Fatal(err)
	}
	ctx, leave := context.WithCancel(t.Context())
	returned := make(chan error, 1)
	go func() { returned <- w.Run(ctx) }()
	return leave, sync.OnceValue(func() error { return <-returned })
}
