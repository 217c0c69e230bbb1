package main

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

//go:embed schema.sql
var schema string

// session keeps a frozen process from blocking the one that takes over from it.
var session = map[string]string{
	// The server rolls back a transaction whose client has stopped, and so frees its locks.
	"idle_in_transaction_session_timeout": "2s",
	// A handler that is kept waiting all the same fails, so that its lane shows why it is late.
	"lock_timeout": "3s",
	// Tallylog is told of what is committed here, so a crash must not undo that.
	"synchronous_commit": "on",
	// The recipes lock a row, and then expect to see what its last holder wrote.
	"default_transaction_isolation": "read committed",
	// Go's text is UTF-8, and a database or a role may have another default for its clients.
	"client_encoding": "UTF8",
}

var errEncoding = errors.New("it could not hold every name, so make one with createdb -E UTF8 -T template0")

func requireUTF8(_ context.Context, conn *pgx.Conn) error {
	if encoding := conn.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		return fmt.Errorf("the database's encoding is %s: %w", encoding, errEncoding)
	}
	return nil
}

func open(ctx context.Context, url string, p patience) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	maps.Copy(config.ConnConfig.RuntimeParams, session)
	config.AfterConnect = requireUTF8
	// These bound each host and each idle connection. One bound on them all would end before a second host was tried.
	each := time.Duration(cmp.Or(p, usualPatience))
	config.ConnConfig.ConnectTimeout, config.PingTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, each), cmp.Or(config.PingTimeout, each)
	if p != endless {
		config.ConnConfig.Tracer = p
	}
	return pgxpool.NewWithConfig(ctx, config)
}

func createTables(ctx context.Context, db *pgxpool.Pool) error {
	_, err := db.Exec(ctx, schema)
	return err
}

// collect returns a query's rows, with their columns in the order of T's fields.
func collect[T any](ctx context.Context, db *pgxpool.Pool, query string, args ...any) ([]T, error) {
	rows, _ := db.Query(ctx, query, args...) // the rows carry the error too
	return pgx.CollectRows(rows, pgx.RowToStructByPos[T])
}

type balance struct {
	Account string
	Cents   int64
}

func balances(ctx context.Context, db *pgxpool.Pool) ([]balance, error) {
	return collect[balance](ctx, db, `SELECT account, cents FROM balances ORDER BY account`)
}

func printBalances(ctx context.Context, db *pgxpool.Pool, w io.Writer) error {
	all, err := balances(ctx, db)
	for _, b := range all {
		fmt.Fprintf(w, "%q %d\n", b.Account, b.Cents)
	}
	return err
}
