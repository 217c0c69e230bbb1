package main

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// Lane 1 has the oldest payment, and is committed between two commits of lane 0.
func TestALanesPaymentsAreFinalisedInOrder(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client, db := tallytest.New(t, tallytest.Config{Lanes: 2}).Client(0), startPostgres(t).create("bank")
	producer := must(client.OpenProducer(ctx, ""))
	send := func(lane int, id string) {
		value := fmt.Appendf(nil, `{"id":%q,"payer":"payer%d","payee":"b","cents":1}`, id, lane)
		must(must(producer.Send(ctx, nil, tallylog.Event{Topic: topic, Lane: &lane, Value: value})).Wait(ctx))
	}
	awaitCommit := func(lane int, offset uint64) {
		for must(client.DescribeGroup(ctx, group)).Lanes[lane].Committed < offset {
			check(t, sleep(ctx, pollPeriod))
		}
	}
	released := make(chan struct{})
	go func() {
		_ = work(ctx, client, db, func(ctx context.Context, tx pgx.Tx, batch tallylog.Batch, payments []payment) error {
			if batch.Lane == 1 {
				select {
				case <-released:
				case <-ctx.Done():
				}
			}
			return stage(ctx, tx, batch, payments)
		})
	}()
	send(1, "other")
	send(0, "first")
	awaitCommit(0, 1)
	close(released)
	awaitCommit(1, 1)
	send(0, "second")
	awaitCommit(0, 2)

	check(t, finalise(ctx, client, db))
	type row struct{ ID string }
	if got := must(collect[row](ctx, db, `SELECT id FROM journal ORDER BY entry`)); !slices.Equal(got, []row{{"first"}, {"other"}, {"second"}}) {
		t.Errorf("the books have %v", got)
	}
}
