package main

import (
	"context"
	"database/sql"
	"errors"

	"github.com/tallyway/tallylog"
)

// workShared is the recipe for workers that all write to one database.
func workShared(ctx context.Context, client *tallylog.Client, db *sql.DB) error {
	return work(ctx, client, db, settle)
}

// work runs a worker that gives each batch's payments to store, in one transaction.
func work(ctx context.Context, client *tallylog.Client, db *sql.DB, store func(context.Context, *sql.Tx, tallylog.Batch, []payment) error) error {
	worker, err := client.NewWorker(tallylog.WorkerConfig{Group: group}, func(ctx context.Context, batch tallylog.Batch) error {
		payments, err := decode(batch)
		if err != nil {
			return err
		}
		return transact(ctx, db, func(tx *sql.Tx) error { return store(ctx, tx, batch, payments) })
	})
	if err != nil {
		return err
	}
	return worker.Run(ctx)
}

// settle applies payments and moves the lane's fence together. The offset keeps what is
// delivered again from being applied again. The epoch keeps out a worker that has lost
// the lane and does not know it yet.
func settle(ctx context.Context, tx *sql.Tx, batch tallylog.Batch, payments []payment) error {
	var epoch, next uint64
	err := tx.QueryRowContext(ctx, `SELECT epoch, next FROM fences WHERE lane = ?`, batch.Lane).Scan(&epoch, &next)
	if err != nil && !errors.Is(err, sql.ErrNoRows) {
		return err
	}
	if batch.Epoch < epoch {
		return tallylog.ErrFenced
	}
	for i, p := range payments {
		offset := batch.Events[i].Offset
		if offset < next {
			continue
		}
		if _, err := tx.ExecContext(ctx, `INSERT INTO journal VALUES (?, ?, ?, ?)`, p.ID, p.Payer, p.Payee, p.Cents); err != nil {
			return err
		}
		next = offset + 1
	}
	_, err = tx.ExecContext(ctx, `REPLACE INTO fences VALUES (?, ?, ?)`, batch.Lane, batch.Epoch, next)
	return err
}
