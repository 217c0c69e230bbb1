package main

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
)

// workShared is the recipe for workers that all write to one database.
func workShared(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool) error {
	return work(ctx, client, db, settle)
}

// work runs a worker that gives each batch's payments to store, in one transaction.
func work(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool, store func(context.Context, pgx.Tx, tallylog.Batch, []payment) error) error {
	worker, err := client.NewWorker(tallylog.WorkerConfig{Group: group, Topic: topic}, func(ctx context.Context, batch tallylog.Batch) error {
		payments, err := decode(batch)
		if err != nil {
			return err
		}
		return pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error { return store(ctx, tx, batch, payments) })
	})
	if err != nil {
		return err
	}
	return worker.Run(ctx)
}

// settle applies payments and moves the lane's fence together. The offset keeps what is
// delivered again from being applied again. The epoch keeps out a worker that has lost
// the lane and does not know it yet.
func settle(ctx context.Context, tx pgx.Tx, batch tallylog.Batch, payments []payment) error {
	// This locks the lane's row, so that two owners' transactions take turns.
	var epoch, next uint64
	if err := tx.QueryRow(ctx, `
		INSERT INTO fences VALUES ($1, $2, 0)
		ON CONFLICT (lane) DO UPDATE SET epoch = greatest(fences.epoch, excluded.epoch)
		RETURNING epoch, next`, batch.Lane, batch.Epoch).Scan(&epoch, &next); err != nil {
		return err
	}
	if batch.Epoch < epoch {
		return tallylog.ErrFenced
	}
	// A pgx.Batch or COPY would not do: the server does not count a client that freezes
	// in the midst of one as idle, and would keep the lock.
	fresh := payments[min(max(next, batch.Offset)-batch.Offset, uint64(len(payments))):]
	_, err := tx.Exec(ctx, `
		WITH applied AS (
			INSERT INTO journal (id, payer, payee, cents)
			SELECT * FROM json_to_recordset($1) AS p (id text, payer text, payee text, cents bigint))
		UPDATE fences SET next = greatest(next, $3) WHERE lane = $2`, fresh, batch.Lane, batch.Offset+uint64(len(payments)))
	return err
}
