package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/disk"
)

// Past these, a cluster still gives right answers, but slowly.
const (
	maxRoundTrip = 250 * time.Millisecond
	maxSkew      = time.Second
	maxSync      = 50 * time.Millisecond
)

const thisMachine = "(here)"

// checkup is the outcome of one of the doctor's checks.
type checkup struct {
	Check   string `json:"check"`
	Subject string `json:"subject"`
	OK      bool   `json:"ok"`
	Found   string `json:"found"`
	Fix     string `json:"fix,omitempty"`
}

func (c checkup) passes(ok bool, fix string) checkup {
	c.OK, c.Fix = ok, when(!ok, fix)
	return c
}

func (a *app) doctor() *cobra.Command {
	var folder string
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check links, relays, clocks, certificates and sync speed",
		Long: `Check links, relays, clocks, certificates and sync speed, and exit with 1 if any check fails.

It needs no quorum. What is shown for a broker is that broker's own word, so confirm
a dead link at its other end. With --disk it needs no cluster: it times synced writes
of a scratch file, which slows a broker on the same disk for a moment.`,
		Example: "  tallylog doctor\n  tallylog doctor --disk /var/lib/tallylog",
		Args:    arguments(0),
	}
	cmd.Flags().StringVar(&folder, "disk", "", "check only the disk of this `FOLDER`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if folder != "" {
			return a.run(func(context.Context, []string) error { return a.examineDisk(folder) })(cmd, args)
		}
		return a.query(a.examineCluster)(cmd, args)
	}
	return cmd
}

func (a *app) examineDisk(folder string) error {
	speed, err := disk.Measure(folder)
	if err != nil {
		return badInput(err)
	}
	c := checkSync(folder, speed.Sync)
	c.Found += fmt.Sprintf("; %s/s in large synced writes", humanize.IBytes(speed.BytesPerSecond))
	return a.printCheckups([]checkup{c})
}

func (a *app) examineCluster(ctx context.Context, c *tallylog.Client, _ []string) error {
	profile, err := config.LoadProfile(a.profilePath())
	if err != nil {
		return badInput(err)
	}
	// The first round trips would include the other brokers' handshakes.
	if _, err := c.Status(ctx); err != nil {
		return err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	all := append(examine(status), checkCertificate(thisMachine, profile.Expires()))
	// Only a quorum can list the relays.
	if status.Spare >= 0 {
		all = append(all, examineRelays(ctx, c)...)
	}
	return a.printCheckups(all)
}

// examineRelays leaves out the embedded ones, which share their brokers' ports.
func examineRelays(ctx context.Context, c *tallylog.Client) []checkup {
	cluster, err := c.DescribeCluster(ctx)
	if err != nil {
		return []checkup{checkup{Check: "relay", Subject: thisMachine, Found: "cannot list them: " + err.Error()}.passes(false, "try tallylog status")}
	}
	standalone := slices.DeleteFunc(cluster.Relays, func(r tallylog.RelayInfo) bool { return r.Embedded })
	all := make([]checkup, len(standalone))
	var dialling sync.WaitGroup
	for i, relay := range standalone {
		dialling.Go(func() { all[i] = checkRelay(relay, c.ReachRelay(ctx, relay)) })
	}
	dialling.Wait()
	return all
}

func checkRelay(relay tallylog.RelayInfo, err error) checkup {
	c := checkup{Check: "relay", Subject: relay.Member, Found: relay.Address + " answers"}
	if err != nil {
		c.Found = err.Error()
	}
	return c.passes(err == nil, reachFix(relay.Address))
}

func reachFix(address string) string {
	return "see that it runs, and that " + address + " is open to this machine"
}

func examine(status tallylog.Status) []checkup {
	var all []checkup
	var slowest time.Duration
	for _, b := range status.Brokers {
		reach := checkup{Check: "reach", Subject: b.Member, Found: b.Problem}
		if b.State == tallylog.Unreachable {
			all = append(all, reach.passes(false, reachFix(b.Address)))
			continue
		}
		reach.Found, slowest = "answers in "+brief(b.RoundTrip.Duration), max(slowest, b.RoundTrip.Duration)
		all = append(all, reach.passes(true, ""), checkLinks(status, b),
			checkClock(b.Member, b.ClockAhead.Duration-status.ClockAhead(), b.RoundTrip.Duration),
			checkSync(b.Member, b.SyncTime.Duration), checkCertificate(b.Member, b.CertificateExpires))
	}
	if slowest > 0 {
		all = append(all, checkClock(thisMachine, -status.ClockAhead(), min(slowest, maxRoundTrip)))
	}
	return all
}

// checkLinks leaves out the brokers that are down for all, which have a row of their own.
func checkLinks(status tallylog.Status, b tallylog.BrokerStatus) checkup {
	var faults []string
	var slowest time.Duration
	for _, peer := range status.Brokers {
		if peer.ID != b.ID && peer.State != tallylog.Unreachable && !b.Hears(peer.ID) {
			faults = append(faults, "none to "+peer.Member)
		}
	}
	for _, link := range b.Links {
		if slowest = max(slowest, link.RoundTrip.Duration); link.RoundTrip.Duration > maxRoundTrip {
			faults = append(faults, brief(link.RoundTrip.Duration)+" to "+status.Brokers[link.Broker].Member)
		}
	}
	found := cmp.Or(strings.Join(faults, ", "), fmt.Sprintf("%d up, the slowest %s", len(b.Links), brief(slowest)))
	return checkup{Check: "links", Subject: b.Member, Found: found}.passes(faults == nil, "check the network and firewalls at both ends")
}

// checkClock allows for an answer having been made at any time in its round trip.
func checkClock(subject string, ahead, roundTrip time.Duration) checkup {
	found := brief(ahead.Abs()) + " ahead of the brokers' middle clock"
	if ahead < 0 {
		found = brief(ahead.Abs()) + " behind the brokers' middle clock"
	}
	return checkup{Check: "clock", Subject: subject, Found: found}.passes(ahead.Abs()-roundTrip/2 <= maxSkew, "run NTP")
}

func checkSync(subject string, takes time.Duration) checkup {
	return checkup{Check: "sync", Subject: subject, Found: "takes " + brief(takes)}.passes(takes <= maxSync, "use a faster disk, or one of its own")
}

func checkCertificate(subject string, expires time.Time) checkup {
	return checkup{Check: "certificate", Subject: subject, Found: "expires " + cellText(expires)}.
		passes(time.Until(expires) >= config.ExpiryWarning, "run tallylog cert renew")
}

func brief(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }

func (a *app) printCheckups(all []checkup) error {
	failed := 0
	for _, c := range all {
		if !c.OK {
			failed++
		}
	}
	err := a.print(map[string]any{"ok": failed == 0, "checks": all}, func(t *table) {
		t.row("OF", "CHECK", "RESULT", "FOUND")
		for _, c := range all {
			t.row(c.Subject, c.Check, cmp.Or(when(c.OK, "ok"), "FAILED"), c.Found+when(!c.OK, ": "+c.Fix))
		}
	})
	return cmp.Or(err, failIfAny(failed))
}
