package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func (a *app) proposal() *cobra.Command {
	return parent("proposal", "Read, approve and withdraw changes that need a quorum of members",
		a.proposalList(), a.proposalShow(), a.proposalApprove(), a.proposalWithdraw())
}

// drafter works out the change that a command asks for.
type drafter func(ctx context.Context, c *tallylog.Client, args []string) (tallylog.Change, error)

// proposing completes a command that proposes one change.
func (a *app) proposing(cmd *cobra.Command, draft drafter) *cobra.Command {
	var reason string
	noteFlag(cmd, &reason)
	cmd.RunE = a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
		change, err := draft(ctx, c, args)
		if err != nil {
			return unwritten(err)
		}
		if cmd.Parent().Name() == "group" && identity.OwnerOf(args[0]) != "" {
			return a.applyOwn(ctx, c, args[0], change)
		}
		p, err := c.Admin().Propose(ctx, reason, change)
		if err != nil {
			return err
		}
		warnOfFewArchives(c, p)
		return a.printProposal(p)
	})
	return cmd
}

func warnOfFewArchives(c *tallylog.Client, p *tallylog.Proposal) {
	safe := 2*blocking.Of(c).Cluster().Faulty() + 1
	for _, d := range p.Changes {
		if listed := len(strings.Fields(strings.ReplaceAll(d.New, ",", " "))); d.Setting == "archives" && 0 < listed && listed < safe {
			fmt.Fprintf(os.Stderr, "With fewer than %d archives, hostile members could let %s lose events that no honest archive has.\n", safe, d.Subject)
		}
	}
}

func noteFlag(cmd *cobra.Command, note *string) {
	cmd.Flags().StringVar(note, "note", "", "`TEXT` for the members who will judge the proposal")
}

// offline is a drafter that need not ask the cluster.
func offline(draft func(args []string) tallylog.Change) drafter {
	return func(_ context.Context, _ *tallylog.Client, args []string) (tallylog.Change, error) {
		return draft(args), nil
	}
}

func (a *app) printProposal(p *tallylog.Proposal) error {
	return a.print(p, func(t *table) {
		state := fmt.Sprintf("open: it needs %d more to run tallylog proposal approve", p.Needed-len(p.Approvers))
		if p.Applied {
			state = fmt.Sprint("applied as version ", p.Version)
		} else if len(p.Approvers) >= p.Needed {
			state = "approved: it waits for brokers to have those rules, which tallylog status shows"
		}
		t.row("proposal", p.ID)
		t.row("proposer", p.Proposer)
		if p.Note != "" {
			t.row("its note", p.Note)
		}
		if len(p.Without) > 0 {
			t.row("goes without", p.Without)
		}
		t.row("approved by", p.Approvers)
		t.row("state", state)
		t.section("SUBJECT", "SETTING", "CHANGE")
		for _, d := range p.Changes {
			t.row(d.Subject, d.Setting, oldToNew(d))
		}
		if slices.ContainsFunc(p.Changes, func(d tallylog.Difference) bool { return d.Setting == "banned" && d.New == "true" }) {
			fmt.Fprintln(os.Stderr, banLimits)
		}
	})
}

func oldToNew(d tallylog.Difference) string {
	return cmp.Or(d.Old, "(none)") + " -> " + cmp.Or(d.New, "(none)")
}

func (a *app) proposalList() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the open proposals", Example: "  tallylog proposal list", Args: arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			proposals, err := c.Admin().Proposals(ctx)
			if err != nil {
				return err
			}
			return a.print(map[string]any{"proposals": proposals}, func(t *table) {
				t.row("ID", "PROPOSER", "APPROVALS", "CHANGES")
				for _, p := range proposals {
					t.row(p.ID, p.Proposer, fmt.Sprintf("%d of %d", len(p.Approvers), p.Needed), strings.Join(operator.SubjectsOf(p), ", "))
				}
			})
		}),
	}
}

func (a *app) proposalShow() *cobra.Command {
	return &cobra.Command{
		Use: "show ID", Short: "Show all that a proposal would change", Example: "  tallylog proposal show $ID", Args: arguments(1),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
			p, err := c.Admin().Proposal(ctx, args[0])
			if err != nil {
				return err
			}
			return a.printProposal(p)
		}),
	}
}

func (a *app) proposalApprove() *cobra.Command {
	return &cobra.Command{
		Use: "approve ID", Short: "Approve a proposal for your member", Example: "  tallylog proposal approve $ID", Args: arguments(1),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
			p, err := c.Admin().Approve(ctx, args[0])
			if err != nil {
				return err
			}
			return a.printProposal(p)
		}),
	}
}

func (a *app) proposalWithdraw() *cobra.Command {
	return &cobra.Command{
		Use: "withdraw ID", Short: "Take back your member's approval, or its own proposal", Example: "  tallylog proposal withdraw $ID", Args: arguments(1),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
			if err := c.Admin().Withdraw(ctx, args[0]); err != nil {
				return err
			}
			return a.report("withdrawn", args[0])
		}),
	}
}
