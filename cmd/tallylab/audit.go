package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/lab/audit"
)

func auditCommand() *cobra.Command {
	var (
		cfg          audit.Config
		seeds        uint64
		part, record string
		operations   []string
	)
	cmd := &cobra.Command{
		Use: "audit", Short: "Record every client's calls under random faults and lies, and check the record", Args: cobra.NoArgs,
		Example: "  tallylab audit --from 1 --seeds 10\n  tallylab audit --with upgrade,revocation,recovery,remake",
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			switch {
			case part != "":
				return failed(audit.Play(cmd.Context(), part))
			case record != "":
				return failed(judgeAudit(record))
			case cfg.Rate < 1 || seeds < 1:
				return errors.New("--rate and --seeds must be at least 1")
			case cfg.Stores < 0 || cfg.Stores > audit.MaxStores:
				return fmt.Errorf("--stores must be from 0 to %d", audit.MaxStores)
			case slices.ContainsFunc(operations, func(o string) bool { return cfg.FullDisks != (o == string(audit.Bursts)) }):
				return errors.New("--with cannot be used with --full-disks, except for bursts, which needs it")
			}
			if cfg.Operations, err = audit.ParseOperations(operations); err != nil {
				return fmt.Errorf("--with: %w", err)
			}
			for end := cfg.Seed + seeds; cfg.Seed < end && cmd.Context().Err() == nil; cfg.Seed++ {
				err = errors.Join(err, runAudit(cmd.Context(), cfg))
			}
			return failed(err)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&cfg.Seed, "from", 1, "the first seed")
	flags.Uint64Var(&seeds, "seeds", 1, "how many seeds to run, one after another")
	flags.DurationVar(&cfg.Duration, "duration", 45*time.Second, "how long faults go on starting, for each seed")
	flags.IntVar(&cfg.Rate, "rate", 2000, "events a second")
	flags.IntVar(&cfg.Stores, "stores", audit.MaxStores, "the most stores that a member starts with; with 0, none is added either")
	// It checks that a full cluster drains, and caught a build that could not on 4 seeds of 4. It is off,
	// since most other checks cannot judge its record. Turn it on after a change to retention or disks. See
	// journal/decisions/lab.md.
	flags.BoolVar(&cfg.FullDisks, "full-disks", false, "give brokers and stores small disks, and start the workers only once those are full")
	flags.StringSliceVar(&operations, "with", nil, fmt.Sprint("what admins do amid the faults, in order: any of ", audit.Operations()))
	flags.StringVar(&record, "judge", "", "run nothing, and judge the record in the `FOLDER` that a failed seed left")
	flags.StringVar(&part, "part", "", "be one of the audit's processes")
	cobra.CheckErr(flags.MarkHidden("part"))
	return cmd
}

// runAudit keeps the folder of a seed that fails.
func runAudit(ctx context.Context, cfg audit.Config) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cfg.Command = func(part string) *exec.Cmd { return exec.Command(self, "audit", "--part", part) }
	if cfg.Dir, err = os.MkdirTemp("", fmt.Sprint("tallylab-audit-", cfg.Seed, "-")); err != nil {
		return err
	}
	fmt.Printf("seed %d\n", cfg.Seed)
	if err := audit.Run(ctx, cfg); err != nil {
		return errors.Join(err, os.RemoveAll(cfg.Dir))
	}
	if err := judgeAudit(cfg.Dir); err != nil {
		return fmt.Errorf("seed %d: %w", cfg.Seed, err)
	}
	return os.RemoveAll(cfg.Dir)
}

func judgeAudit(dir string) error {
	record, err := audit.Load(dir)
	if err != nil {
		return err
	}
	printCounts(record)
	for _, verdict := range audit.Judge(record) {
		fmt.Printf("  %-26s%9d judged\n", verdict.Check, verdict.Judged)
		for _, violation := range verdict.Violations {
			fmt.Println("    VIOLATION:", violation)
			err = fmt.Errorf("a promise was broken; the record and logs are in %s", dir)
		}
	}
	return err
}

// printCounts shows how much really happened in a run.
func printCounts(record []audit.Entry) {
	entries, events, lies, losses := map[audit.Kind]int{}, map[audit.Kind]int{}, map[string]bool{}, map[string]int{}
	for _, e := range record {
		if e.Errand != "" {
			continue
		}
		entries[e.Kind]++
		events[e.Kind] += len(e.Events)
		took := time.Duration(e.At - e.Began).Round(time.Millisecond)
		switch e.Kind {
		case audit.Cast:
			fmt.Printf("  members %v lie, and the members start with %s stores\n", e.Brokers, e.Note)
		case audit.Drained:
			fmt.Printf("  %s was drained in %v\n", e.Note, took)
		case audit.Stored:
			fmt.Printf("  brokers %v alone gave %d events in %v\n", e.Brokers, len(e.Events), took)
		case audit.Lied:
			lies[e.Note] = true
		case audit.Lost:
			losses[e.Note]++
		case audit.Filled:
			fmt.Printf("  honest brokers %v were full, and %d had gaps; of held sends, status said %q\n", e.Brokers, e.Number, e.Note)
		case audit.Recovered:
			fmt.Printf("  brokers %v lost their disks, and the cluster was back after %v\n", e.Brokers, took)
		case audit.Retained:
			fmt.Printf("  %s keeps %d bytes, on a disk with %d extracts\n", e.Note, e.Retention.KeptBytes, e.Number)
		case audit.Operated:
			fmt.Printf("  %s took %v\n", e.Note, took)
		case audit.Awaited:
			fmt.Printf("  %s was watched for %v after %s\n", e.Producer, took, e.Note)
		case audit.Behind:
			fmt.Printf("  %d events behind, for %v\n", e.Number, took)
		}
	}
	fmt.Println("  lies told:", slices.Sorted(maps.Keys(lies)))
	fmt.Println("  lanes lost:", losses)
	fmt.Printf("  %d faults, %d outages, %d voters' disks lost, %d stores added, %d producer sessions, %d joins, %d grants\n", entries[audit.Fault],
		entries[audit.Outage], entries[audit.Returned], entries[audit.Added], entries[audit.Opened], entries[audit.Joined], entries[audit.Granted])
	fmt.Printf("  %d events sent, %d acknowledged, %d handled, %d proved\n", events[audit.Sent], events[audit.Answered], events[audit.Handled], events[audit.Proved])
}
