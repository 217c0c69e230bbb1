package main

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
)

// A try that gives up waiting for the standby has committed on the primary all the same.
func TestARetryWaitsForTheStandbyThoughItFindsItsWorkDone(t *testing.T) {
	handle := func(store func(context.Context, pgx.Tx, tallylog.Batch, []payment) error) func(context.Context, *pgxpool.Pool) error {
		return func(ctx context.Context, db *pgxpool.Pool) error {
			return pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
				return store(ctx, tx, tallylog.Batch{Events: []tallylog.Record{{Appended: time.Unix(1, 0)}}}, []payment{{Payer: "a", Payee: "b", Cents: 5}})
			})
		}
	}
	for name, try := range map[string]func(context.Context, *pgxpool.Pool) error{
		"work-separate": handle(stage),
		"work-shared":   handle(settle),
		"produce": func(ctx context.Context, db *pgxpool.Pool) error {
			_, err := number(ctx, db)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, server := t.Context(), startPostgres(t)
			db := server.create("bank")
			must(db.Exec(ctx, `ALTER SYSTEM SET synchronous_standby_names = 'absent'`))
			server.crash()
			server.start()
			db.Reset()

			for _, which := range []string{"first try", "retry"} {
				returned := make(chan error, 1)
				go func() { returned <- try(ctx, db) }()
				waited := false
				for !waited && len(returned) == 0 {
					time.Sleep(pollPeriod)
					waited = must(db.Exec(ctx, `SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)).RowsAffected() > 0
				}
				if err := <-returned; !waited {
					t.Fatalf("the %s returned %v without waiting for the standby", which, err)
				}
			}
		})
	}
}
