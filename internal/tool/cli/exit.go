package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

const (
	exitDone = iota
	exitFailed
	exitUsage
	exitRefused
	exitUnknown
)

// exitError is an error whose command has chosen the exit code.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

func exitWith(code int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

func badInput(err error) error { return exitWith(exitUsage, err) }

func badInputf(format string, args ...any) error { return badInput(fmt.Errorf(format, args...)) }

// inputErrors are mended by changing what was given, not by trying again.
var inputErrors = []error{
	tallylog.ErrInvalid, tallylog.ErrNotFound, tallylog.ErrTrimmed,
	disk.ErrLocked, datadir.ErrForeign, datadir.ErrBackup, server.ErrListen,
}

func exitCode(err error) int {
	if chosen, ok := errors.AsType[exitError](err); ok {
		return chosen.code
	} else if _, unfit := errors.AsType[lineio.UnfitError](err); unfit {
		return exitUsage
	}
	switch {
	case errors.Is(err, tallylog.ErrUnknown):
		return exitUnknown
	case errors.Is(err, client.ErrSessionIdled):
		return exitRefused
	case slices.ContainsFunc(inputErrors, func(target error) bool { return errors.Is(err, target) }):
		return exitUsage
	case errors.Is(err, tallylog.ErrRefused):
		return exitRefused
	}
	return exitFailed
}

// unwritten is for an error of something that writes nothing, so that no outcome is unknown.
func unwritten(err error) error {
	if _, chosen := errors.AsType[exitError](err); !chosen && errors.Is(err, tallylog.ErrUnknown) {
		return fmt.Errorf("%w: %w (try tallylog status): %s", tallylog.ErrRefused, client.ErrUnanswered, client.Cause(err))
	}
	return err
}

var errInterrupted = errors.New("interrupted: nothing more was written")

// calledOff reports whether a call was refused only because a signal ended its wait.
func calledOff(ctx context.Context, err error) bool {
	return ctx.Err() != nil && exitCode(err) == exitRefused && (errors.Is(err, context.Canceled) || errors.Is(err, client.ErrUnanswered))
}

// ignore returns nil for an error that only marks an expected end.
func ignore(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
