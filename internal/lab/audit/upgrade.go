package audit

import (
	"context"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// upgrade goes without the liars, either of whom could otherwise hold it up for ever.
func (r *run) upgrade(ctx context.Context) error {
	args := []string{"cluster", "upgrade"}
	for _, n := range r.liars {
		args = append(args, "--without", devnet.MemberName(n.Index))
	}
	before, err := obtain(ctx, "the status", r.client.Status)
	if err != nil {
		return err
	}
	propose := r.proposer(args...)
	var height uint64
	if err := await(ctx, "the upgrade to take force", func(ctx context.Context) bool {
		applied, _ := operator.ClusterHistory(ctx, r.client)
		for _, change := range applied {
			if slices.ContainsFunc(change.Changes, func(d tallylog.Difference) bool { return d.Setting == "rules" }) {
				height = change.Height
				return true
			}
		}
		_ = propose(ctx) // the history tells
		return false
	}); err != nil {
		return err
	}
	r.note(Entry{Kind: Upgraded, Number: uint64(before.Rules), Height: height})
	return nil
}

// noteRules notes the status, for the rules that it shows.
func (r *run) noteRules(ctx context.Context) error {
	status, err := r.client.Status(ctx)
	r.note(Entry{Kind: Ruled, Number: uint64(status.Rules)})
	return err
}

// upgradeCarriesOver: the rules change for good, and one ledger runs through the switch.
// The other checks hold that ledger and the log to the promises.
func (j *judge) upgradeCarriesOver() {
	for _, u := range j.of[Upgraded] {
		j.require(slices.ContainsFunc(j.of[Ruled], func(e Entry) bool { return e.Number > u.Number }), "the cluster ended under the rules that it began with")
		for when, side := range map[string]bool{"before": true, "after": false} {
			j.require(slices.ContainsFunc(j.history.Ledger, func(c tallylog.LedgerEntry) bool { return c.Height < u.Height == side }),
				"the ledger has no commit from %s the upgrade at height %d", when, u.Height)
		}
	}
}
