package main

import (
	"testing"

	"github.com/tallyway/tallylog"
)

// Under version 5 of the rules, a vote's entry has the epoch of the lane's last owner.
func TestAStagedPaymentThatAVoteRejectedIsDropped(t *testing.T) {
	ctx, db := t.Context(), startPostgres(t).create("bank")
	must(db.Exec(ctx, `INSERT INTO staged VALUES (0, 3, 7, 0, 'fraud', 'a', 'b', 1)`))
	check(t, resolve(ctx, db, tallylog.LedgerEntry{HistoryEntry: tallylog.HistoryEntry{Epoch: 3}, From: 7, To: 8}))
	if left := must(collect[struct{ ID string }](ctx, db, `SELECT id FROM journal UNION SELECT id FROM staged`)); len(left) > 0 {
		t.Errorf("%v is booked or still staged", left)
	}
}
