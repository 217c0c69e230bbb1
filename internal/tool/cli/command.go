package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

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
