package audit

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const newcomers = 5

// changeVoters follows docs/members.md from seven voters to ten, where f is 3, and back. On the way
// one is swapped, and one is expelled and its seat filled. The founders stay, since the clients are theirs.
func (r *run) changeVoters(ctx context.Context) error {
	n := r.newcomers
	expelAndRefill := func(ctx context.Context) error {
		r.losing.Lock() // the empty seat is the third fault
		defer r.losing.Unlock()
		return inTurn(ctx, r.dismiss(n[1], "expel"), r.admit(n[4]))
	}
	err := inTurn(ctx,
		r.admit(n[0]), r.admit(n[1]), r.admit(n[2], "--faulty", "3"),
		r.admit(n[3], "--replacing", devnet.MemberName(n[0].Member)), r.seeOff(n[0]),
		expelAndRefill,
		r.dismiss(n[2], "remove", "--faulty", "2"), r.dismiss(n[3], "remove"), r.dismiss(n[4], "remove"),
	)
	return errors.Join(err, each(n, (*node).kill))
}

func (r *run) admit(n *node, flags ...string) step {
	return steps(r.enrol(n, flags...), toEach([]*node{n}, (*node).start), r.awaitVoters(n, true), r.awaitFlow)
}

// enrol has the node's member admitted, and gives it its files.
func (r *run) enrol(n *node, flags ...string) step {
	folder := clusterDir(r.Dir).Member(n.Member)
	exported := filepath.Join(folder, "export.toml")
	listed := func(c *tallylog.ClusterInfo) bool { return len(c.Members) > n.Member }
	join := func(args ...string) error {
		return cmp.Or(r.govern("cluster", "export", "--out", exported), r.tallylog(args...))
	}
	return steps(r.makeKeys(n, folder), r.proposal(listed, append([]string{"member", "admit", filepath.Join(folder, member.CardFile)}, flags...)...),
		persist(join, "setup", "join", exported, "--dir", folder), r.issueClient(folder))
}

func (r *run) dismiss(n *node, how string, flags ...string) step {
	going := func(c *tallylog.ClusterInfo) bool {
		return !slices.Contains([]string{"voter", "participant"}, c.Members[n.Member].Standing)
	}
	return steps(r.proposal(going, append([]string{"member", how, devnet.MemberName(n.Member)}, flags...)...), r.seeOff(n))
}

// seeOff waits for a leaver's seat to drain, and then tries its member's certificate.
func (r *run) seeOff(n *node) step {
	return func(ctx context.Context) error {
		if err := inTurn(ctx, r.awaitVoters(n, false), toEach([]*node{n}, (*node).stop), r.awaitFlow); err != nil {
			return err
		}
		outcome, err := denied(ctx, clusterDir(r.Dir).MemberProfile(n.Member), "")
		r.note(Entry{Kind: Left, Brokers: []int{n.Member}, Outcome: outcome})
		return err
	}
}

// awaitVoters waits until no change is under way, and the voters are with a broker or without it.
func (r *run) awaitVoters(n *node, with bool) step {
	return func(ctx context.Context) error {
		return await(ctx, "the change of "+n.name()+" to end", func(ctx context.Context) bool {
			status, err := r.client.Status(ctx)
			return err == nil && status.Change == "" && slices.ContainsFunc(status.Brokers, func(b tallylog.BrokerStatus) bool { return b.ID == n.Member }) == with
		})
	}
}

// leaversAreShutOut: a certificate of a member that has left opens nothing. The other checks show that all else went on.
func (j *judge) leaversAreShutOut() { j.allRefused(Left) }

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
