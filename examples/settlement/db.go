package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net/url"

	_ "modernc.org/sqlite" // the driver
)

// The journal has no unique key on purpose: nothing but the recipes keeps a payment
// from being applied twice.
const schema = `
CREATE TABLE IF NOT EXISTS outbox (row INTEGER PRIMARY KEY AUTOINCREMENT, payer TEXT, payee TEXT, cents INTEGER);
CREATE TABLE IF NOT EXISTS journal (id TEXT, payer TEXT, payee TEXT, cents INTEGER);
CREATE VIEW IF NOT EXISTS balances AS
	SELECT account, sum(cents) AS cents
	FROM (SELECT payee AS account, cents FROM journal UNION ALL SELECT payer, -cents FROM journal)
	GROUP BY account;

-- For a shared database.
CREATE TABLE IF NOT EXISTS fences (lane INTEGER PRIMARY KEY, epoch INTEGER, next INTEGER);

-- For separate databases.
CREATE TABLE IF NOT EXISTS staged (
	lane INTEGER, epoch INTEGER, at INTEGER, appended INTEGER,
	id TEXT, payer TEXT, payee TEXT, cents INTEGER,
	PRIMARY KEY (lane, epoch, at));
`

// open opens a database whose transactions are synced, and take the write lock at once.
func open(ctx context.Context, path string) (*sql.DB, error) {
	options := url.Values{"_pragma": {"busy_timeout(30000)", "journal_mode(wal)", "synchronous(full)"}, "_txlock": {"immediate"}}
	db, err := sql.Open("sqlite", "file:"+url.PathEscape(path)+"?"+options.Encode())
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(1) // so that lanes queue here, and do not poll for SQLite's lock
	if _, err := db.ExecContext(ctx, schema); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// transact commits all that do writes, or none of it.
func transact(ctx context.Context, db *sql.DB, do func(*sql.Tx) error) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	if err := do(tx); err != nil {
		return err
	}
	return tx.Commit()
}

// collect returns a query's rows. It passes fields a value, and scans into what that returns.
func collect[T any](ctx context.Context, db *sql.DB, fields func(*T) []any, query string, args ...any) ([]T, error) {
	rows, err := db.QueryContext(ctx, query, args...)
	if err != nil {
		return nil, err
	}
	defer func() { _ = rows.Close() }()
	var all []T
	for rows.Next() {
		var value T
		if err := rows.Scan(fields(&value)...); err != nil {
			return nil, err
		}
		all = append(all, value)
	}
	return all, rows.Err()
}

type balance struct {
	account string
	cents   int64
}

func balances(ctx context.Context, db *sql.DB) ([]balance, error) {
	fields := func(b *balance) []any { return []any{&b.account, &b.cents} }
	return collect(ctx, db, fields, `SELECT account, cents FROM balances ORDER BY account`)
}

func printBalances(ctx context.Context, db *sql.DB, w io.Writer) error {
	all, err := balances(ctx, db)
	for _, b := range all {
		fmt.Fprintf(w, "%q %d\n", b.account, b.cents)
	}
	return err
}
