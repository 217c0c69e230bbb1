package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func (a *app) recover() *cobra.Command {
	cmd := parent("recover", "Bring back a cluster in which more than f brokers must rejoin, or which has lost a block's events",
		a.recoverPlan(), a.recoverSign(), a.recoverApply(), a.recoverClusterFile(), a.recoverExport())
	cmd.Long = cmd.Short + `.

One admin makes a plan, the admins of a quorum of members sign it, and one applies it. Every broker
that can run must be running, and must not restart from the first step to the last.`
	cmd.Example = "  tallylog recover plan --out recovery.plan\n  tallylog recover sign recovery.plan\n  tallylog recover apply recovery.plan"
	return cmd
}

func (a *app) recoverPlan() *cobra.Command {
	var out string
	var how operator.Planning
	var after string
	cmd := &cobra.Command{
		Use:     "plan --out FILE",
		Short:   "Ask every broker what it holds, and say what may be lost; changes nothing",
		Example: "  tallylog recover plan --out recovery.plan",
		Args:    arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			if after != "" {
				record, err := os.ReadFile(after)
				if err != nil {
					return badInput(err)
				}
				signed, err := recovery.ParseRecord(record)
				if err != nil {
					return badInputf("%s: %w", after, err)
				}
				how.After = append(how.After, signed)
			}
			file, unheard, err := operator.PlanRecovery(ctx, c, how)
			noteUnheard("was not heard", unheard)
			if err != nil {
				return err
			}
			if err := config.Replace(out, file, config.Public); err != nil {
				return badInput(err)
			}
			_, plan, err := a.readPlan(out)
			if err != nil {
				return err
			}
			return a.printPlan(plan)
		}),
	}
	requiredFlag(cmd, &out, "out", "the `FILE` to write the plan to")
	cmd.Flags().StringSliceVar(&how.Without, "without", nil, "leave out the brokers of these `MEMBERS`, and give up what only they hold")
	cmd.Flags().StringVar(&after, "after", "", "a `FILE` with other admins' records of an earlier plan, if recover sign asks for that")
	return cmd
}

func (a *app) recoverSign() *cobra.Command {
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "sign FILE",
		Short: "Check a plan offline, show it, and add this member's signature to the file",
		Long: `Check a plan offline, show it, and add this member's signature to the file.

All that is shown is worked out again from the brokers' signed accounts, so the plan's author
can only have left brokers out. Copies that were signed side by side can be joined with cat.`,
		Example: "  tallylog recover sign recovery.plan --dry-run\n  tallylog recover sign recovery.plan",
		Args:    arguments(1),
		RunE: a.local(func(args []string) error {
			profile, plan, err := a.readPlan(args[0])
			if err != nil {
				return err
			}
			if !dryRun {
				if err := operator.SignRecovery(profile, plan); err != nil {
					return fmt.Errorf("cannot sign: %w", err)
				}
				path, err := filepath.EvalSymlinks(args[0]) // the members may share one file
				if err == nil {
					err = config.Replace(path, plan.File(), config.Public)
				}
				if err != nil {
					return err
				}
			}
			return a.printPlan(plan)
		}),
	}
	// It shows what a plan gives up before anything is signed (gain not measured). It is off, since the
	// command's job is to sign. Turn it on to read a plan first. See journal/decisions/switches.md.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only check and show the plan")
	return cmd
}

const (
	relist      = "writes no topic, reads no private one and is in no group, until topic update and group update list it again."
	anyNewcomer = "Any member whose admission was in lost blocks " + relist
)

func (a *app) recoverApply() *cobra.Command {
	return &cobra.Command{
		Use:     "apply FILE",
		Short:   "Hand a signed plan to the brokers, and wait until the cluster answers",
		Example: "  tallylog recover apply recovery.plan --timeout 5m",
		Args:    arguments(1),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
			_, plan, err := a.readPlan(args[0])
			if err != nil {
				return err
			}
			era, unheard, err := operator.ApplyRecovery(ctx, c, plan)
			noteUnheard("did not take the plan", unheard)
			unrevoked := plan.MayLoseRevocations()
			if len(unrevoked) > 0 && (err == nil || errors.Is(err, tallylog.ErrUnknown)) {
				note("Any revocation in lost blocks is lost too, unless it was made from a folder that signed the plan. "+
					"Before producers start, each of these members must run tallylog cert list, and revoke again what that does not show as revoked: %s.", strings.Join(unrevoked, ", "))
			}
			if errors.Is(err, tallylog.ErrUnknown) {
				note("%s", anyNewcomer)
				return fmt.Errorf("%w\nThose that are catching up act on it when they have: watch tallylog status. If the cluster stays stopped, make a new plan, with --without for any broker that holds this one up", err)
			} else if err != nil {
				return err
			}
			for _, m := range era.Terms.GetMembers() {
				if len(m.TopicKeys) > 0 {
					note("The recovery kept the newest reading key of %s, whose limited readers wait until it runs tallylog cert reading-keys.", m.Name)
				} else if len(m.Revoked) > 0 {
					note("The recovery kept lost revocations of %s, which must run tallylog cert reading-keys before private events are sent.", m.Name)
				}
			}
			unlisted, err := operator.UnlistedNewcomers(ctx, c, era)
			if err != nil {
				note("%s", anyNewcomer)
			}
			for _, name := range unlisted {
				note("The admission of %s was in lost blocks. It is still a member, but %s", name, relist)
			}
			closed, paused := era.Terms.GetCloses(), era.Terms.GetPausesRetention()
			if closed {
				note("The cluster is closed, so clients and retention wait, since %s.", identity.ClosedBecause)
			} else if paused {
				note("Retention is paused, since %s.", identity.ClosedBecause)
			}
			outcome := map[string]any{
				"height": era.Last, "era": era.Serial, "not_taken": unheard, "repeat_revocations": unrevoked, "unlisted_newcomers": unlisted,
				"paused_retention": paused, "closed": closed,
			}
			return a.print(outcome, func(t *table) {
				t.row(fmt.Sprintf("The cluster is running again, above block %d.", era.Last))
			})
		}),
	}
}

func (a *app) recoverClusterFile() *cobra.Command {
	return a.writingClusterFile(&cobra.Command{
		Use:   "cluster-file --out FILE",
		Short: "Write the cluster file that a plan goes by, for a broker whose new keys no export shows",
		Long: `Write the cluster file with every change of keys and addresses that any one broker can prove.

A plan goes by those, so it hears a broker only under its new key. Use this only if the cluster
needs a recovery. Otherwise the old key may still have to vote, and cluster export waits for that.`,
		Example: "  tallylog recover cluster-file --out cluster.toml",
	}, func(c *tallylog.Client, ctx context.Context) ([]byte, error) {
		file, unheard, err := operator.RecoveryClusterFile(ctx, c)
		noteUnheard("was not heard", unheard)
		return file, err
	})
}

func (a *app) readPlan(path string) (*config.Profile, *recovery.Plan, error) {
	if a.profilePath() == "" {
		return nil, nil, errNoProfile
	}
	profile, err := config.LoadProfile(a.profilePath())
	if err != nil {
		return nil, nil, badInput(err)
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, badInput(err)
	}
	plan, err := recovery.ParseFile(profile.Chain, file)
	if err != nil {
		return nil, nil, badInputf("%s: %w", path, err)
	}
	return profile, plan, nil
}

func noteUnheard(what string, unheard operator.Unheard) {
	for _, member := range slices.Sorted(maps.Keys(unheard)) {
		note("The broker of %s %s: %s", member, what, unheard[member])
	}
}
