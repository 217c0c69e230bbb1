package audit

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/tallyway/tallylog"
)

// loseAndRecover wipes f+1 disks at once, and follows docs/recovery.md. One is a liar's, so every
// quorum had an honest broker that is still whole, and nothing that was acknowledged may be lost.
func (r *run) loseAndRecover(ctx context.Context) error {
	r.turns[broker].Lock()
	defer r.turns[broker].Unlock()
	r.turns[store].Lock()
	defer r.turns[store].Unlock()
	lost := slices.Concat(r.liars[:1], r.honest[len(r.honest)-faulty:])
	wiped := slices.Concat(lost, r.storesOf(lost[:faulty]...)) // the last member keeps its stores
	if err := inTurn(ctx, r.awaitWhole, toEach(wiped, (*node).kill)); err != nil {
		return err
	}
	began := now()
	if err := each(wiped, func(n *node) error { return errors.Join(n.withConfig(removeData), n.start()) }); err != nil {
		return err
	}
	if err := r.recoverFrom(ctx, lost, began); err != nil {
		return err
	}
	return inTurn(ctx, r.awaitWhole, r.awaitFlow)
}

// recoverFrom brings back a cluster that has been stopped since some brokers lost their disks.
func (r *run) recoverFrom(ctx context.Context, lost []*node, began int64) error {
	pause(ctx, longestFault)
	status, err := obtain(ctx, "the status", r.client.Status)
	if err != nil {
		return err
	}
	r.note(Entry{Kind: Outage, Began: began, Note: "lost disks"})
	plan := filepath.Join(r.Dir, "recovery.plan")
	if err := await(ctx, "the cluster to be recovered", func(ctx context.Context) bool {
		// A plan may take effect after its command has given up.
		return r.govern("recover", "plan", "--out", plan) == nil && r.govern("recover", "sign", plan) == nil && r.govern("recover", "apply", plan) == nil ||
			r.describe(ctx) != nil
	}); err != nil {
		return err
	}
	r.note(Entry{Kind: Recovered, Began: began, Brokers: indexes(lost), Status: &status})
	return nil
}

// recoveryIsCalledFor: with more than f disks lost, the status asks for a recovery, and appends are acknowledged
// again after it. The other checks show that nothing was acknowledged meanwhile, and nothing lost.
func (j *judge) recoveryIsCalledFor() {
	for _, e := range j.of[Recovered] {
		j.require(slices.ContainsFunc(e.Status.Problems, func(p tallylog.Problem) bool { return p.Kind == tallylog.ProblemRecovery }),
			"brokers %v had lost their disks, and the status showed only %v", e.Brokers, e.Status.Problems)
		j.require(slices.ContainsFunc(j.of[Answered], func(a Entry) bool { return a.Outcome == Done && j.sends[send{a.Session, a.Number}].At > e.At }),
			"nothing was acknowledged after the recovery")
	}
}
