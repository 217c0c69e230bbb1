package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/tallyway/tallylog"
)

const (
	pageRows   = 500
	pollPeriod = 50 * time.Millisecond
)

// pay adds a row to the outbox. A bank would do that in the transaction that accepts
// the customer's order.
func pay(ctx context.Context, db *sql.DB, args []string) error {
	cents, err := strconv.ParseInt(args[2], 10, 64)
	if err != nil {
		return fmt.Errorf("cents: %w", err)
	}
	p := payment{Payer: args[0], Payee: args[1], Cents: cents}
	if err := p.check(); err != nil {
		return err
	}
	_, err = db.ExecContext(ctx, `INSERT INTO outbox (payer, payee, cents) VALUES (?, ?, ?)`, p.Payer, p.Payee, p.Cents)
	return err
}

// produce sends the outbox's rows in order until ctx ends. It never marks a row as
// sent: the cluster stores the last row's number together with the events, and opening
// the name again both returns that number and fences any earlier process.
func produce(ctx context.Context, client *tallylog.Client, db *sql.DB, name string) error {
	producer, err := client.OpenProducer(ctx, name)
	if err != nil {
		return err
	}
	var sent int64
	if cursor := producer.Cursor(); len(cursor) > 0 {
		sent, err = strconv.ParseInt(string(cursor), 10, 64)
	}
	for err == nil {
		sent, err = sendPage(ctx, producer, db, name, sent)
	}
	if errors.Is(err, context.Canceled) {
		return nil // whatever became of the last page, the next start will know
	}
	return err
}

// sendPage sends some rows after sent, or waits a little if there are none. It returns
// the last row that is now appended.
func sendPage(ctx context.Context, producer *tallylog.Producer, db *sql.DB, name string, sent int64) (int64, error) {
	type row struct {
		number int64
		payment
	}
	fields := func(r *row) []any { return []any{&r.number, &r.Payer, &r.Payee, &r.Cents} }
	rows, err := collect(ctx, db, fields, `SELECT row, payer, payee, cents FROM outbox WHERE row > ? ORDER BY row LIMIT ?`, sent, pageRows)
	if err != nil {
		return sent, err
	}
	if len(rows) == 0 {
		return sent, sleep(ctx, pollPeriod)
	}
	events := make([]tallylog.Event, len(rows))
	for i, r := range rows {
		r.ID = fmt.Sprint(name, "/", r.number)
		value, err := json.Marshal(r.payment)
		if err != nil {
			return sent, err
		}
		// One key means one lane, so each payer's payments keep their order.
		events[i] = tallylog.Event{Topic: topic, Key: []byte(r.Payer), Value: value}
	}
	last := rows[len(rows)-1].number
	pending, err := producer.Send(ctx, strconv.AppendInt(nil, last, 10), events...)
	if err == nil {
		_, err = pending.Wait(ctx)
	}
	if err != nil {
		return sent, err
	}
	return last, nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
