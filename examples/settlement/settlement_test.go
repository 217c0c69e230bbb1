package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

const (
	sessionTimeout = 500 * time.Millisecond
	rounds         = 24
	writers        = 4 // of each outbox
)

// notPayments are events that no worker can settle.
var notPayments = []string{"no payment", `{"payer":"\u0000","payee":"b","cents":1}`}

// clearing is two banks with an outbox and two workers each.
type clearing struct {
	t        *testing.T
	ctx      context.Context
	random   *rand.Rand
	postgres *postgres
	cluster  *tallytest.Cluster
	client   *tallylog.Client

	outboxes, books    []*pgxpool.Pool
	producers, workers []*job
}

func newClearing(t *testing.T, recipe string, booksOf [2]string) *clearing {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	cluster := tallytest.New(t, tallytest.Config{SessionTimeout: sessionTimeout})
	c := &clearing{t: t, ctx: ctx, random: rand.New(rand.NewPCG(1, 2)), postgres: startPostgres(t), cluster: cluster, client: cluster.Client(3)}
	for _, name := range slices.Compact(slices.Clone(booksOf[:])) {
		c.books = append(c.books, c.postgres.create(name))
	}
	for bank, books := range booksOf {
		outbox := outboxName(bank)
		c.outboxes = append(c.outboxes, c.postgres.create(outbox))
		c.producers = append(c.producers, c.job(bank, "produce", outbox, outbox))
		c.workers = append(c.workers, c.job(bank, recipe, books), c.job(bank, recipe, books))
	}
	return c
}

func outboxName(bank int) string { return fmt.Sprint("outbox-", bank) }

func (c *clearing) job(bank int, command, db string, more ...string) *job {
	j := &job{t: c.t, args: append([]string{"--profile", c.cluster.Profile(bank), command, c.postgres.url(db)}, more...)}
	j.start()
	return j
}

// startPaying runs writers whose transactions overlap, so that ids commit out of order.
// Each has payers of its own. What a crash makes of a commit, only the outbox can say.
func (c *clearing) startPaying() (stop func()) {
	paying, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	for writer := range writers * len(c.outboxes) {
		running.Go(func() {
			random := rand.New(rand.NewPCG(uint64(writer), 3))
			for sleep(paying, time.Millisecond) == nil {
				p := payment{Payer: fmt.Sprint("account-", writer, "-", random.IntN(5)), Payee: fmt.Sprint("account-", random.IntN(40)), Cents: 1 + random.Int64N(99_999)}
				_ = pgx.BeginFunc(c.ctx, c.outboxes[writer/writers], func(tx pgx.Tx) error {
					defer time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
					return pay(c.ctx, tx, p)
				})
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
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
			committed, _ := c.progress()
			return committed > before
		})
		time.Sleep(time.Duration(c.random.IntN(150)) * time.Millisecond)
		for _, jobs := range [][]*job{c.producers, c.workers} {
			if victim := jobs[c.random.IntN(len(jobs))]; round%3 == 2 {
				victim.freeze()
			} else {
				victim.kill()
			}
		}
		switch broker := round / 8; round % 8 {
		case 1:
			check(c.t, c.cluster.StopBroker(broker))
		case 3:
			c.cluster.StartBroker(broker)
		case 5:
			c.postgres.crash()
			c.postgres.start()
		}
	}
}

func TestEveryPaymentIsAppliedOnceThroughKillsAndFreezes(t *testing.T) {
	for recipe, booksOf := range map[string][2]string{"work-shared": {"books", "books"}, "work-separate": {"books-0", "books-1"}} {
		t.Run(recipe, func(t *testing.T) {
			t.Parallel()
			c := newClearing(t, recipe, booksOf)
			vandal := must(c.client.OpenProducer(c.ctx, ""))
			for _, value := range notPayments {
				must(must(vandal.Send(c.ctx, nil, tallylog.Event{Topic: topic, Value: []byte(value)})).Wait(c.ctx))
			}
			stopPaying := c.startPaying()
			defer stopPaying()
			c.churn()
			stopPaying()

			paid := c.paid()
			c.await("all is settled", func() bool {
				committed, end := c.progress()
				return end >= len(paid)+len(notPayments) && committed == end && len(c.inBooks("staged", "at")) == 0
			})
			c.audit(paid)
		})
	}
}

// paid returns the outboxes' payments, each payer's in the order of paying.
func (c *clearing) paid() (all []payment) {
	for bank, db := range c.outboxes {
		db.Reset() // its idle connections may be from before a crash
		all = append(all, must(collect[payment](c.ctx, db, `SELECT $1 || '/' || id, payer, payee, cents FROM outbox ORDER BY outbox.id`, outboxName(bank)))...)
	}
	return all
}

func (c *clearing) inBooks(table, order string) (all []payment) {
	for _, db := range c.books {
		db.Reset()
		all = append(all, must(collect[payment](c.ctx, db, `SELECT id, payer, payee, cents FROM `+table+` ORDER BY `+order))...)
	}
	return all
}

func byPayer(payments []payment) map[string][]payment {
	lists := map[string][]payment{}
	for _, p := range payments {
		lists[p.Payer] = append(lists[p.Payer], p)
	}
	return lists
}

func (c *clearing) checkBalances(paid []payment) {
	got, owed := map[string]int64{}, map[string]int64{}
	for _, p := range paid {
		owed[p.Payer] -= p.Cents
		owed[p.Payee] += p.Cents
	}
	for _, db := range c.books {
		for _, b := range must(balances(c.ctx, db)) {
			got[b.Account] += b.Cents
		}
	}
	if !maps.Equal(got, owed) {
		c.t.Errorf("the books say %v, want %v", got, owed)
	}
}

func (c *clearing) audit(paid []payment) {
	if _, end := c.progress(); end != len(paid)+len(notPayments) {
		c.t.Errorf("the log has %d events for %d payments and %d that are none", end, len(paid), len(notPayments))
	}
	applied := c.inBooks("journal", "entry")
	times := map[payment]int{}
	for _, p := range applied {
		times[p]++
	}
	if len(applied) != len(paid) || slices.ContainsFunc(paid, func(p payment) bool { return times[p] != 1 }) {
		c.t.Errorf("%d payments were made, and %d applied, of which %d are distinct", len(paid), len(applied), len(times))
	}
	if len(c.books) == 1 && !maps.EqualFunc(byPayer(paid), byPayer(applied), slices.Equal) {
		c.t.Error("some payer's payments were applied out of order")
	}
	c.checkBalances(paid)
	taken := 0
	for move, err := range c.client.Moves(c.ctx, tallylog.HistoryFilter{Group: group}) {
		if must(move, err).Cause == tallylog.CauseSilence {
			taken++
		}
	}
	var overtaken int
	check(c.t, c.outboxes[0].QueryRow(c.ctx,
		`SELECT count(*) FROM (SELECT id < lag(id) OVER (ORDER BY position) AS late FROM outbox) AS rows WHERE late`).Scan(&overtaken))
	c.t.Logf("%d payments; %d of one outbox committed after a higher id was sent; %d lanes were taken from dead or frozen workers", len(paid), overtaken, taken)
	if taken == 0 || overtaken == 0 {
		c.t.Error("the faults missed what they are for")
	}
}
