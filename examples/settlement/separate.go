package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"time"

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
func workSeparate(ctx context.Context, client *tallylog.Client, db *sql.DB) error {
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
// returns, and so before any commit can cover them.
func stage(ctx context.Context, tx *sql.Tx, batch tallylog.Batch, payments []payment) error {
	for i, p := range payments {
		event := batch.Events[i]
		if _, err := tx.ExecContext(ctx, `INSERT OR IGNORE INTO staged VALUES (?, ?, ?, ?, ?, ?, ?, ?)`,
			batch.Lane, batch.Epoch, event.Offset, event.Appended.UnixNano(), p.ID, p.Payer, p.Payee, p.Cents); err != nil {
			return err
		}
	}
	return nil
}

// finalise resolves every staged payment that a commit covers by now. It keeps no place
// in the ledger, so any number of processes may run it, and die at any point.
func finalise(ctx context.Context, client *tallylog.Client, db *sql.DB) error {
	type oldest struct {
		lane     int
		offset   uint64
		appended int64
	}
	fields := func(o *oldest) []any { return []any{&o.lane, &o.offset, &o.appended} }
	lanes, err := collect(ctx, db, fields, `SELECT lane, min(at), min(appended) FROM staged GROUP BY lane ORDER BY 3`)
	if err != nil || len(lanes) == 0 {
		return err
	}
	// No commit is older than the events that it covers.
	for entry, err := range client.Ledger(ctx, tallylog.HistoryFilter{Group: group, Since: time.Unix(0, lanes[0].appended)}) {
		if err == nil {
			err = transact(ctx, db, func(tx *sql.Tx) error { return resolve(ctx, tx, entry) })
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
		if o.lane >= len(kept) || o.offset < kept[o.lane].Start {
			return fmt.Errorf("lane %d has payments staged from offset %d, whose commits may have left the ledger: %w", o.lane, o.offset, tallylog.ErrTrimmed)
		}
	}
	return nil
}

// resolve applies what was staged in a commit's own epoch, and drops every staged copy
// of its offsets.
func resolve(ctx context.Context, tx *sql.Tx, commit tallylog.LedgerEntry) error {
	if _, err := tx.ExecContext(ctx,
		`INSERT INTO journal SELECT id, payer, payee, cents FROM staged WHERE lane = ? AND epoch = ? AND at >= ? AND at < ? ORDER BY at`,
		commit.Lane, commit.Epoch, commit.From, commit.To); err != nil {
		return err
	}
	_, err := tx.ExecContext(ctx, `DELETE FROM staged WHERE lane = ? AND at >= ? AND at < ?`, commit.Lane, commit.From, commit.To)
	return err
}
