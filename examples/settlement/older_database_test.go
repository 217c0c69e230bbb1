package main

import (
	"context"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// The schema of earlier releases has no table of ledgers, and init cannot be run twice.
func TestWorkersGoOnWithADatabaseOfAnEarlierRelease(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := must(tallylog.Dial(ctx, tallytest.New(t, tallytest.Config{Lanes: 1}).AdminProfile()))
	defer func() { check(t, client.Close()) }()
	db, producer := startPostgres(t).create("bank"), must(client.OpenProducer(ctx, ""))
	must(db.Exec(ctx, `DROP TABLE ledgers`))
	must(must(producer.Send(ctx, nil, tallylog.Event{Topic: topic, Value: []byte(`{"id":"first","payer":"a","payee":"b","cents":1}`)})).Wait(ctx))

	const workers = 4
	working, stop := context.WithCancel(ctx)
	defer stop()
	worked := make(chan error, workers)
	for range workers {
		go func() { worked <- workSeparate(working, client, db) }()
	}
	for len(must(balances(t.Context(), db))) == 0 {
		if sleep(ctx, pollPeriod) != nil {
			t.Fatal("the payment was never applied")
		}
	}
	stop()
	for range workers {
		check(t, <-worked)
	}
}
