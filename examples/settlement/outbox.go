package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
)

const (
	pageRows   = 500
	pollPeriod = 50 * time.Millisecond
	// cursorLabel says what a cursor counts, so that an id is never taken for a position.
	cursorLabel = "position "
)

// pay adds a row to the outbox, in the transaction that accepts the customer's order.
func pay(ctx context.Context, tx pgx.Tx, p payment) error {
	if err := p.check(); err != nil {
		return err
	}
	_, err := tx.Exec(ctx, `INSERT INTO outbox (payer, payee, cents) VALUES ($1, $2, $3)`, p.Payer, p.Payee, p.Cents)
	return err
}

// number gives the next positions to rows that have committed, and returns the last. The
// lock lets one process at a time do so, so no row can later appear below a position that
// has been read. Taking it is a write, so the commit waits until a standby has all up to end.
func number(ctx context.Context, db *pgxpool.Pool) (end int64, err error) {
	err = pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
		if err := tx.QueryRow(ctx, `SELECT position FROM outbox_end FOR UPDATE`).Scan(&end); err != nil {
			return err
		}
		numbered, err := tx.Exec(ctx, `
			UPDATE outbox SET position = $1 + page.rank
			FROM (SELECT id, row_number() OVER (ORDER BY id) AS rank FROM outbox WHERE position IS NULL ORDER BY id LIMIT $2) AS page
			WHERE outbox.id = page.id`, end, pageRows)
		if err == nil && numbered.RowsAffected() > 0 {
			end += numbered.RowsAffected()
			_, err = tx.Exec(ctx, `UPDATE outbox_end SET position = $1`, end)
		}
		return err
	})
	return end, err
}

// produce sends the outbox's rows in order until ctx ends. It never marks a row as
// sent: the cluster stores the last row's position together with the events, and opening
// the name again both returns that position and fences any earlier process.
func produce(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool, name string) error {
	producer, err := client.OpenProducer(ctx, name)
	if err != nil {
		return err
	}
	sent, err := resume(ctx, db, producer.Cursor())
	for err == nil {
		sent, err = sendPage(ctx, producer, db, name, sent)
	}
	if errors.Is(err, context.Canceled) {
		return nil // whatever became of the last page, the next start will know
	}
	return err
}

var (
	errBehind     = errors.New("the name has sent more than this outbox holds, so it is another database's, or this one has lost rows")
	errBareCursor = errors.New(`it may count ids or positions, and a wrong guess would skip rows: run "settlement migrate"`)
)

// resume returns the last position that was sent. An outbox that has not got that far
// would give new payments positions that count as sent.
func resume(ctx context.Context, db *pgxpool.Pool, cursor []byte) (sent int64, err error) {
	if len(cursor) == 0 {
		return 0, nil
	}
	digits, labelled := strings.CutPrefix(string(cursor), cursorLabel)
	if sent, err = strconv.ParseInt(digits, 10, 64); err != nil {
		return 0, fmt.Errorf("the name's cursor %q is no position in an outbox", cursor)
	}
	if !labelled {
		// This fails too if the table or the column is missing.
		if err := db.QueryRow(ctx, `SELECT FROM outbox_end WHERE migrated = $1`, sent).Scan(); err != nil {
			return 0, fmt.Errorf("the name's cursor is the bare number %d; %w (%w)", sent, errBareCursor, err)
		}
	}
	var end int64
	if err = db.QueryRow(ctx, `SELECT position FROM outbox_end`).Scan(&end); err == nil && end < sent {
		err = fmt.Errorf("position %d is sent, and the outbox ends at %d: %w", sent, end, errBehind)
	}
	return sent, err
}

// sendPage sends some rows after sent, or waits a little if there are none. It returns
// the last row that is now appended.
func sendPage(ctx context.Context, producer *tallylog.Producer, db *pgxpool.Pool, name string, sent int64) (int64, error) {
	end, err := number(ctx, db)
	if err != nil {
		return sent, err
	}
	type row struct {
		Position     int64
		ID           int64
		Payer, Payee string
		Cents        int64
	}
	rows, err := collect[row](ctx, db, `
		SELECT position, id, payer, payee, cents FROM outbox
		WHERE position > $1 AND position <= $2 ORDER BY position LIMIT $3`, sent, end, pageRows)
	if err != nil {
		return sent, err
	}
	if len(rows) == 0 {
		// Flush fails if a recovery has given up what was sent. The next start sends it again.
		return sent, cmp.Or(producer.Flush(ctx), sleep(ctx, pollPeriod))
	}
	events := make([]tallylog.Event, len(rows))
	for i, r := range rows {
		value, err := json.Marshal(payment{fmt.Sprint(name, "/", r.ID), r.Payer, r.Payee, r.Cents})
		if err != nil {
			return sent, err
		}
		// One key means one lane, so each payer's payments keep their order.
		events[i] = tallylog.Event{Topic: topic, Key: []byte(r.Payer), Value: value}
	}
	last := rows[len(rows)-1].Position
	pending, err := producer.Send(ctx, strconv.AppendInt([]byte(cursorLabel), last, 10), events...)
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
