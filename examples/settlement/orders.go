package main

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
)

const (
	ordersTopic        = "orders"
	cancellationsTopic = "cancellations"
	bookingGroup       = "booking"
)

// booking has what each topic's events do to the books. A cancellation repeats its order. It needs no
// place to wait, since the group never gives it to a worker before an order that was appended earlier.
var booking = map[string]string{
	ordersTopic: `
		INSERT INTO orders (id, payer, payee, cents)
		SELECT * FROM json_to_recordset($1) AS p (id text, payer text, payee text, cents bigint)`,
	cancellationsTopic: `
		UPDATE orders SET cancelled = true
		FROM json_to_recordset($1) AS p (id text, payer text) WHERE (orders.payer, orders.id) = (p.payer, p.id)`,
}

// workOrders is workShared for a group of two topics. Each batch is of one of them.
func workOrders(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool) error {
	config := tallylog.WorkerConfig{Group: bookingGroup, Topics: []string{ordersTopic, cancellationsTopic}}
	worker, err := client.NewWorker(config, func(ctx context.Context, batch tallylog.Batch) error {
		orders, err := decode(batch)
		if err != nil {
			return err
		}
		return pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error { return book(ctx, tx, batch, orders) })
	})
	if err != nil {
		return err
	}
	return worker.Run(ctx)
}

// book fences as settle does. One row serves both topics, so a former owner is kept out of both at once.
func book(ctx context.Context, tx pgx.Tx, batch tallylog.Batch, orders []payment) error {
	var epoch, next uint64
	if err := tx.QueryRow(ctx, `
		INSERT INTO order_fences VALUES ($1, $2, '{}')
		ON CONFLICT (lane) DO UPDATE SET epoch = greatest(order_fences.epoch, excluded.epoch)
		RETURNING epoch, coalesce((next ->> $3::text)::bigint, 0)`, batch.Lane, batch.Epoch, batch.Topic).Scan(&epoch, &next); err != nil {
		return err
	}
	if batch.Epoch < epoch {
		return tallylog.ErrFenced
	}
	fresh := orders[min(max(next, batch.Offset)-batch.Offset, uint64(len(orders))):]
	if _, err := tx.Exec(ctx, booking[batch.Topic], fresh); err != nil {
		return err
	}
	_, err := tx.Exec(ctx, `UPDATE order_fences SET next = next || jsonb_build_object($2::text, $3::bigint) WHERE lane = $1`,
		batch.Lane, batch.Topic, max(next, batch.Offset+uint64(len(orders))))
	return err
}
