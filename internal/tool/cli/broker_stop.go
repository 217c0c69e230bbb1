package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

// stopVerdict says whether the cluster can do without one broker.
type stopVerdict struct {
	Member string `json:"member"`
	Safe   bool   `json:"safe"`
	// Spare is the faults that the cluster could take with the broker stopped.
	Spare    int                `json:"spare_faults"`
	Reason   string             `json:"reason,omitempty"`
	Problems []tallylog.Problem `json:"problems"`
}

func (a *app) brokerSafeToStop() *cobra.Command {
	var wait bool
	var spare uint8
	cmd := &cobra.Command{
		Use:   "safe-to-stop MEMBER",
		Short: "Say whether the cluster can do without a member's broker now",
		Long: `Say whether the cluster can do without a member's broker now, and exit with 1 if not.

It can if 2f+1 others are sound and hear each other, and enough of them hold all kept history.
The answer reserves nothing, so members must still agree on who goes first.`,
		Example: "  tallylog broker safe-to-stop bank-a && systemctl restart tallylog-broker\n  tallylog broker safe-to-stop bank-a --spare 1 --wait --timeout 10m",
		Args:    arguments(1),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
			var verdict *stopVerdict
			err := poll(ctx, func() (bool, error) {
				status, err := c.Status(ctx)
				if err == nil {
					verdict, err = judgeStop(status, args[0], int(spare))
				}
				return err == nil && (verdict.Safe || !wait), err
			})
			if verdict == nil {
				return err
			}
			return a.printStop(verdict)
		}),
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until it is safe, for up to --timeout")
	cmd.Flags().Uint8Var(&spare, "spare", 0, "demand that the cluster could then take `N` more faults")
	return cmd
}

func judgeStop(status tallylog.Status, member string, spare int) (*stopVerdict, error) {
	var names []string
	for _, b := range status.Brokers {
		names = append(names, b.Member)
	}
	id := slices.Index(names, member)
	if id < 0 {
		return nil, badInputf("member %q not found: the cluster has %s", member, strings.Join(names, ", "))
	}
	verdict := &stopVerdict{Member: member, Safe: true, Spare: status.SpareWithout(id), Problems: status.Problems}
	if err := status.SafeToStop(id, spare); err != nil {
		verdict.Safe, verdict.Reason = false, err.Error()
	}
	return verdict, nil
}

func (a *app) printStop(v *stopVerdict) error {
	var refusal error
	if !v.Safe {
		refusal = fmt.Errorf("it is not safe to stop %s: %s", v.Member, v.Reason)
	}
	return cmp.Or(a.print(v, func(t *table) {
		if v.Safe {
			t.row(fmt.Sprintf("It is safe to stop %s. The cluster can then take %s.", v.Member, moreFaults(v.Spare)))
		}
		printProblems(t, v.Problems)
	}), refusal)
}
