package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAnOutboxThatIsBehindItsCursorIsRefused(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := tallytest.New(t, tallytest.Config{}).Client(0)
	earlier := must(client.OpenProducer(ctx, "outbox"))
	must(earlier.Send(ctx, []byte(cursorLabel+"3"), tallylog.Event{Topic: topic}))
	check(t, earlier.Close(ctx))
	if err := produce(ctx, client, startPostgres(t).create("new"), "outbox"); !errors.Is(err, errBehind) {
		t.Errorf("it would pass over the first three payments, and got %v", err)
	}
}

func TestAnIdleProducerStopsWhenARecoveryGivesUpItsPayments(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, db := tallytest.New(t, tallytest.Config{}), startPostgres(t).create("bank")
	backup := recoverytest.BackUp(t, cluster)
	check(t, pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error { return pay(ctx, tx, payment{Payer: "alice", Payee: "bob", Cents: 10}) }))
	producer := must(cluster.Client(0).OpenProducer(ctx, "outbox"))
	sent := must(sendPage(ctx, producer, db, "outbox", 0))
	backup.Recover()
	var err error
	for err == nil {
		sent, err = sendPage(ctx, producer, db, "outbox", sent)
	}
	if !errors.Is(err, tallylog.ErrHistoryLost) {
		t.Errorf("the payment is not in the log, and the producer got %v", err)
	}
}
