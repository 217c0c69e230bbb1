package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/sdk/health"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const thisMachine = "(here)"

func (a *app) doctor() *cobra.Command {
	var folder, dir string
	var archive archiveCheck
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check the quorum, links, stores, relays, clocks, certificates and sync speed",
		Long: `Check the quorum, links, stores, relays, clocks, certificates and sync speed, and exit with 1 if any check fails.

It needs no quorum. What is shown for a broker is that broker's own word, so confirm
a dead link at its other end. Where it has the member's folder, it also fails for each
reader whose certificate has expired and is not revoked.

With --disk it needs no cluster: it times synced writes
of a scratch file, which slows a broker on the same disk for a moment.`,
		Example: "  tallylog doctor\n  tallylog doctor --disk /var/lib/tallylog",
		Args:    arguments(0),
	}
	cmd.Flags().StringVar(&folder, "disk", "", "check only the disk of this `FOLDER`")
	cmd.Flags().StringVar(&dir, "dir", "", "the member's `FOLDER`, if the profile is not in it")
	archive.add(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if folder != "" {
			return a.run(func(context.Context, []string) error { return a.examineDisk(folder) })(cmd, args)
		}
		return a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			return a.examineCluster(ctx, c, dir, archive)
		})(cmd, args)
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

func (a *app) examineCluster(ctx context.Context, c *tallylog.Client, dir string, archive archiveCheck) error {
	profile, err := config.LoadProfile(a.profilePath())
	if err != nil {
		return badInput(err)
	}
	all, err := checkCluster(ctx, c)
	if err != nil {
		return err
	}
	readers, err := a.examineReaders(ctx, blocking.Of(c), dir)
	if err != nil {
		return err
	}
	erasure, err := archive.examine(ctx, blocking.Of(c))
	if err != nil {
		return err
	}
	return a.printCheckups(slices.Concat(all, readers, erasure, []checkup{checkCertificate(thisMachine, profile.Expires())}))
}

func checkCluster(ctx context.Context, c *tallylog.Client) ([]checkup, error) {
	// The first round trips would include the other brokers' handshakes.
	if _, err := c.Status(ctx); err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	status.Brokers = slices.DeleteFunc(status.Brokers, attends)
	all := append(examine(status), checkRules(status))
	// Only a quorum can list the relays. Asking also brings this client's list of stores up to date.
	if status.Spare >= 0 {
		all = append(all, examineRelays(ctx, c)...)
	} else {
		all = append(all, checkup{Check: "relay", Subject: thisMachine, Found: "cannot list them without a quorum"}.passes(false, "run this again once there is one"))
	}
	return withProblems(append(all, examineStores(ctx, c, status)...), status.Problems), nil
}

// checkOf names the check that finds a kind of problem, where the two names differ.
var checkOf = map[tallylog.ProblemKind]string{tallylog.ProblemDown: "reach", tallylog.ProblemLink: "links"}

// withProblems adds those of the status that no check has failed for, so that the doctor never passes what that does not.
func withProblems(checks []checkup, problems []tallylog.Problem) []checkup {
	all := checks
	for _, p := range problems {
		name := cmp.Or(checkOf[p.Kind], string(p.Kind))
		if !slices.ContainsFunc(checks, func(c checkup) bool { return !c.OK && c.Check == name && (p.Member == "" || c.Subject == p.Member) }) {
			all = append(all, checkup{Check: name, Subject: cmp.Or(p.Member, "(cluster)"), Found: p.Text}.passes(false, "see tallylog status"))
		}
	}
	return all
}

func examineStores(ctx context.Context, c *tallylog.Client, status tallylog.Status) []checkup {
	var dials []func() checkup
	for _, b := range status.Brokers {
		for _, store := range b.Stores {
			if store.Listed() {
				dials = append(dials, func() checkup { return checkStore(b, store, operator.ReachStore(ctx, c, b.Member, store.Address)) })
			}
		}
	}
	return together(dials)
}

// examineRelays leaves out the embedded ones, which share their brokers' ports.
func examineRelays(ctx context.Context, c *tallylog.Client) []checkup {
	cluster, err := c.DescribeCluster(ctx)
	if err != nil {
		return []checkup{checkup{Check: "relay", Subject: thisMachine, Found: "cannot list them: " + err.Error()}.passes(false, "try tallylog status")}
	}
	var dials []func() checkup
	for _, relay := range slices.Concat(cluster.Relays, cluster.SilentRelays) {
		if !relay.Embedded {
			dials = append(dials, func() checkup { return checkRelay(ctx, c, relay) })
		}
	}
	all := together(dials)
	for _, relay := range cluster.SilentRelays {
		all = append(all, checkup{Check: "relay", Subject: relay.Member, Found: "the brokers no longer hear the one at " + relay.Address}.
			passes(false, operator.SilenceAdvice(relay)))
	}
	for _, member := range operator.LackingRelays(cluster) {
		all = append(all, checkup{Check: "relay", Subject: member, Found: "it has stores and no standalone relay, so it can carry little for other members' producers"}.
			passes(false, "run one, with a certificate from tallylog cert issue --roles relay"))
	}
	return all
}

// together runs checks side by side, since each may wait for a dial to time out.
func together(checks []func() checkup) []checkup {
	all := make([]checkup, len(checks))
	var running sync.WaitGroup
	for i, check := range checks {
		running.Go(func() { all[i] = check() })
	}
	running.Wait()
	return all
}

func examine(status tallylog.Status) []checkup {
	all := []checkup{checkQuorum(status)}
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

func (a *app) printCheckups(all []checkup) error {
	failed := quorum.Count(all, func(c checkup) bool { return !c.OK })
	err := a.print(map[string]any{"ok": failed == 0, "checks": all}, func(t *table) {
		t.row("OF", "CHECK", "RESULT", "FOUND")
		for _, c := range all {
			t.row(c.Subject, c.Check, cmp.Or(when(c.OK, "ok"), "FAILED"), c.Found+when(!c.OK, ": "+c.Fix))
		}
	})
	return cmp.Or(err, failIfAny(failed))
}

// Past these, a cluster still gives right answers, but slowly.
const (
	maxRoundTrip = 250 * time.Millisecond
	maxSkew      = time.Second
	maxSync      = 50 * time.Millisecond
)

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

// checkQuorum fails whenever writes cannot go on, however well each broker's machine does.
func checkQuorum(status tallylog.Status) checkup {
	sound := quorum.Count(status.Brokers, func(b tallylog.BrokerStatus) bool { return b.Sound })
	c := checkup{Check: "quorum", Subject: "(cluster)", Found: fmt.Sprintf("%d brokers are sound, and writes need %d that all hear each other", sound, status.Quorum)}
	fix := "tallylog status says what each broker lacks"
	for _, p := range status.Problems {
		if p.Kind == tallylog.ProblemRecovery {
			fix = p.Text
		}
	}
	return c.passes(status.Spare >= 0, fix)
}

// checkLinks leaves out the brokers that are down for all, which have a row of their own.
func checkLinks(status tallylog.Status, b tallylog.BrokerStatus) checkup {
	var faults []string
	var slowest time.Duration
	for _, peer := range status.Brokers {
		if peer.ID != b.ID && peer.State != tallylog.Unreachable && !slices.ContainsFunc(b.Links, func(l tallylog.BrokerLink) bool { return l.Broker == peer.ID }) {
			faults = append(faults, "none to "+peer.Member)
		}
	}
	for _, link := range b.Links {
		slowest = max(slowest, link.RoundTrip.Duration)
		name := status.Brokers[slices.IndexFunc(status.Brokers, func(peer tallylog.BrokerStatus) bool { return peer.ID == link.Broker })].Member
		if link.Late {
			faults = append(faults, "late votes or reports from "+name)
		}
		if link.RoundTrip.Duration > maxRoundTrip {
			faults = append(faults, brief(link.RoundTrip.Duration)+" to "+name)
		}
	}
	found := cmp.Or(strings.Join(faults, ", "), fmt.Sprintf("%d up, the slowest %s", len(b.Links), brief(slowest)))
	return checkup{Check: "links", Subject: b.Member, Found: found}.passes(faults == nil, "check the network, firewalls and disks at both ends")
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
		passes(health.Expiring(expires, time.Now()) == "", "run tallylog cert renew")
}

func checkRules(status tallylog.Status) checkup {
	c := checkup{Check: "rules", Subject: "the cluster", Found: fmt.Sprintf("version %d is in force", status.Rules)}
	for _, p := range status.Problems {
		if p.Kind == tallylog.ProblemRules {
			return c.passes(false, p.Text)
		}
	}
	return c.passes(true, "")
}

func brief(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }

func checkRelay(ctx context.Context, client *tallylog.Client, relay tallylog.RelayInfo) checkup {
	found, err := operator.ReachRelay(ctx, client, relay)
	c := checkup{Check: "relay", Subject: relay.Member, Found: relay.Address + " answers"}
	if err != nil {
		c.Found = err.Error()
	} else if len(found.Problems) > 0 {
		c.Found += ", but says: " + found.Problems[0].Text
		return c.passes(false, "see the relay's log, and that it can dial every broker and store")
	} else if when := health.Expiring(found.Expires, time.Now()); when != "" {
		c.Found += ", but its certificate " + when
		return c.passes(false, "run tallylog cert renew")
	}
	return c.passes(err == nil, reachFix(relay.Address))
}

// checkStore needs both ends: this machine's dial, and the broker's word that the store works for it.
func checkStore(b tallylog.BrokerStatus, store tallylog.StoreStatus, dialled error) checkup {
	c := checkup{Check: "store", Subject: b.Member, Found: store.Address + " answers"}
	switch {
	case errors.Is(dialled, tallylog.ErrNotFound):
		c.Found = dialled.Error()
		return c.passes(false, "if the cluster file is old, replace it with one from tallylog cluster export")
	case dialled != nil:
		c.Found = dialled.Error()
		return c.passes(false, reachFix(store.Address))
	case b.State != tallylog.Unreachable && store.State != tallylog.StoreServing && store.State != tallylog.StoreLinking: // whose links have a check of their own
		c.Found += ", but its broker finds it " + string(store.State) + when(store.Problem != "", " ("+store.Problem+")")
		return c.passes(false, "see the store's log and disk, and that it and "+b.Address+" can dial each other")
	}
	return c.passes(true, "")
}

func reachFix(address string) string {
	return "see that it runs, and that " + address + " is open to this machine"
}
