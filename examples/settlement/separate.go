package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallyway/tallylog"
)

const (
	finalisePeriod = 200 * time.Millisecond
	lastFinalise   = 10 * time.Second
)

// addLedgers is for a database of an earlier release. IF NOT EXISTS would need the right to create even once it is there.
const addLedgers = `DO $$ BEGIN IF to_regclass('ledgers') IS NULL THEN CREATE TABLE ledgers (id bigint PRIMARY KEY); END IF; END $$`

var errStartedPast = errors.New("the group started past it")

// workSeparate is the recipe for banks that each have their own database, and so no
// fence in common. A payment may be staged at several of them, but the commit ledger
// credits each offset to one epoch, and only the bank that staged it in that epoch
// applies it.
func workSeparate(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool) error {
	worked := make(chan error, 1)
	go func() {
		for {
			_, err := noteGroup(ctx, client, db)
			// The worker cannot get past a refusal either, and reports it.
			if err == nil || errors.Is(err, tallylog.ErrRefused) || sleep(ctx, finalisePeriod) != nil {
				break
			}
			slog.Error("cannot note the group's id; will try again", "error", err)
		}
		worked <- work(ctx, client, db, stage)
	}()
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
	const oldestStaged = `SELECT lane, min(at) FROM staged GROUP BY lane ORDER BY min(appended)`
	lanes, err := collect[oldest](ctx, db, oldestStaged)
	if err != nil || len(lanes) == 0 {
		return err
	}
	info, err := noteGroup(ctx, client, db)
	if errors.Is(err, tallylog.ErrNotFound) {
		return resolveDeleted(ctx, client, db, nil)
	} else if err != nil {
		return err
	}
	if err := resolveDeleted(ctx, client, db, &info.ID); err != nil {
		return err
	}
	// Those of deleted groups may have been the oldest.
	if lanes, err = collect[oldest](ctx, db, oldestStaged); err != nil {
		return err
	}
	var failures []error
	var firsts []tallylog.LedgerEntry
	from := map[int]uint64{} // each lane's first offset whose commit is in the block of one of those, or later
	for _, o := range lanes {
		if first, seen := from[o.Lane]; seen && first <= o.Offset || o.Lane < len(info.Lanes) && o.Offset >= info.Lanes[o.Lane].Committed {
			continue
		}
		first, err := findCommit(ctx, client, info.ID, o.Lane, o.Offset, from)
		if err != nil {
			failures = append(failures, fmt.Errorf("lane %d has payments staged from offset %d: %w", o.Lane, o.Offset, err))
		}
		if err != nil && !isMissing(err) {
			return errors.Join(failures...)
		}
		if o.Lane >= len(info.Lanes) { // a split has made it since, and its parent's commit must come first
			first = tallylog.LedgerEntry{}
		}
		firsts = append(firsts, first)
	}
	if len(firsts) == 0 {
		return nil
	}
	// One pass from the earliest commit keeps each lane's payments in order.
	earliest := slices.MinFunc(firsts, func(a, b tallylog.LedgerEntry) int { return cmp.Compare(a.Height, b.Height) })
	return errors.Join(append(failures, eachCommit(ctx, client, info.ID, earliest.Position, func(commit tallylog.LedgerEntry) error {
		return resolve(ctx, db, commit)
	}))...)
}

// noteGroup describes the group, and keeps the ids of all groups of its name that may credit what is staged.
// The highest id is never forgotten, and shows how far that has got, unless a recovery has given its group up.
func noteGroup(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool) (*tallylog.GroupInfo, error) {
	if _, err := db.Exec(ctx, addLedgers); err != nil {
		return nil, err
	}
	var present *uint64
	info, undescribed := client.DescribeGroup(ctx, group)
	if undescribed == nil {
		present = &info.ID
	} else if !errors.Is(undescribed, tallylog.ErrNotFound) {
		return nil, undescribed
	}
	ids, err := unseenGroups(ctx, client, db, present)
	if err != nil {
		return nil, err
	}
	if present != nil {
		ids = append(ids, *present)
	}
	if _, err := db.Exec(ctx, `
		INSERT INTO ledgers SELECT id FROM unnest($1::bigint[]) AS id
		WHERE id > ALL (SELECT id FROM ledgers WHERE id = ANY ($1)) ORDER BY id
		ON CONFLICT DO NOTHING`, ids); err != nil {
		return nil, err
	}
	return info, undescribed
}

// unseenGroups returns the ids of the deleted groups, if one that credits a staged payment may have come and gone unseen.
func unseenGroups(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool, present *uint64) (ids []uint64, err error) {
	var possible bool
	const mayHaveMissed = `SELECT EXISTS (SELECT FROM staged) AND NOT EXISTS (SELECT FROM ledgers WHERE id = $1)`
	if err := db.QueryRow(ctx, mayHaveMissed, present).Scan(&possible); err != nil || !possible {
		return nil, err
	}
	deleted, err := client.DeletedGroups(ctx, group)
	for _, g := range deleted {
		if g.Topic == topic {
			ids = append(ids, g.ID)
		}
	}
	return ids, err
}

// resolveDeleted resolves all commits of the groups before the present one, if there is one, and then forgets
// them. They go first, since a later group's commit of the same offsets would drop what they credit.
func resolveDeleted(ctx context.Context, client *tallylog.Client, db *pgxpool.Pool, present *uint64) error {
	type ledger struct{ ID uint64 }
	ledgers, err := collect[ledger](ctx, db, `SELECT id FROM ledgers WHERE (id < $1) IS NOT FALSE ORDER BY id`, present)
	if err != nil {
		return err
	}
	if present == nil && len(ledgers) == 0 {
		return fmt.Errorf("payments are staged, and the cluster has no record of a group %q", group)
	}
	var gone error // one ledger's loss must not keep the later ones waiting
	for _, l := range ledgers {
		for entry, err := range client.Ledger(ctx, tallylog.HistoryFilter{Group: group, GroupID: &l.ID}) {
			if err == nil {
				err = resolve(ctx, db, entry)
			}
			if isMissing(err) || errors.Is(err, tallylog.ErrNotFound) {
				gone = errors.Join(gone, fmt.Errorf("payments may be staged for the deleted group with id %d: %w", l.ID, err))
			} else if err != nil {
				return err
			}
		}
		if _, err := db.Exec(ctx, `DELETE FROM ledgers WHERE id = $1 AND id < $2`, l.ID, present); err != nil {
			return errors.Join(gone, err)
		}
	}
	return gone
}

// findCommit returns an offset's commit, and notes where each lane's commits begin from its block on.
// If the ledger lacks that one, it returns the zero entry, whose position is before all that are kept.
func findCommit(ctx context.Context, client *tallylog.Client, id uint64, lane int, offset uint64, from map[int]uint64) (tallylog.LedgerEntry, error) {
	found, missing := tallylog.LedgerEntry{}, errStartedPast
	for entry, err := range client.Ledger(ctx, tallylog.HistoryFilter{Group: group, GroupID: &id, Lane: &lane, Offset: &offset}) {
		found, missing = entry, err
	}
	if missing != nil && !isMissing(missing) {
		return found, missing
	}
	return found, cmp.Or(eachCommit(ctx, client, id, found.Position, func(commit tallylog.LedgerEntry) error {
		if first, seen := from[commit.Lane]; !seen || commit.From < first {
			from[commit.Lane] = commit.From
		}
		return nil
	}), missing)
}

func isMissing(err error) bool {
	return errors.Is(err, tallylog.ErrTrimmed) || errors.Is(err, tallylog.ErrLost) || errors.Is(err, errStartedPast)
}

// eachCommit visits a group's commits from a position's block on, in the ledger's order.
func eachCommit(ctx context.Context, client *tallylog.Client, id uint64, from tallylog.HistoryPosition, visit func(tallylog.LedgerEntry) error) error {
	for entry, err := range client.Ledger(ctx, tallylog.HistoryFilter{Group: group, GroupID: &id, After: from.BlockStart()}) {
		if err == nil {
			err = visit(entry)
		}
		if err != nil && !errors.Is(err, tallylog.ErrLost) { // a payment whose own commit is lost stays staged, and is reported
			return err
		}
	}
	return nil
}

// resolve applies what was staged in a commit's own epoch, and drops the earlier copies of its
// offsets. Later ones are a later group's. Only the process that deletes a row applies it.
// A commit with no worker is a vote to reject a payment, so it applies nothing.
func resolve(ctx context.Context, db *pgxpool.Pool, commit tallylog.LedgerEntry) error {
	_, err := db.Exec(ctx, `
		WITH resolved AS (DELETE FROM staged WHERE lane = $1 AND at >= $2 AND at < $3 AND epoch <= $4 RETURNING *)
		INSERT INTO journal (id, payer, payee, cents)
		SELECT id, payer, payee, cents FROM resolved WHERE epoch = $4 AND $5 ORDER BY at`, commit.Lane, commit.From, commit.To, commit.Epoch, commit.Worker != 0)
	return err
}
