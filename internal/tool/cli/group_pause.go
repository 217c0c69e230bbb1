package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

func (a *app) groupPause() *cobra.Command {
	return a.pausing((*tallylog.Client).Pause, tallylog.PauseGroup, &cobra.Command{
		Use: "pause GROUP", Short: "Ask that a group leave some lanes alone, or all",
		Long: `Ask, for your member, that a group leave some lanes alone, or all.

A lane is paused while f+1 of the group's members ask, or all of them, or by a vote.
Its owner finishes the call in hand and commits, which this waits for. Producers go on,
and retention keeps the events for the group.`,
		Example: "  tallylog group pause settlement --lanes 7",
	})
}

func (a *app) groupResume() *cobra.Command {
	return a.pausing((*tallylog.Client).Resume, tallylog.ResumeGroup, &cobra.Command{
		Use: "resume GROUP", Short: "Take back a request to pause some lanes, or all", Example: "  tallylog group resume settlement",
	})
}

func (a *app) pausing(ask func(*tallylog.Client, context.Context, string, ...int) error, change func(string, ...int) tallylog.Change, cmd *cobra.Command) *cobra.Command {
	var lanes []int
	var vote bool
	cmd.Args, cmd.ValidArgsFunction = arguments(1), groups.complete(a)
	cmd.Flags().IntSliceVar(&lanes, "lanes", nil, "only these `LANE`s")
	// It binds the group whatever its own members ask (gain not measured). It is off, since an incident cannot
	// wait for a quorum. Turn it on for a group that is not your member's. See journal/decisions/splits.md.
	cmd.Flags().BoolVar(&vote, "vote", false, "put it to a vote instead; only a vote resumes what a vote paused")
	propose := a.proposing(cmd, offline(func(args []string) tallylog.Change { return change(args[0], lanes...) })).RunE
	request := a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
		if err := ask(c, ctx, args[0], lanes...); err != nil {
			return err
		}
		v, err := awaitPauses(ctx, c, args[0])
		if err != nil {
			return fmt.Errorf("%w: the request was taken, but paused lanes may still have owners: %s", tallylog.ErrUnknown, err.Error())
		}
		return a.print(v, v.print)
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if vote {
			return propose(cmd, args)
		}
		return request(cmd, args)
	}
	return cmd
}

// pausesView has a group's lanes that are paused, and the others for which some members ask.
type pausesView struct {
	Paused  []int    `json:"paused"`
	Asked   []int    `json:"asked"`
	AskedBy []string `json:"asked_by"`
	// ByVote says that a vote holds some of the paused lanes.
	ByVote bool `json:"by_vote"`
}

// awaitPauses returns once no paused lane has an owner.
func awaitPauses(ctx context.Context, c *tallylog.Client, group string) (v pausesView, _ error) {
	err := poll(ctx, func() (bool, error) {
		info, err := c.DescribeGroup(ctx, group)
		if err != nil || slices.ContainsFunc(info.Lanes, func(l tallylog.GroupLane) bool { return l.Paused && l.Owner != 0 }) {
			return false, err
		}
		v = pausesView{[]int{}, []int{}, []string{}, false}
		for _, l := range info.In(info.Lanes[0].Topic).Lanes {
			if v.AskedBy = append(v.AskedBy, l.PauseAskedBy...); l.Paused {
				v.Paused, v.ByVote = append(v.Paused, l.Lane), v.ByVote || l.PausedByVote
			} else if len(l.PauseAskedBy) > 0 {
				v.Asked = append(v.Asked, l.Lane)
			}
		}
		slices.Sort(v.AskedBy)
		v.AskedBy = slices.Compact(v.AskedBy)
		return true, nil
	})
	return v, err
}

func (v pausesView) print(t *table) {
	const listed = 16
	show := func(lanes []int) string {
		return english.Plural(len(lanes), "lane", "") + when(len(lanes) > 0 && len(lanes) <= listed, fmt.Sprint(" ", lanes))
	}
	t.row("paused", show(v.Paused)+when(v.ByVote, ", by a vote, which group resume --vote undoes"))
	if len(v.Asked) > 0 {
		t.row("too few ask", show(v.Asked))
	}
	if len(v.AskedBy) > 0 {
		t.row("asked by", v.AskedBy)
	}
}
