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
		Lane   int
		Offset uint64
	}
	// Dates can fall, so they only choose the order that is likely to take the fewest searches.
	lanes, err := collect[oldest](ctx, db, `SELECT lane, min(at) FROM staged GROUP BY lane ORDER BY min(appended)`)
	if err != nil || len(lanes) == 0 {
		return err
	}
	info, err := client.DescribeGroup(ctx, group)
	if err != nil {
		return err
	}
	var failures []error
	from := map[int]uint64{} // each lane's first offset whose commit this round has resolved
	for _, o := range lanes {
		if first, seen := from[o.Lane]; seen && first <= o.Offset || o.Lane < len(info.Lanes) && o.Offset >= info.Lanes[o.Lane].Committed {
			continue
		}
		if err := resolveFrom(ctx, client, db, info.ID, o.Lane, o.Offset, from); err != nil {
			failures = append(failures, fmt.Errorf("lane %d has payments staged from offset %d: %w", o.Lane, o.Offset, err))
		}
	}
	return errors.Join(failures...)
}

// resolveFrom resolves the commit of one offset, and all commits of any lane that came after it.
// If retention has removed that one, it resolves all that are kept.
func resolveFrom(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool, id uint64, lane int, offset uint64, from map[int]uint64) error {
	height, missing := uint64(0), errors.New("the group started past it")
	for entry, err := range client.Ledger(ctx, tallylog.HistoryFilter{Group: group, GroupID: &id, Lane: &lane, Offset: &offset}) {
		height, missing = entry.Height, err
	}
	if missing != nil && !errors.Is(missing, tallylog.ErrTrimmed) {
		return missing
	}
	for entry, err := range client.Ledger(ctx, tallylog.HistoryFilter{Group: group, GroupID: &id, FromHeight: height}) {
		if err == nil {
			err = resolve(ctx, db, entry)
		}
		if err != nil {
			return err
		}
		if first, seen := from[entry.Lane]; !seen || entry.From < first {
			from[entry.Lane] = entry.From
		}
	}
	return missing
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
