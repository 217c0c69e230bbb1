package main

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// beforeQuery is called with each statement, and so can make a database slow to answer it.
type beforeQuery func(sql string)

func (f beforeQuery) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	f(query.SQL)
	return ctx
}

func (beforeQuery) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}

func TestAPaymentIsFinalisedThoughItsGroupWasDeletedBeforeItsIDWasKept(t *testing.T) {
	postgres := startPostgres(t)
	for _, name := range []string{"staged by an earlier release", "made as the worker starts"} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			client := must(tallylog.Dial(ctx, tallytest.New(t, tallytest.Config{Lanes: 1}).AdminProfile()))
			defer func() { check(t, client.Close()) }()
			db, producer := postgres.create(strings.Fields(name)[0]), must(client.OpenProducer(ctx, ""))
			deleteGroup := func() { must(client.Admin().Propose(ctx, "", tallylog.DeleteGroup(group))) }

			working, stop := context.WithCancel(ctx)
			defer stop()
			worked, deleted := make(chan error, 1), make(chan struct{})
			if name == "staged by an earlier release" {
				// Such a worker keeps no id, and this one dies before it finalises.
				go func() { worked <- work(working, client, db, stage) }()
			} else {
				remade := make(chan struct{})
				remake := sync.OnceFunc(func() {
					deleteGroup()
					must(client.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: group, Topic: topic, Members: []string{"*"}}, []uint64{0})))
					close(remade)
				})
				config := db.Config()
				config.ConnConfig.Tracer = beforeQuery(func(sql string) {
					if strings.Contains(sql, "INSERT INTO ledgers") {
						remake()
					} else if strings.Contains(sql, "FROM staged GROUP BY") { // a round of finalising begins
						select {
						case <-deleted:
						case <-ctx.Done():
						}
					}
				})
				slow := must(pgxpool.NewWithConfig(ctx, config))
				t.Cleanup(slow.Close)
				go func() { worked <- workSeparate(working, client, slow) }()
				select {
				case <-remade:
				case <-ctx.Done():
					t.Fatal("the worker kept no id")
				}
			}
			must(must(producer.Send(ctx, nil, tallylog.Event{Topic: topic, Value: []byte(`{"id":"first","payer":"a","payee":"b","cents":1}`)})).Wait(ctx))
			for must(client.DescribeGroup(ctx, group)).Lanes[0].Committed == 0 {
				check(t, sleep(ctx, pollPeriod))
			}
			deleteGroup()
			close(deleted)
			stop()
			t.Log("the worker ended with", <-worked)

			err := finalise(ctx, client, db)
			type row struct{ ID string }
			books, left := must(collect[row](ctx, db, `SELECT id FROM journal`)), must(collect[row](ctx, db, `SELECT id FROM staged`))
			if err != nil || len(left) > 0 || len(books) != 1 {
				t.Errorf("the books have %v, and %v is still staged, with the error %v", books, left, err)
			}
		})
	}
}

// The later groups' commits cover the same offset, and would drop the earlier copies unapplied.
func TestPaymentsOfSeveralGroupsThatCameAndWentUnseenAreFinalised(t *testing.T) {
	finaliseUnseenGroups(t, []uint64{})
}

// An id is a height, and a recovery uses the heights that it gave up again.
func TestPaymentsOfGroupsWithLowerIDsThanAGivenUpOneAreFinalised(t *testing.T) {
	finaliseUnseenGroups(t, []uint64{1_000_000})
}

// finaliseUnseenGroups begins with a database that has some ids.
func finaliseUnseenGroups(t *testing.T, kept []uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := must(tallylog.Dial(ctx, tallytest.New(t, tallytest.Config{Lanes: 1}).AdminProfile()))
	defer func() { check(t, client.Close()) }()
	db, producer := startPostgres(t).create("bank"), must(client.OpenProducer(ctx, ""))
	must(must(producer.Send(ctx, nil, tallylog.Event{Topic: topic, Value: []byte(`{"id":"first","payer":"a","payee":"b","cents":1}`)})).Wait(ctx))
	must(db.Exec(ctx, `INSERT INTO ledgers SELECT unnest($1::bigint[])`, kept))
	const groups = 3
	for i := range groups {
		if i > 0 {
			must(client.Admin().Propose(ctx, "", tallylog.DeleteGroup(group)))
			must(client.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: group, Topic: topic, Members: []string{"*"}}, []uint64{0})))
		}
		working, stop := context.WithCancel(ctx)
		worked := make(chan error)
		go func() { worked <- work(working, client, db, stage) }()
		for must(client.DescribeGroup(ctx, group)).Lanes[0].Committed == 0 {
			check(t, sleep(ctx, pollPeriod))
		}
		stop()
		check(t, <-worked)
	}
	err := finalise(ctx, client, db)
	type row struct{ ID string }
	books, left := must(collect[row](ctx, db, `SELECT id FROM journal`)), must(collect[row](ctx, db, `SELECT id FROM staged`))
	if err != nil || len(left) > 0 || len(books) != groups {
		t.Errorf("the books have %v, and %v is still staged, with the error %v", books, left, err)
	}
}
