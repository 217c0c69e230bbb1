package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

type consumeFlags struct {
	group, keySep    string
	command, key     string
	emit, emitFormat string
	header           string
	lanes            []int
	offset           offsetFlag
	since, until     timeFlag
	untilEnd, toHead bool
	count            uint64
}

func (f consumeFlags) output(ctx context.Context) *lineio.Sink {
	if f.group == "" {
		return lineio.NewSink(ctx)
	}
	return lineio.NewSinkTo(ctx, lineio.HandedOver(os.Stdout))
}

func (a *app) consume() *cobra.Command {
	var flags consumeFlags
	cmd := &cobra.Command{
		Use:   "consume TOPIC[,TOPIC...]",
		Short: "Print verified events, as a reader or as a worker of a group",
		Long: `Print verified events as they come, one a line. Each lane's events are in order.

Alone, it reads from the oldest kept events and commits nothing. With --group, it
takes a share of the group's lanes, commits what its reader has taken, and hands its
lanes over when interrupted. With --exec too, it gives each batch of lines to a run of
a shell command, and commits the batch only if that exits with 0. With --emit too,
each line that the command prints becomes an event of that topic, if and only if the
batch is committed. In a group of several topics, name them all: each lane's events
then come in the order of their blocks.

A signal gives exit code 0, or 1 if --until-end, --count or a batch is left undone. In a group,
a line that is longer than the pipe holds needs Linux, and a pipe of the same user.`,
		Example: `  tallylog consume payments --until-end
  tallylog consume payments --lanes 3,7 --offset -10 --json
  tallylog consume payments --since 15m
  tallylog consume payments --key acct-1 --until-end --json
  tallylog consume payments --archive s3://bank-0/log --cluster cluster.toml --key acct-1 --since 2027-01-01 --to-head
  tallylog consume payments --group settlement
  tallylog consume orders,cancellations --group matching --json
  tallylog consume payments --group settlement --exec ./settle.sh
  tallylog consume payments --group netting --exec ./net --emit netted --key-sep :`,
		Args:              arguments(1),
		ValidArgsFunction: topics.complete(a),
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if flags.count == 0 && cmd.Flags().Changed("count") {
				return errors.New("--count must be at least 1")
			}
			// An unset shell variable must not pass every key's events for one's.
			if flags.key == "" && cmd.Flags().Changed("key") {
				return errors.New("--key is empty")
			}
			if flags.toHead && !cmd.Flags().Changed("archive") {
				return errors.New("--to-head needs --archive")
			}
			if flags.header != "" && !strings.Contains(flags.header, "=") {
				return errors.New("--header must be NAME=VALUE")
			}
			if cmd.Flags().Changed("exec") && (flags.group == "" || strings.TrimSpace(flags.command) == "") {
				return errors.New("--exec needs a command, and --group")
			}
			if (cmd.Flags().Changed("emit") || cmd.Flags().Changed("emit-format")) && (flags.emit == "" || flags.command == "") {
				return errors.New("--emit needs a topic, --exec and --group")
			}
			if flags.emitFormat != "text" && flags.emitFormat != "json" {
				return fmt.Errorf("--emit-format must be text or json, not %q", flags.emitFormat)
			}
			return nil
		},
		RunE: a.connected(func(ctx context.Context, c *tallylog.Client, args []string) error {
			// A reader that goes away, as head does, must not keep a worker from leaving in good order.
			outliveReaders()
			r := &consumption{consumeFlags: flags, app: a, client: c, source: c, out: flags.output(ctx)}
			return ignore(unwritten(r.run(ctx, args[0])), syscall.EPIPE)
		}),
	}
	new(archiveFlags).instead(a, cmd, func(ctx context.Context, archive *tallylog.Archive, args []string) error {
		outliveReaders()
		r := &consumption{consumeFlags: flags, app: a, source: archive, out: flags.output(ctx)}
		return ignore(r.readArchive(ctx, archive, args[0]), syscall.EPIPE)
	})
	f := cmd.Flags()
	f.StringVar(&flags.group, "group", "", "work in this `GROUP`")
	// It commits only what was handled, where a pipe shows only what was read. It is off, since each batch costs a
	// process. Turn it on if the handler can fail. See journal/decisions/switches.md.
	f.StringVar(&flags.command, "exec", "", "in a group, run `COMMAND` on each batch, and commit if it exits with 0")
	// It stores each result once, where a pipe into produce can repeat it. It is off, since it needs the role producer.
	// Turn it on if the results go to a topic. See journal/decisions/exactly-once.md.
	f.StringVar(&flags.emit, "emit", "", "append the lines that the command prints to `TOPIC`, exactly once")
	f.StringVar(&flags.emitFormat, "emit-format", "text", "of those lines, as produce takes them: text or json")
	// It makes the command end by itself (gain not measured). It is off, since a consumer should also get
	// later events. Turn it on in scripts and batch jobs. See journal/decisions/settling.md.
	f.BoolVar(&flags.untilEnd, "until-end", false, "exit at the lane ends that hold now")
	// It reads all that an archive has (gain not measured). It is off, since an old copy would then pass for the whole
	// topic. Turn it on if you check the time that it prints. See journal/bugs/archives/old-archive-ends-read.md.
	f.BoolVar(&flags.toHead, "to-head", false, "read as far as the archive goes, and print that time")
	f.Var(&flags.until, "until", "wait for this "+timeUsage+", and exit after the last event from before it")
	f.IntSliceVar(&flags.lanes, "lanes", nil, "read only these `LANE`s")
	f.StringVar(&flags.key, "key", "", "print only events with this `KEY`, and read only its lane")
	f.StringVar(&flags.header, "header", "", "print only events with this header, given as `NAME=VALUE`")
	startFlags(cmd, &flags.offset, &flags.since)
	f.Uint64VarP(&flags.count, "count", "n", 0, "exit after `N` events")
	f.StringVar(&flags.keySep, "key-sep", "", "print each event's key and `SEP` before its value, and read emitted lines so too")
	cmd.MarkFlagsMutuallyExclusive("group", "offset", "since")
	cmd.MarkFlagsMutuallyExclusive("until", "until-end")
	cmd.MarkFlagsMutuallyExclusive("until", "to-head")
	for _, name := range []string{"lanes", "key", "header", "count", "archive"} {
		cmd.MarkFlagsMutuallyExclusive("group", name)
	}
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("group", groups.complete(a)))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("emit", topics.complete(a)))
	return cmd
}
