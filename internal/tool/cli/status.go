package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func (a *app) status() *cobra.Command {
	var check, skipRelays bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the brokers and stores, how many more faults the cluster can take, and its problems",
		Long: `Show the brokers and stores, how many more faults the cluster can take, and its problems.

It needs no quorum. Each row is that broker's own word, but for LIED, which rests on
signed evidence. A broker's word never counts against another by itself.`,
		Example: "  tallylog status\n  tallylog status --check --json",
		Args:    arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			if status.Spare >= 0 && !skipRelays { // only a quorum can list the relays
				status.Problems = append(status.Problems, relayProblems(ctx, c)...)
			}
			err = a.print(status, func(t *table) {
				printBrokers(t, status)
				printStores(t, status)
				printArchives(t, status.Archives)
				for i, p := range status.Proposals {
					if i == 0 {
						t.section("PROPOSAL", "AWAITS")
					}
					t.row(p.ID, p.Awaits)
				}
				printHealth(t, status)
			})
			if check {
				return cmp.Or(err, failIfAny(len(status.Problems)))
			}
			return err
		}),
	}
	// It puts health into the exit code (gain not measured). It is off, since a report of problems is no
	// failure of the command. Turn it on in probes and scripts. See journal/decisions/switches.md.
	cmd.Flags().BoolVar(&check, "check", false, "exit with 1 if there is any problem")
	// It spares the dials (gain not measured). It is off, since a dead relay is a problem. Turn it on where a
	// firewall lets only producers reach relays. See journal/bugs/commands/check-fails-for-relays.md.
	cmd.Flags().BoolVar(&skipRelays, "skip-relays", false, "do not check the relays, as on a machine that may not dial them")
	return cmd
}

func relayProblems(ctx context.Context, c *tallylog.Client) []tallylog.Problem {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	cluster, err := c.DescribeCluster(ctx)
	if err != nil {
		return []tallylog.Problem{{Kind: tallylog.ProblemRelay, Text: "the relays could not be listed: " + err.Error()}}
	}
	return append(operator.RelayProblems(ctx, c, cluster), operator.MissingRelays(cluster)...)
}

// failIfAny is the error of a check that found so many problems.
func failIfAny(problems int) error {
	if problems == 0 {
		return nil
	}
	return fmt.Errorf("found %s", english.Plural(problems, "problem", ""))
}

func printBrokers(t *table, status tallylog.Status) {
	t.row("ID", "MEMBER", "ADDRESS", "STATE", "HEIGHT", "BEHIND", "DISK FREE", "FULL IN", "CERTIFICATE", "RULES", "VERSION")
	for _, b := range status.Brokers {
		leads := status.Leader != nil && *status.Leader == b.ID
		remark := strings.TrimSpace(when(b.Lied, "LIED ") + when(leads, "leader ") + when(b.Leaving, "leaving ") + b.Problem)
		if b.CertificateExpires.IsZero() { // it did not answer
			t.row(b.ID, b.Member, b.Address, b.State, "-", "-", "-", "-", "-", "-", "-", remark)
			continue
		}
		t.row(b.ID, b.Member, b.Address, b.State, b.Height, fmt.Sprintf("%.1fs", b.Behind.Seconds()),
			humanize.IBytes(uint64(b.DiskFree)), fullIn(b), b.CertificateExpires.Format(time.DateOnly), b.NewestRules, b.Version, remark)
	}
}

func printStores(t *table, status tallylog.Status) {
	if slices.ContainsFunc(status.Brokers, func(b tallylog.BrokerStatus) bool { return len(b.Stores) > 0 }) {
		t.section("MEMBER", "STORE", "STATE", "STORED", "DISK FREE", "VERSION")
	}
	for _, b := range status.Brokers {
		for _, s := range b.Stores {
			if s.State == tallylog.StoreUnreachable {
				t.row(b.Member, s.Address, s.State, "-", "-", "-", s.Problem)
			} else {
				t.row(b.Member, s.Address, s.State, humanize.IBytes(uint64(s.Stored)), humanize.IBytes(uint64(s.DiskFree)), s.Version)
			}
		}
	}
}

func printArchives(t *table, archives []tallylog.ArchiveStatus) {
	if len(archives) > 0 {
		t.section("ARCHIVE OF", "MEMBER", "BEHIND")
	}
	for _, a := range archives {
		t.row(a.Topic, a.Member, a.Behind, when(a.Holds, "holds retention"))
	}
}

func fullIn(b tallylog.BrokerStatus) string {
	switch now := time.Now(); {
	case b.DiskLow:
		return "now"
	case b.DiskFullIn.Duration > 0:
		return humanize.RelTime(now, now.Add(b.DiskFullIn.Duration), "", "")
	}
	return "-"
}

func printHealth(t *table, status tallylog.Status) {
	if status.Spare >= 0 {
		t.section(fmt.Sprintf("The cluster follows version %d of the rules, and can take %s.", status.Rules, moreFaults(status.Spare)))
	}
	if status.Change != "" {
		t.row(status.Change + ".")
	}
	for _, b := range status.Brokers {
		if left := b.ScrubbedIn.Round(time.Minute); left > 0 {
			t.row(fmt.Sprintf("%s has scrubbed its disk up to height %d, and has %v left.", b.Member, b.Scrubbed, left))
		}
	}
	printProblems(t, status.Problems)
}

func printProblems(t *table, problems []tallylog.Problem) {
	if len(problems) > 0 {
		t.section("PROBLEM", "OF")
	}
	for _, p := range problems {
		t.row(p.Kind, cmp.Or(p.Member, "the cluster"), p.Text)
	}
}

func moreFaults(n int) string {
	if n == 0 {
		return "no more faults"
	}
	return english.Plural(n, "more fault", "")
}
