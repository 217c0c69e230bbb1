package main

import (
	"errors"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tallyway/tallylog"
)

func settleFive(t *testing.T, epoch, offset uint64) func(pgx.Tx) error {
	batch := tallylog.Batch{Fence: tallylog.Fence{Epoch: epoch, Offset: offset}}
	return func(tx pgx.Tx) error {
		return settle(t.Context(), tx, batch, []payment{{Payer: "a", Payee: "b", Cents: 5}})
	}
}

var onlyFive = []balance{{"a", -5}, {"b", 5}}

func TestAWorkerThatLostItsLaneCannotWriteToSharedBooks(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), startPostgres(t).create("books")
	check(t, errors.Join(pgx.BeginFunc(ctx, db, settleFive(t, 1, 0)), pgx.BeginFunc(ctx, db, settleFive(t, 2, 0))))
	if err := pgx.BeginFunc(ctx, db, settleFive(t, 1, 1)); !errors.Is(err, tallylog.ErrFenced) {
		t.Errorf("the old owner got %v", err)
	}
	if got := must(balances(ctx, db)); !slices.Equal(got, onlyFive) {
		t.Errorf("the books say %v", got)
	}
}

func TestAWorkerFrozenInItsTransactionDoesNotBlockItsSuccessor(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), startPostgres(t).create("books")
	frozen := must(db.Begin(ctx))
	defer func() { _ = frozen.Rollback(ctx) }()
	check(t, settleFive(t, 1, 0)(frozen))

	// As a handler is, it is called again after an error.
	err := errors.New("not yet called")
	for tries := 0; err != nil && tries < 5; tries++ {
		err = pgx.BeginFunc(ctx, db, settleFive(t, 2, 0))
	}
	check(t, err)
	if frozen.Commit(ctx) == nil {
		t.Error("the frozen worker woke and committed")
	}
	if got := must(balances(ctx, db)); !slices.Equal(got, onlyFive) {
		t.Errorf("the books say %v", got)
	}
}
