package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/lab/sim"
)

const (
	// A run makes much garbage, so rare collections save much time. A heap of fixed size
	// would not do: the few seeds that keep much would then spend all their time collecting.
	simGCPercent  = 400
	progressEvery = 10 * time.Second
)

func simCommand() *cobra.Command {
	var from, count uint64
	var logged, failFast, serving bool
	var only string
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Run the whole system in a seeded simulator, under faults and lies",
		Long: "Each seed picks a cluster, its liars and a storm of faults, and replays exactly.\n" +
			"Seeds run on all cores, or as many as GOMAXPROCS says. Failing ones are printed.",
		Example: "  tallylab sim --seeds 1000\n  tallylab sim --from 417 --log | less",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if count == 0 {
				return errors.New("--seeds must be at least 1")
			}
			plans, err := regexp.Compile(only)
			if err != nil {
				return fmt.Errorf("--only: %w", err)
			}
			gc.Floor()
			debug.SetGCPercent(simGCPercent)
			if serving {
				return failed(serveSeeds(cmd.InOrStdin(), cmd.OutOrStdout()))
			}
			summary := simSummary{out: cmd.OutOrStdout(), fired: map[string]int{}, began: time.Now()}
			if logged {
				summary.add(sim.Run(from, summary.out))
			} else {
				summary.play(cmd.Context(), cmd.ErrOrStderr(), from, count, plans, failFast)
			}
			if summary.seeds == 0 && cmd.Context().Err() == nil {
				return fmt.Errorf("none of these seeds has a plan that matches %q", only)
			}
			return failed(errors.Join(summary.finish(), cmd.Context().Err()))
		},
	}
	cmd.Flags().Uint64Var(&from, "from", 1, "first seed")
	cmd.Flags().Uint64Var(&count, "seeds", 100, "how many seeds to run")
	cmd.Flags().StringVar(&only, "only", "", "skip the seeds whose plans do not match this regular expression")
	// It saves the rest of a failed run (gain not measured). It is off, so that every failing seed is listed.
	// Turn it on when one is enough. See journal/decisions/switches.md.
	cmd.Flags().BoolVar(&failFast, "fail-fast", false, "stop at the first seed that fails")
	// It shows why a seed fails (gain not measured). It is off, since it plays only one seed and prints a
	// great deal. Turn it on for a seed that has failed. See journal/decisions/switches.md.
	cmd.Flags().BoolVar(&logged, "log", false, "run only the first seed, and print every process's log")
	cmd.Flags().BoolVar(&serving, "player", false, "play the seeds that another process sends")
	cobra.CheckErr(cmd.Flags().MarkHidden("player"))
	cmd.MarkFlagsMutuallyExclusive("seeds", "log")
	return cmd
}

type simSummary struct {
	out                     io.Writer
	began                   time.Time
	seeds, failures, events int
	fired                   map[string]int  // seeds in which each fault or lie did
	recoveries              []time.Duration // of those that passed
	slowest                 sim.Result
}

func (s *simSummary) play(ctx context.Context, progress io.Writer, from, count uint64, only *regexp.Regexp, failFast bool) {
	reported, players := s.began, make([]sim.Player, runtime.GOMAXPROCS(0))
	for i := range players {
		p := &player{}
		defer func() { _ = p.stop() }() // its results are in
		players[i] = p.play
	}
	for result := range sim.Seeds(ctx, from, count, only, players...) {
		s.add(result)
		if failFast && s.failures > 0 {
			return
		}
		if time.Since(reported) >= progressEvery {
			reported = time.Now()
			fmt.Fprintf(progress, "%d of %d seeds, %d failed\n", s.seeds, count, s.failures)
		}
	}
}

func (s *simSummary) add(r sim.Result) {
	s.seeds++
	s.events += r.Acknowledged
	for name := range r.Fired {
		s.fired[name]++
	}
	if len(r.Violations) > 0 {
		s.failures++
		fmt.Fprintln(s.out, r)
		return
	}
	s.recoveries = append(s.recoveries, r.Recovery.Round(time.Millisecond))
	if r.Recovery > s.slowest.Recovery {
		s.slowest = r
	}
}

func (s *simSummary) finish() error {
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT OR LIE\tSEEDS")
	for _, name := range slices.Sorted(maps.Keys(s.fired)) {
		fmt.Fprintf(table, "%s\t%d\n", name, s.fired[name])
	}
	fmt.Fprintf(table, "%d seeds and %d acknowledged events in %v\n", s.seeds, s.events, time.Since(s.began).Round(time.Second))
	slices.Sort(s.recoveries)
	if len(s.recoveries) > 0 {
		percentile := func(p int) time.Duration { return s.recoveries[(len(s.recoveries)-1)*p/100] }
		fmt.Fprintf(table, "from the last fault until all was appended: p50 %v, p99 %v, worst %v (seed %d)\n",
			percentile(50), percentile(99), percentile(100), s.slowest.Seed)
	}
	if err := table.Flush(); err != nil || s.failures == 0 {
		return err
	}
	return fmt.Errorf("%d seeds failed; replay one with: tallylab sim --from SEED --log", s.failures)
}
