package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/lab/run"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/scenarios"
)

// changes are the flags that override a scenario's settings.
type changes struct {
	rate     float64
	duration time.Duration
	set      []string
}

func (c *changes) addTo(cmd *cobra.Command) {
	cmd.Flags().Float64Var(&c.rate, "rate", 0, "events a second, in place of load.rate")
	cmd.Flags().DurationVar(&c.duration, "duration", 0, "length of the load, in place of duration")
	cmd.Flags().StringArrayVar(&c.set, "set", nil, "change any setting, as in groups.0.workers=30 (repeatable)")
}

func (c *changes) list(cmd *cobra.Command) []string {
	list := c.set
	if cmd.Flags().Changed("rate") {
		list = append(list, fmt.Sprint("load.rate=", c.rate))
	}
	if cmd.Flags().Changed("duration") {
		list = append(list, fmt.Sprint("duration=", c.duration))
	}
	return list
}

// localRun plans, plays and judges a scenario on this machine.
type localRun struct {
	changes
	json, profile bool
	out           string
}

func (l *localRun) command(use, short string, args cobra.PositionalArgs, read func(args, changes []string) (*scenario.Scenario, error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: args, RunE: func(cmd *cobra.Command, args []string) error {
		s, err := read(args, l.list(cmd))
		if err != nil {
			return err
		}
		if l.profile && l.out == "" {
			return errors.New("--profile needs --out, to keep the profiles in")
		}
		return l.play(cmd.Context(), s)
	}}
	l.addTo(cmd)
	addJSONFlag(cmd, &l.json)
	addProfileFlag(cmd, &l.profile)
	cmd.Flags().StringVar(&l.out, "out", "", "keep records and logs in this folder")
	return cmd
}

func runCommand() *cobra.Command {
	cmd := new(localRun).command("run SCENARIO.toml", "Run a scenario on this machine; exit 0 only if every promise held", cobra.ExactArgs(1),
		func(args, changes []string) (*scenario.Scenario, error) { return scenario.Read(args[0], changes...) })
	cmd.Example = "  tallylab run scenarios/clearing.toml --rate 50000 --duration 60s"
	return cmd
}

func demoCommand() *cobra.Command {
	return new(localRun).command("demo", "Carry payments through seven brokers, two of them lying", cobra.NoArgs,
		func(_, changes []string) (*scenario.Scenario, error) {
			return scenario.Parse("demo.toml", scenarios.Demo, changes...)
		})
}

func (l *localRun) play(ctx context.Context, s *scenario.Scenario) error {
	place, ports, err := run.Local(s)
	if err != nil {
		return failed(err)
	}
	defer func() { _ = ports.Close() }()
	dir, err := os.MkdirTemp("", "tallylab-")
	if err != nil {
		return failed(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	role := role{
		dir: filepath.Join(dir, "plan"), host: place.Hosts[0], profile: l.profile,
		data: filepath.Join(dir, "data"), out: cmp.Or(l.out, filepath.Join(dir, "out")),
	}
	fmt.Fprintln(os.Stderr, s.Summary())
	if s.Cluster.Chapters > 0 {
		fmt.Fprintf(os.Stderr, "writing a past of %d chapters\n", s.Cluster.Chapters)
	}
	plan, err := run.Lay(role.dir, s, place)
	if err != nil {
		return err
	}
	if err := (&run.Host{Plan: plan, Name: role.host, Data: role.data}).Inherit(); err != nil {
		return failed(err)
	}
	role.start = time.Now().Unix() + 1
	if err := role.play(ctx); err != nil {
		return err
	}
	return judge(plan, role.out, l.json)
}

func addJSONFlag(cmd *cobra.Command, into *bool) {
	// It suits a program that reads the report (gain not measured), and is off since the text is for people.
	// See journal/decisions/switches.md.
	cmd.Flags().BoolVar(into, "json", false, "print the report as JSON")
}

func judge(plan *run.Plan, records string, asJSON bool) error {
	report, err := plan.Judge(records)
	if err != nil {
		return failed(err)
	}
	return failed(report.Print(os.Stdout, asJSON))
}
