package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/wait"
)

const profileVariable = "TALLYLOG_PROFILE"

var errNoProfile = badInputf("no profile: pass --profile FILE or set %s", profileVariable)

// clientFlags are those of every command that talks to a cluster.
type clientFlags struct {
	profile string
	timeout time.Duration
	verbose bool
}

func (f *clientFlags) addClientFlags(root *cobra.Command) {
	root.PersistentFlags().StringVar(&f.profile, "profile", "", "the client's profile `FILE` (default $"+profileVariable+")")
	root.PersistentFlags().DurationVar(&f.timeout, "timeout", 30*time.Second, "the longest wait for the cluster: in all, or for each answer if the command streams")
	// It shows why a command waits (gain not measured). It is off, since such changes are routine. Turn it on
	// to trace a slow or stuck command. See journal/decisions/switches.md.
	root.PersistentFlags().BoolVar(&f.verbose, "verbose", false, "log each change of relay or source, and each rejoin, to standard error")
}

func (f *clientFlags) profilePath() string { return cmp.Or(f.profile, os.Getenv(profileVariable)) }

// logOnlyWarnings keeps a client's changes of relay and source out of a command's output, unless asked.
func (f *clientFlags) logOnlyWarnings() {
	if !f.verbose {
		slog.SetLogLoggerLevel(slog.LevelWarn)
	}
}

// clientAction is the body of a command that talks to a cluster.
type clientAction func(ctx context.Context, c *tallylog.Client, args []string) error

// connected gives a command a client and no deadline, so it must bound each wait itself.
func (a *app) connected(do clientAction) func(*cobra.Command, []string) error {
	return a.run(func(ctx context.Context, args []string) error {
		a.logOnlyWarnings()
		c, err := a.connect(ctx)
		if err != nil {
			return err
		}
		defer func() { _ = c.Close() }()
		return do(ctx, c, args)
	})
}

// connect returns a client as the flags describe it.
func (a *app) connect(ctx context.Context) (*tallylog.Client, error) {
	if err := a.checkClientFlags(); err != nil {
		return nil, err
	}
	return dial(ctx, a.profilePath())
}

func (f *clientFlags) checkClientFlags() error {
	if f.profilePath() == "" {
		return errNoProfile
	}
	if f.timeout <= 0 {
		return badInputf("--timeout must be above zero")
	}
	return nil
}

func dial(ctx context.Context, path string) (*tallylog.Client, error) {
	c, err := tallylog.Dial(ctx, path, tallylog.WithLogger(slog.Default()))
	return c, badInput(err)
}

// timed is connected for commands that end within the timeout.
func (a *app) timed(do clientAction) func(*cobra.Command, []string) error {
	return a.connected(func(ctx context.Context, c *tallylog.Client, args []string) error {
		ctx, cancel := context.WithTimeout(ctx, a.timeout)
		defer cancel()
		return do(ctx, c, args)
	})
}

// query is timed for commands that write nothing, and so have no outcome to be unsure of.
func (a *app) query(do clientAction) func(*cobra.Command, []string) error {
	return a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
		return unwritten(do(ctx, c, args))
	})
}

// poll calls done until it reports true or fails, or ctx ends.
func poll(ctx context.Context, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if wait.For(ctx, 100*time.Millisecond) != nil {
			return context.Cause(ctx)
		}
	}
}

// watchdog ends a context when a stream of answers falls silent for the timeout.
type watchdog struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func (a *app) watch(ctx context.Context) (context.Context, *watchdog) {
	w := &watchdog{timeout: a.timeout}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.timer = time.AfterFunc(a.timeout, func() {
		w.cancel(fmt.Errorf("nothing came for %v: try tallylog status, or a longer --timeout", a.timeout))
	})
	return w.ctx, w
}

// pause is for time spent on the output, which is not the cluster's fault.
func (w *watchdog) pause()  { w.timer.Stop() }
func (w *watchdog) resume() { w.timer.Reset(w.timeout) }

// explain replaces an error that the context's end has caused by the reason for that.
func (w *watchdog) explain(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(context.Cause(w.ctx), err)
}

func (w *watchdog) close() {
	w.pause()
	w.cancel(nil)
}
