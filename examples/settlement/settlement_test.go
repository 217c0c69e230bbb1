package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

const (
	asProgram      = "SETTLEMENT_TEST_AS_PROGRAM"
	sessionTimeout = 500 * time.Millisecond
	rounds         = 24
)

// TestMain lets the test start its own binary as the settlement program.
func TestMain(m *testing.M) {
	if os.Getenv(asProgram) == "" {
		os.Exit(m.Run())
	}
	main()
}

// job is a producer or worker that a supervisor keeps running.
type job struct {
	t       *testing.T
	args    []string
	process *os.Process
	ended   chan struct{}
}

func (j *job) start() {
	cmd := exec.CommandContext(j.t.Context(), os.Args[0], j.args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), asProgram+"=1"), j.t.Output()
	if err := cmd.Start(); err != nil {
		j.t.Fatal(err)
	}
	ended := make(chan struct{})
	go func() {
		_ = cmd.Wait()
		close(ended)
	}()
	j.t.Cleanup(func() { <-ended }) // the end of the test kills it
	j.process, j.ended = cmd.Process, ended
}

// revive restarts a process that ended by itself, as a producer does if one that was
// frozen as it started wakes and fences it.
func (j *job) revive() {
	select {
	case <-j.ended:
		j.start()
	default:
	}
}

func (j *job) kill() {
	_ = j.process.Kill()
	j.start()
}

// freeze stops the process for longer than its session. The supervisor takes it for
// dead and starts another, and then the first wakes and goes on.
func (j *job) freeze() {
	frozen := j.process
	_ = frozen.Signal(syscall.SIGSTOP)
	time.AfterFunc(2*sessionTimeout, func() {
		_ = frozen.Signal(syscall.SIGCONT)
		time.AfterFunc(sessionTimeout, func() { _ = frozen.Kill() })
	})
	j.start()
}

// clearing is two banks with an outbox and two workers each.
type clearing struct {
	t       *testing.T
	ctx     context.Context
	dir     string
	random  *rand.Rand
	cluster *tallytest.Cluster
	client  *tallylog.Client

	outboxes, books    []*sql.DB
	producers, workers []*job
	paid               int
	owed               map[string]int64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newClearing(t *testing.T, recipe string, booksOf [2]string) *clearing {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	cluster := tallytest.New(t, tallytest.Config{SessionTimeout: sessionTimeout})
	c := &clearing{
		t: t, ctx: ctx, dir: t.TempDir(), random: rand.New(rand.NewPCG(1, 2)),
		cluster: cluster, client: cluster.Client(3), owed: map[string]int64{},
	}
	for _, name := range slices.Compact(slices.Clone(booksOf[:])) {
		c.books = append(c.books, c.open(name))
	}
	for bank, books := range booksOf {
		outbox := fmt.Sprint("outbox-", bank)
		c.outboxes = append(c.outboxes, c.open(outbox))
		c.producers = append(c.producers, c.job(bank, "produce", outbox, outbox))
		c.workers = append(c.workers, c.job(bank, recipe, books), c.job(bank, recipe, books))
	}
	return c
}

func (c *clearing) open(name string) *sql.DB {
	db := must(open(c.ctx, filepath.Join(c.dir, name)))
	c.t.Cleanup(func() { _ = db.Close() })
	return db
}

func (c *clearing) job(bank int, command, db string, more ...string) *job {
	j := &job{t: c.t, args: append([]string{"--profile", c.cluster.Profile(bank), command, filepath.Join(c.dir, db)}, more...)}
	j.start()
	return j
}

// payFor adds payments to the outboxes at a steady pace.
func (c *clearing) payFor(d time.Duration) {
	const step = 5 * time.Millisecond
	for range d / step {
		payer, payee, cents := fmt.Sprint("account-", c.random.IntN(40)), fmt.Sprint("account-", c.random.IntN(40)), 1+c.random.Int64N(99_999)
		if err := pay(c.ctx, c.outboxes[c.paid%2], []string{payer, payee, fmt.Sprint(cents)}); err != nil {
			c.t.Fatal(err)
		}
		c.paid++
		c.owed[payer] -= cents
		c.owed[payee] += cents
		time.Sleep(step)
	}
}

func (c *clearing) await(what string, done func() bool) {
	c.t.Helper()
	for !done() {
		for _, producer := range c.producers {
			producer.revive()
		}
		if sleep(c.ctx, pollPeriod) != nil {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// column joins the one column of a query over all the books.
func (c *clearing) column(query string) (all []string) {
	for _, db := range c.books {
		all = append(all, must(collect(c.ctx, db, func(s *string) []any { return []any{s} }, query))...)
	}
	return all
}

func (c *clearing) progress() (committed, end int) {
	for _, lane := range must(c.client.DescribeGroup(c.ctx, group)).Lanes {
		committed, end = committed+int(lane.Committed), end+int(lane.End)
	}
	return committed, end
}

// churn kills and freezes processes while payments flow. It waits for a commit before
// each fault, so that on a slow machine the faults still land amid real work.
func (c *clearing) churn() {
	for round := range rounds {
		before, _ := c.progress()
		c.await("work goes on", func() bool {
			c.payFor(time.Duration(1+c.random.IntN(100)) * time.Millisecond)
			committed, _ := c.progress()
			return committed > before
		})
		c.payFor(time.Duration(c.random.IntN(150)) * time.Millisecond)
		for _, jobs := range [][]*job{c.producers, c.workers} {
			if victim := jobs[c.random.IntN(len(jobs))]; round%3 == 2 {
				victim.freeze()
			} else {
				victim.kill()
			}
		}
	}
}

func TestEveryPaymentIsAppliedOnceThroughKillsAndFreezes(t *testing.T) {
	for recipe, booksOf := range map[string][2]string{"work-shared": {"books", "books"}, "work-separate": {"books-0", "books-1"}} {
		t.Run(recipe, func(t *testing.T) {
			t.Parallel()
			c := newClearing(t, recipe, booksOf)
			vandal := must(c.client.OpenProducer(c.ctx, ""))
			must(must(vandal.Send(c.ctx, nil, tallylog.Event{Topic: topic, Value: []byte("no payment")})).Wait(c.ctx))
			c.churn()
			c.await("all is settled", func() bool {
				committed, end := c.progress()
				return end > c.paid && committed == end && len(c.column(`SELECT id FROM staged`)) == 0
			})
			c.audit()
		})
	}
}

func (c *clearing) audit() {
	if _, end := c.progress(); end != c.paid+1 {
		c.t.Errorf("the log has %d events for %d payments and one that is none", end, c.paid)
	}
	ids := slices.Sorted(slices.Values(c.column(`SELECT id FROM journal`)))
	if applied, distinct := len(ids), len(slices.Compact(ids)); applied != c.paid || distinct != c.paid {
		c.t.Errorf("%d payments were made, and %d applied, of which %d are distinct", c.paid, applied, distinct)
	}
	got := map[string]int64{}
	for _, db := range c.books {
		for _, b := range must(balances(c.ctx, db)) {
			got[b.account] += b.cents
		}
	}
	if !maps.Equal(got, c.owed) {
		c.t.Errorf("the books say %v, want %v", got, c.owed)
	}
	taken := 0
	for move, err := range c.client.Moves(c.ctx, tallylog.HistoryFilter{Group: group}) {
		if must(move, err).Cause == tallylog.CauseSilence {
			taken++
		}
	}
	if c.t.Logf("%d payments; %d lanes were taken from dead or frozen workers", c.paid, taken); taken == 0 {
		c.t.Error("no fault cost a worker a lane")
	}
}

func TestAWorkerThatLostItsLaneCannotWriteToSharedBooks(t *testing.T) {
	db := must(open(t.Context(), filepath.Join(t.TempDir(), "books #1?.db")))
	defer func() { _ = db.Close() }()
	write := func(epoch, offset uint64) error {
		batch := tallylog.Batch{Fence: tallylog.Fence{Epoch: epoch, Offset: offset}, Events: []tallylog.Record{{Offset: offset}}}
		return transact(t.Context(), db, func(tx *sql.Tx) error {
			return settle(t.Context(), tx, batch, []payment{{Payer: "a", Payee: "b", Cents: 5}})
		})
	}
	if err := errors.Join(write(1, 0), write(2, 0)); err != nil {
		t.Fatal(err)
	}
	if err := write(1, 1); !errors.Is(err, tallylog.ErrFenced) {
		t.Errorf("the old owner got %v", err)
	}
	if got := must(balances(t.Context(), db)); !slices.Equal(got, []balance{{"a", -5}, {"b", 5}}) {
		t.Errorf("the books say %v", got)
	}
}
