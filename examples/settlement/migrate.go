package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
)

const addPositions = `
	ALTER TABLE outbox ADD COLUMN IF NOT EXISTS position bigint UNIQUE;
	CREATE INDEX IF NOT EXISTS outbox_id_idx ON outbox (id) WHERE position IS NULL;
	CREATE TABLE IF NOT EXISTS outbox_end AS SELECT 0::bigint AS position;
	ALTER TABLE outbox_end ADD COLUMN IF NOT EXISTS migrated bigint`

// migrate lets produce go on from a cursor that is a bare number. Only the caller can know
// whether that counts "ids" or "positions".
func migrate(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool, name, counts string) error {
	if counts != "ids" && counts != "positions" {
		return fmt.Errorf("a cursor counts ids or positions, not %q", counts)
	}
	// Opening the name fences the old program, so the cursor moves no more.
	producer, err := client.OpenProducer(ctx, name)
	if err != nil {
		return err
	}
	if err := producer.Close(ctx); err != nil {
		return err
	}
	sent, err := strconv.ParseInt(string(producer.Cursor()), 10, 64)
	if err != nil {
		return fmt.Errorf("the cursor of %s is %q, and only a bare number can be migrated", name, producer.Cursor())
	}
	return pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, addPositions); err != nil {
			return err
		}
		if counts == "ids" {
			if err := positionByID(ctx, tx, sent); err != nil {
				return err
			}
		}
		_, err := tx.Exec(ctx, `UPDATE outbox_end SET migrated = $1`, sent)
		return err
	})
}

// positionByID makes the last id that was sent a position too. Numbering the rows from 1
// would close the gaps that rollbacks left, and so move unsent rows below the cursor.
func positionByID(ctx context.Context, tx pgx.Tx, sent int64) error {
	if _, err := tx.Exec(ctx, `UPDATE outbox SET position = NULL WHERE position IS NOT NULL`); err != nil {
		return err
	}
	_, err := tx.Exec(ctx, `
		WITH placed AS (UPDATE outbox SET position = id WHERE id <= $1)
		UPDATE outbox_end SET position = $1`, sent)
	return err
}
