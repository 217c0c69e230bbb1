// Package cli is the tallylog command. Each command has files named for it. Data goes to standard
// output and all else to standard error, and text that members chose is printed
// through a table or as JSON, so that it cannot drive the terminal.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/release"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/decimal"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

// Main runs the command that os.Args names, and returns the exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks for an orderly end, and a second one kills.
	context.AfterFunc(ctx, stop)

	a := &app{log: newLogQueue(os.Stderr)}
	defer a.log.close()
	log.SetOutput(a.log) // of clients, which log from their loops too
	cmd, err := a.root().ExecuteContextC(ctx)
	lineio.StopWriting()
	if err == nil {
		return exitDone
	}
	for line := range strings.SplitSeq("tallylog: "+err.Error(), "\n") {
		fmt.Fprintln(a.log, printable(line))
	}
	if !a.started {
		fmt.Fprintf(a.log, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitUsage
	}
	return exitCode(err)
}

// app holds the flags that commands share.
type app struct {
	clientFlags
	json bool
	log  *logQueue
	// started is false until cobra has accepted the command line.
	started bool
}

func (a *app) root() *cobra.Command {
	root := parent("tallylog", "A message log whose consumer groups keep working when brokers lie")
	root.Long = root.Short + `.

Exit codes: 0 done, 1 failed, 2 bad usage or input, 3 refused (nothing more was
written), 4 outcome unknown.`
	root.Example = `  tallylog dev --dir /tmp/tally &
  export TALLYLOG_PROFILE=/tmp/tally/client.toml
  echo 'acct-1:pay 10' | tallylog produce payments --key-sep :
  tallylog consume payments --until-end`
	root.PersistentPreRunE = refuseUnclearFlags
	root.SilenceErrors, root.SilenceUsage = true, true
	// It gives programs exact bytes and fields (gain not measured). It is off, since text is for people, and
	// quicker: consume printed 650,000 lines/s against 305,000 in one run. Turn it on when a program reads the
	// output. See journal/decisions/settling.md.
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print JSON, one value a line")
	a.addClientFlags(root)

	helpSection(root, "Events", a.produce(), a.consume(), a.trace())
	helpSection(root, "Inspecting and changing the cluster", a.status(), a.doctor(), a.console(), a.topic(), a.group(), a.producer(), a.member(), a.cluster(), a.proposal(), a.backup(), a.archive(), a.recover())
	helpSection(root, "Disputes", a.prove(), a.verify())
	helpSection(root, "Servers", a.dev(), a.broker(), a.store(), a.relay(), a.kafka(), a.inspect())
	helpSection(root, "Keys", a.setup(), a.cert())
	root.AddCommand(a.version())
	decimal.Flags(root)
	noteRepeats(root)
	return root
}

func helpSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

type versionView struct {
	Version       string `json:"version"`
	Go            string `json:"go"`
	Platform      string `json:"platform"`
	NewestRules   int    `json:"newest_rules"`
	Wire          string `json:"wire_format"`
	DiskFormat    int    `json:"disk_format"`
	ClusterFormat int    `json:"cluster_file_format"`
}

func (a *app) version() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Show the build, and the versions of its rules and formats",
		Example: "  tallylog version --json",
		Args:    arguments(0),
		RunE: a.local(func([]string) error {
			v := versionView{
				release.Version(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH,
				tallylog.NewestRules, channel.Request.Name, datadir.Format, config.ClusterFormat,
			}
			return a.print(v, func(t *table) {
				t.row("tallylog", v.Version)
				t.row("built with", v.Go+" for "+v.Platform)
				t.row("newest rules", v.NewestRules)
				t.row("wire format", v.Wire)
				t.row("disk format", v.DiskFormat)
				t.row("cluster file format", v.ClusterFormat)
			})
		}),
	}
}

// parent is a command that only holds others. Left to cobra, a misspelt one among
// them would print the help and succeed.
func parent(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			return unknownCommand(cmd, args[0])
		},
	}
	cmd.AddCommand(commands...)
	return cmd
}

func unknownCommand(parent *cobra.Command, name string) error {
	parent.SuggestionsMinimumDistance = 2
	if near := parent.SuggestionsFor(name); len(near) > 0 {
		return fmt.Errorf("unknown command %q: did you mean %q?", name, near[0])
	}
	return fmt.Errorf("unknown command %q", name)
}

// action is the body of a command.
type action func(ctx context.Context, args []string) error

func (a *app) run(do action) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		a.started = true
		err := do(cmd.Context(), args)
		if calledOff(cmd.Context(), err) {
			return errInterrupted
		}
		return err
	}
}

// local is for commands that only read and write files, so any failure is the input's unless it has a code.
func (a *app) local(do func(args []string) error) func(*cobra.Command, []string) error {
	return a.run(func(_ context.Context, args []string) error {
		err := do(args)
		if _, chosen := errors.AsType[exitError](err); chosen {
			return err
		}
		return badInput(err)
	})
}

// arguments is cobra.ExactArgs with a message that shows what is wanted.
func arguments(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) == n:
			return nil
		case len(args) > n && cmd.HasSubCommands():
			return unknownCommand(cmd, args[0])
		}
		return fmt.Errorf("usage: %s", cmd.UseLine())
	}
}
