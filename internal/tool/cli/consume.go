package cli

import (
	"context"
	"errors"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

type consumeFlags struct {
	group, keySep string
	lanes         []int
	offset        offsetFlag
	since         timeFlag
	untilEnd      bool
	count         uint64
}

func (a *app) consume() *cobra.Command {
	var flags consumeFlags
	cmd := &cobra.Command{
		Use:   "consume TOPIC",
		Short: "Print verified events, as a reader or as a worker of a group",
		Long: `Print verified events as they come, one a line. Each lane's events are in order.

Alone, it reads from the oldest kept events and commits nothing. With --group, it
takes a share of the group's lanes, commits what it has printed, and hands its lanes
over when interrupted.`,
		Example: `  tallylog consume payments --until-end
  tallylog consume payments --lanes 3,7 --offset -10 --json
  tallylog consume payments --since 15m
  tallylog consume payments --group settlement`,
		Args:              arguments(1),
		ValidArgsFunction: topics.complete(a),
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if flags.count == 0 && cmd.Flags().Changed("count") {
				return errors.New("--count must be at least 1")
			}
			return nil
		},
		RunE: a.connected(func(ctx context.Context, c *tallylog.Client, args []string) error {
			// A reader that goes away, as head does, must not keep a worker from leaving in good order.
			signal.Ignore(syscall.SIGPIPE)
			r := &consumption{consumeFlags: flags, app: a, client: c, out: newSink(ctx)}
			return ignore(unwritten(r.run(ctx, args[0])), syscall.EPIPE)
		}),
	}
	f := cmd.Flags()
	f.StringVar(&flags.group, "group", "", "work in this `GROUP`")
	f.BoolVar(&flags.untilEnd, "until-end", false, "exit at the lane ends that hold now")
	f.IntSliceVar(&flags.lanes, "lanes", nil, "read only these `LANE`s")
	startFlags(cmd, &flags.offset, &flags.since)
	f.Uint64VarP(&flags.count, "count", "n", 0, "exit after `N` events")
	f.StringVar(&flags.keySep, "key-sep", "", "print each event's key and `SEP` before its value")
	cmd.MarkFlagsMutuallyExclusive("group", "offset", "since")
	cmd.MarkFlagsMutuallyExclusive("group", "lanes")
	cmd.MarkFlagsMutuallyExclusive("group", "count")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("group", groups.complete(a)))
	return cmd
}
