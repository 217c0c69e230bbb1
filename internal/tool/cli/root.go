// Package cli is the tallylog command. Each command has files named for it. Data goes to standard
// output and all else to standard error, and text that members chose is printed
// through a table or as JSON, so that it cannot drive the terminal.
package cli

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/tool/decimal"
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
	insideLine.Lock() // for good, since a write may have been left behind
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
	root.PersistentPreRunE = refuseEmptyFlags
	root.SilenceErrors, root.SilenceUsage = true, true
	// It gives programs exact bytes and fields (gain not measured). It is off, since text is for people, and
	// quicker: consume printed 650,000 lines/s against 305,000 in one run. Turn it on when a program reads the
	// output. See journal/decisions/settling.md.
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print JSON, one value a line")
	a.addClientFlags(root)

	helpSection(root, "Events", a.produce(), a.consume())
	helpSection(root, "Inspecting and changing the cluster", a.status(), a.doctor(), a.console(), a.topic(), a.group(), a.producer(), a.member(), a.cluster(), a.proposal(), a.backup(), a.archive(), a.recover())
	helpSection(root, "Disputes", a.prove(), a.verify())
	helpSection(root, "Servers", a.dev(), a.broker(), a.store(), a.relay(), a.kafka(), a.inspect())
	helpSection(root, "Keys", a.setup(), a.cert())
	root.AddCommand(a.version())
	decimal.Flags(root)
	return root
}

func helpSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}
