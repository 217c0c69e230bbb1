// Command tallylab runs scenarios against real Tallylog processes, with load, liars
// and faults, and checks what clients saw against every promise.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/tool/decimal"
)

const (
	exitFailed = 1
	exitUsage  = 2
)

// failure is an error that came after the command line and its files were accepted.
type failure struct{ error }

func failed(err error) error {
	if err == nil {
		return nil
	}
	return failure{err}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{
		Use:           "tallylab",
		Short:         "Run Tallylog under load, lies and faults, and check its promises",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(demoCommand(), runCommand(), planCommand(), roleCommand(), judgeCommand(), simCommand(), auditCommand())
	decimal.Flags(root)
	err := root.ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "tallylab:", err)
	if errors.As(err, &failure{}) {
		os.Exit(exitFailed)
	}
	os.Exit(exitUsage)
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
