package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
)

const (
	finalisePeriod = 200 * time.Millisecond
	lastFinalise   = 10 * time.Second
)

// workSeparate is the recipe for banks that each have their own database, and so no
// fence in common. A payment may be staged at several of them, but the commit ledger
// credits each offset to one epoch, and only the bank that staged it in that epoch
// applies it.
func workSeparate(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool) error {
	worked := make(chan error, 1)
	go func() { worked <- work(ctx, client, db, stage) }()
	for {
		select {
		case <-time.After(finalisePeriod):
			if err := finalise(ctx, client, db); err != nil && ctx.Err() == nil {
				slog.Error("cannot finalise payments; will try again", "error", err)
			}
		case err := <-worked:
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastFinalise)
			defer cancel()
			return errors.Join(err, finalise(ctx, client, db))
		}
	}
}

// stage stores payments without applying them. They are on disk before the handler
// returns, and so before any commit can cover them. A retry writes them again: the first
// try may have reached no standby, and only a transaction that writes waits for one.
func stage(ctx context.Context, tx pgx.Tx, batch tallylog.Batch, payments []payment) error {
	_, err := tx.Exec(ctx, `
		INSERT INTO staged
		SELECT $1, $2, $3 + ordinality - 1, $4, id, payer, payee, cents
		FROM ROWS FROM (json_to_recordset($5) AS (id text, payer text, payee text, cents bigint)) WITH ORDINALITY
		ON CONFLICT (lane, at, epoch) DO UPDATE SET appended = excluded.appended`,
		batch.Lane, batch.Epoch, batch.Offset, batch.Events[0].Appended.UnixNano(), payments)
	return err
}

// finalise resolves every staged payment that a commit covers by now. It keeps no place
// in the ledger, so any number of processes may run it, and die at any point.
func finalise(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool) error {
	type oldest struct {
		Lane     int
		Offset   uint64
		Appended int64
	}
	lanes, err := collect[oldest](ctx, db, `SELECT lane, min(at), min(appended) FROM staged GROUP BY lane ORDER BY 3`)
	if err != nil || len(lanes) == 0 {
		return err
	}
	// No commit is older than the events that it covers.
	for entry, err := range client.Ledger(ctx, tallylog.HistoryFilter{Group: group, Since: time.Unix(0, lanes[0].Appended)}) {
		if err == nil {
			err = resolve(ctx, db, entry)
		}
		if err != nil {
			return err
		}
	}
	kept, err := client.DescribeTopic(ctx, topic)
	if err != nil {
		return err
	}
	for _, o := range lanes {
		if o.Lane >= len(kept) || o.Offset < kept[o.Lane].Start {
			return fmt.Errorf("lane %d has payments staged from offset %d, whose commits may have left the ledger: %w", o.Lane, o.Offset, tallylog.ErrTrimmed)
		}
	}
	return nil
}

// resolve applies what was staged in a commit's own epoch, and drops every staged copy
// of its offsets. Only the process that deletes a row applies it.
func resolve(ctx context.Context, db *pgxpool.Pool, commit tallylog.LedgerEntry) error {
	_, err := db.Exec(ctx, `
		WITH resolved AS (DELETE FROM staged WHERE lane = $1 AND at >= $2 AND at < $3 RETURNING *)
		INSERT INTO journal (id, payer, payee, cents)
		SELECT id, payer, payee, cents FROM resolved WHERE epoch = $4 ORDER BY at`, commit.Lane, commit.From, commit.To, commit.Epoch)
	return err
}
