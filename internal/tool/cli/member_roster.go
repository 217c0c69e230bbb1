package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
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
		Use: "admit CARD...", Short: "Propose a new voter, or some participants",
		Long: `Propose a new member, by the card that it has made with setup init --fingerprint.
Approvers must compare the proposal with a card that they got from that member itself.

Once it is applied, the member is a candidate, and reads every topic that is not private. Give it
the output of cluster export, for setup join. Its broker votes once it has fetched all history.
It takes any seat that an expulsion left empty.

A card from setup init --no-broker makes a participant, which has no broker and never votes.
One proposal may admit many of those.`,
		Example: "  tallylog member admit bank-7-card.toml --replacing bank-2",
		Args:    cobra.MinimumNArgs(1),
	}
	leaver := cmd.Flags().String("replacing", "", "the `MEMBER` that leaves when the new one begins to vote")
	return a.proposingVoters(cmd, func(_ context.Context, _ *tallylog.Client, args []string) (tallylog.Change, error) {
		switch cards, err := readAll[tallylog.Card](args); {
		case err != nil || !cmd.Flags().Changed("replacing"):
			return tallylog.AdmitMember(cards...), badInput(err)
		case len(cards) > 1:
			return tallylog.Change{}, badInputf("--replacing takes one card, not %d", len(cards))
		default:
			return tallylog.SwapMember(cards[0], *leaver), nil
		}
	})
}

func (a *app) memberAllow() *cobra.Command {
	var flags tallylog.Allowance
	cmd := &cobra.Command{
		Use: "allow PARTICIPANT", Short: "Propose another allowance for a participant; 0 restores a default",
		Example: "  tallylog member allow shop-1 --workers 16 --requests 200",
		Args:    arguments(1), ValidArgsFunction: members.complete(a),
	}
	f := cmd.Flags()
	f.Uint32Var(&flags.Requests, "requests", 0, "a second, such as commits; at least 8 for each worker")
	f.Uint32Var(&flags.Batches, "batches", 0, "a second, through any one relay")
	f.TextVar(&flags.Bytes, "bytes", tallylog.Size(0), "the `SIZE` of a second's events, through any one relay")
	f.Uint32Var(&flags.Producers, "producers", 0, "that are open")
	f.Uint32Var(&flags.Workers, "workers", 0, "in all groups")
	f.Uint32Var(&flags.Connections, "connections", 0, "to each server")
	f.Uint32Var(&flags.Groups, "groups", 0, "of its own, which it makes with no vote")
	f.Lookup("bytes").DefValue = ""
	return a.proposing(cmd, offline(func(args []string) tallylog.Change {
		return tallylog.UpdateAllowance(args[0], func(own *tallylog.Allowance) {
			given(cmd, "requests", &own.Requests, flags.Requests)
			given(cmd, "batches", &own.Batches, flags.Batches)
			given(cmd, "bytes", &own.Bytes, flags.Bytes)
			given(cmd, "producers", &own.Producers, flags.Producers)
			given(cmd, "workers", &own.Workers, flags.Workers)
			given(cmd, "connections", &own.Connections, flags.Connections)
			given(cmd, "groups", &own.Groups, flags.Groups)
		})
	}))
}

func (a *app) memberRemove() *cobra.Command {
	return a.proposingVoters(&cobra.Command{
		Use: "remove MEMBER", Short: "Propose that a member leaves for good",
		Long: `Propose that a member leaves for good. Its vote and its clients end once a quorum of the others have
all history. Its broker then drains, and stops by itself. This also drops a candidate or participant at once, or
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
		switch {
		case !card.Participant():
			err = install(dir, &known.ClusterFile, server.JoinData)
		case !slices.Contains(identity.FingerprintsIn(card.CA), known.Cluster.ID.String()):
			err = fmt.Errorf("%s is another cluster's: its fingerprint is %s, which is not the one that setup init was given", args[0], known.Cluster.ID)
		default:
			err = config.Create(path, config.Encode(&known.ClusterFile), config.Public)
		}
		if err != nil {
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
