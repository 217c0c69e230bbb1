package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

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
		passes(time.Until(expires) >= config.ExpiryWarning, "run tallylog cert renew")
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

func checkRelay(relay tallylog.RelayInfo, err error) checkup {
	c := checkup{Check: "relay", Subject: relay.Member, Found: relay.Address + " answers"}
	if err != nil {
		c.Found = err.Error()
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
	case b.State != tallylog.Unreachable && store.State != tallylog.StoreServing:
		c.Found += ", but its broker finds it " + string(store.State) + when(store.Problem != "", " ("+store.Problem+")")
		return c.passes(false, "see the store's log and disk, and that it and "+b.Address+" can dial each other")
	}
	return c.passes(true, "")
}

func reachFix(address string) string {
	return "see that it runs, and that " + address + " is open to this machine"
}
