package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/sdk/health"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// redialPatience is ample for a store to find its old connection dead, and to make a new one.
const redialPatience = 2 * transport.DeadAfter

// stopVerdict says whether the cluster can do without one broker or store.
type stopVerdict struct {
	Member string `json:"member"`
	Store  string `json:"store,omitempty"`
	// Listed says that the store is to come back, with its folder.
	Listed bool `json:"listed,omitempty"`
	Safe   bool `json:"safe"`
	// Spare is the faults that the cluster could take with it stopped.
	Spare    int                `json:"spare_faults"`
	Reason   string             `json:"reason,omitempty"`
	Problems []tallylog.Problem `json:"problems"`
}

func (a *app) brokerSafeToStop() *cobra.Command {
	return a.judgingStop(&cobra.Command{
		Use:   "safe-to-stop MEMBER",
		Short: "Say whether the cluster can do without a member's broker now",
		Long: `Say whether the cluster can do without a member's broker now, and exit with 1 if not.

It can if a quorum of others are sound and hear each other, and enough of them hold all kept history.
The answer reserves nothing, so members must still agree on who goes first.`,
		Example: "  tallylog broker safe-to-stop bank-a && systemctl restart tallylog-broker\n  tallylog broker safe-to-stop bank-a --spare 1 --wait --timeout 10m",
		Args:    arguments(1),
	})
}

func (a *app) storeSafeToStop() *cobra.Command {
	return a.judgingStop(&cobra.Command{
		Use:   "safe-to-stop MEMBER ADDRESS",
		Short: "Say whether the cluster can do without one of a member's stores now",
		Long: `Say whether the cluster can do without one of a member's stores now, and exit with 1 if not.

A listed store may stop if f+1 other members hold all kept history. If it is its member's
last, the answer is that for the broker. An unlisted store may stop, for good, once its
history has been copied to those that are listed.`,
		Example: "  tallylog store safe-to-stop bank-a s0.a.example:7400 --wait --timeout 1h",
		Args:    arguments(2),
	})
}

// judgingStop completes a command whose arguments are a member and perhaps one of its stores.
func (a *app) judgingStop(cmd *cobra.Command) *cobra.Command {
	var wait bool
	var spare uint8
	cmd.RunE = a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
		var verdict *stopVerdict
		known := time.Now()
		err := poll(ctx, func() (bool, error) {
			status, err := operator.Health(ctx, c)
			if err == nil {
				verdict, err = judgeStop(status, args[0], args[1:], int(spare))
			}
			// A broker that has just started knows of an unlisted store only once that has dialled again.
			if !errors.Is(err, tallylog.ErrNotFound) {
				known = time.Now()
			} else if wait && time.Since(known) < redialPatience {
				return false, nil
			}
			if err == nil && verdict.Listed && verdict.Safe {
				err = verdict.confirmListed(ctx, c)
			}
			return err == nil && (verdict.Safe || !wait), err
		})
		if verdict == nil {
			return err
		}
		return a.printStop(verdict)
	})
	// It paces a rolling restart: stopping brokers every 2.5 s regardless held a lane up for 4.9 s. It is off,
	// so that a question gets its answer at once. Turn it on in a restart loop. See "Stopping in good order"
	// in journal/decisions/monitoring.md.
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until it is safe, for up to --timeout")
	// It keeps a fault in hand during a restart. It is off, since fewer than seven voters have none to spare. Turn it
	// on with seven or more. See journal/decisions/switches.md.
	cmd.Flags().Uint8Var(&spare, "spare", 0, "demand that the cluster could then take `N` more faults")
	return cmd
}

func judgeStop(status *health.Report, member string, store []string, spare int) (*stopVerdict, error) {
	var names []string
	for _, b := range status.Brokers {
		names = append(names, b.Member)
	}
	id := slices.Index(names, member)
	if id < 0 || member == "" { // which would be an empty seat
		names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
		return nil, badInputf("member %q not found: the cluster has %s", member, strings.Join(names, ", "))
	}
	verdict := &stopVerdict{Member: member, Safe: true, Problems: []tallylog.Problem{}}
	for _, p := range status.Problems {
		verdict.Problems = append(verdict.Problems, tallylog.Problem{Kind: tallylog.ProblemKind(p.Kind), Member: p.Member, Text: p.Text})
	}
	var err error
	if len(store) == 0 {
		verdict.Spare, err = status.SpareWithout(id), status.SafeToStop(id, spare)
	} else {
		verdict.Store = store[0]
		verdict.Listed = status.Brokers[id].Lists(verdict.Store)
		verdict.Spare, err = status.SafeToStopStore(id, verdict.Store, spare)
	}
	if errors.Is(err, tallylog.ErrNotFound) {
		return nil, badInput(err)
	}
	if err != nil {
		verdict.Safe, verdict.Reason = false, err.Error()
	}
	return verdict, nil
}

// confirmListed takes back a yes that was for a restart, if the store is being unlisted. Whoever
// drains it would take that yes for leave to delete it.
func (v *stopVerdict) confirmListed(ctx context.Context, c *tallylog.Client) error {
	// In this order, a proposal that is applied between the two questions shows in the second.
	proposals, err := c.Admin().Proposals(ctx)
	var cluster *tallylog.ClusterInfo
	if err == nil {
		cluster, err = c.DescribeCluster(ctx)
	}
	switch i := slices.IndexFunc(proposals, v.unlistedBy); {
	case err != nil:
		v.Reason = "the cluster did not say whether it is listed: " + err.Error()
	case !slices.ContainsFunc(cluster.Members, func(m tallylog.MemberInfo) bool { return slices.Contains(m.Stores, v.Store) }):
		v.Reason = "its broker has yet to start draining it"
	case i >= 0:
		v.Reason = fmt.Sprintf("the proposal %.12s to drain it is not yet applied: have that approved, or withdraw it", proposals[i].ID)
	}
	v.Safe = v.Reason == ""
	return err
}

// unlistedBy heeds only what the store's own member has approved, so that no other can hold up its restarts.
func (v *stopVerdict) unlistedBy(p *tallylog.Proposal) bool {
	return slices.Contains(p.Approvers, v.Member) && slices.ContainsFunc(p.Changes, func(d tallylog.Difference) bool {
		listed := strings.Split(strings.TrimSuffix(strings.TrimPrefix(d.New, "["), "]"), ",")
		return d.Subject == "member "+v.Member && d.Setting == "stores" && !slices.Contains(listed, v.Store)
	})
}

func (a *app) printStop(v *stopVerdict) error {
	subject := when(v.Store != "", "the store "+v.Store+" of ") + v.Member
	var refusal error
	if !v.Safe {
		refusal = fmt.Errorf("it is not safe to stop %s: %s", subject, v.Reason)
	}
	return cmp.Or(a.print(v, func(t *table) {
		if v.Safe {
			t.row(fmt.Sprintf("It is safe to stop %s. The cluster can then take %s.", subject, moreFaults(max(v.Spare, 0))) +
				when(v.Listed, " The store is still listed, so keep its folder."))
		}
		printProblems(t, v.Problems)
	}), refusal)
}
