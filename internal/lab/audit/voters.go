package audit

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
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
	return func(ctx context.Context) error {
		folder := clusterDir(r.Dir).Member(n.Member)
		exported := filepath.Join(folder, "export.toml")
		known, err := config.LoadCluster(clusterDir(r.Dir).Cluster())
		if err != nil {
			return err
		}
		vote := func(ctx context.Context) error {
			listed := func(c *tallylog.ClusterInfo) bool { return len(c.Members) > n.Member }
			return r.configure(ctx, listed, append([]string{"member", "admit", filepath.Join(folder, member.CardFile)}, flags...)...)
		}
		join := func(ctx context.Context) error {
			return await(ctx, "an export to have "+n.name(), func(context.Context) bool {
				return r.govern("cluster", "export", "--out", exported) == nil && r.tallylog("setup", "join", exported, "--dir", folder) == nil
			})
		}
		return inTurn(ctx,
			r.command("setup", "init", "--fingerprint", known.Cluster.ID.String(), "--dir", folder, "--name", devnet.MemberName(n.Member), "--address", n.address),
			vote, join, r.command("cert", "issue", "client", "--dir", folder, "--roles", "producer,worker,reader,admin"),
			toEach([]*node{n}, (*node).start), r.awaitVoters(n, true), r.awaitFlow,
		)
	}
}

func (r *run) dismiss(n *node, how string, flags ...string) step {
	return func(ctx context.Context) error {
		vote := func(ctx context.Context) error {
			going := func(c *tallylog.ClusterInfo) bool { return c.Members[n.Member].Standing != "voter" }
			return r.configure(ctx, going, append([]string{"member", how, devnet.MemberName(n.Member)}, flags...)...)
		}
		return inTurn(ctx, vote, r.seeOff(n))
	}
}

// seeOff waits for a leaver's seat to drain, and then tries its member's certificate.
func (r *run) seeOff(n *node) step {
	return func(ctx context.Context) (err error) {
		if err := inTurn(ctx, r.awaitVoters(n, false), toEach([]*node{n}, (*node).stop), r.awaitFlow); err != nil {
			return err
		}
		e := Entry{Kind: Left, Brokers: []int{n.Member}}
		e.Outcome, err = r.denied(ctx, clusterDir(r.Dir).MemberProfile(n.Member), func(ctx context.Context, c *tallylog.Client) error {
			_, err := c.OpenProducer(ctx, "left")
			return err
		})
		r.note(e)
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
func (j *judge) leaversAreShutOut() {
	for _, e := range j.of[Left] {
		j.require(e.Outcome == Refused, "member %v has left, and its certificate still counts", e.Brokers)
	}
}
