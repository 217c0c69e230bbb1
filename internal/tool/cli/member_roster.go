package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func (a *app) memberAdmit() *cobra.Command {
	cmd := &cobra.Command{
		Use: "admit CARD", Short: "Propose a new member, which votes once it has the history",
		Long: `Propose a new member, by the card that it has made with setup init --fingerprint.
Approvers must compare the proposal with a card that they got from that member itself.

Once it is applied, the member is a candidate, and reads every topic that is not private. Give it
the output of cluster export, for setup join. Its broker votes once it has fetched all history.
It takes any seat that an expulsion left empty.`,
		Example: "  tallylog member admit bank-7-card.toml --replacing bank-2",
		Args:    arguments(1),
	}
	leaver := cmd.Flags().String("replacing", "", "the `MEMBER` that leaves when the new one begins to vote")
	return a.proposingVoters(cmd, byCard(func(card tallylog.Card) tallylog.Change {
		if cmd.Flags().Changed("replacing") {
			return tallylog.SwapMember(card, *leaver)
		}
		return tallylog.AdmitMember(card)
	}))
}

func (a *app) memberRemove() *cobra.Command {
	return a.proposingVoters(&cobra.Command{
		Use: "remove MEMBER", Short: "Propose that a member leaves for good",
		Long: `Propose that a member leaves for good. Its vote and its clients end once a quorum of the others have
all history. Its broker then drains, and stops by itself. This also drops a candidate, or
closes the seat that an expelled member left empty.`,
		Example: "  tallylog member remove bank-6 --faulty 1",
		Args:    arguments(1), ValidArgsFunction: members.complete(a),
	}, offline(func(args []string) tallylog.Change { return tallylog.RemoveMember(args[0]) }))
}

// proposingVoters is proposing, for a change that may take f along.
func (a *app) proposingVoters(cmd *cobra.Command, draft drafter) *cobra.Command {
	f := cmd.Flags().Int("faulty", 0, "make `F` the number of voters that may be hostile, in the same step")
	return a.proposing(cmd, func(ctx context.Context, c *tallylog.Client, args []string) (tallylog.Change, error) {
		change, err := draft(ctx, c, args)
		if cmd.Flags().Changed("faulty") {
			change = change.WithFaulty(*f)
		}
		return change, err
	})
}

func (a *app) memberExpel() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "expel MEMBER", Short: "Propose to shut a member out at once and for good",
		Long: `Propose to shut a member out at once and for good, whatever other change is under way.
Its seat stays empty, and counts as a fault until member admit fills it or member remove closes it.`,
		Example: "  tallylog member expel bank-6",
		Args:    arguments(1), ValidArgsFunction: members.complete(a),
	}, offline(func(args []string) tallylog.Change { return tallylog.ExpelMember(args[0]) }))
}

func (a *app) memberFaulty() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "faulty F", Short: "Propose how many voters may be hostile, which takes 3F+1 of them",
		Example: "  tallylog member faulty 2",
		Args:    arguments(1),
	}, func(_ context.Context, _ *tallylog.Client, args []string) (tallylog.Change, error) {
		f, err := strconv.Atoi(args[0])
		if err != nil {
			return tallylog.Change{}, badInputf("F must be a whole number, not %q", args[0])
		}
		return tallylog.SetFaulty(f), nil
	})
}

func (a *app) memberCancel() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "cancel", Short: "Propose to give up an approved change of voters that is not yet in force",
		Example: "  tallylog member cancel",
		Args:    arguments(0),
	}, offline(func([]string) tallylog.Change { return tallylog.CancelMemberChange() }))
}

func (a *app) setupJoin() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "join CLUSTER-FILE --dir FOLDER",
		Short:   "Make an admitted member's cluster file and data folder, from an export",
		Example: "  tallylog setup join export.toml --dir bank-7",
		Args:    arguments(1),
	}
	folderFlag(cmd, &dir)
	cmd.RunE = a.local(func(args []string) error {
		var card config.Card
		known, err := config.LoadCluster(args[0])
		if err := cmp.Or(err, config.Read(filepath.Join(dir, member.CardFile), &card)); err != nil {
			return err
		}
		if id, ok := known.Cluster.MemberNamed(card.Name); !ok || !identity.SameKeys(known.Cluster.Member(id), card.Wire()) || known.Cluster.Member(id).Left {
			return fmt.Errorf("%s does not have %s as a member with this folder's keys: get a file from tallylog cluster export, once member admit is applied", args[0], card.Name)
		}
		path := filepath.Join(dir, member.ClusterFile)
		if err := install(dir, &known.ClusterFile, server.JoinData); err != nil {
			return err
		}
		return a.printStep(known.Cluster, "cluster", path)
	})
	return cmd
}

// attends reports whether a broker is of a member that does not vote.
func attends(b tallylog.BrokerStatus) bool {
	return b.State == tallylog.Candidate || b.State == tallylog.Draining
}
