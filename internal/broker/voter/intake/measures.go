package intake

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

var (
	windowGauge  = &measure.Gauge{Name: "intake_window_bytes", Help: "The most that one member may have here and not yet executed."}
	rationGauge  = &measure.Gauge{Name: "intake_ration_bytes_per_second", Help: "What this broker allows of appends because it keeps a group waiting, or 0 if there is no limit."}
	delayedGauge = &measure.Gauge{Name: "intake_delayed", Help: "1 if new events take much longer to be executed than they can."}
	pullsGauge   = &measure.Gauge{Name: "intake_pulls", Help: "Bundles being pulled from peers."}
	paceGauge    = &measure.Gauge{Name: "intake_pace_seconds", Help: "The least time between one producer's batches that the member's relays are told."}
	shareGauge   = &measure.Gauge{Name: "intake_share_checks_per_second", Help: "The member's share of signature checks."}
	heldGauge    = &measure.Gauge{Name: "intake_throttled", Help: "1 if some relay of the member is not being read."}
)

// showControls publishes what the intake's controllers ask for, and what it is short of.
func (in *Intake) showControls() {
	m, now := in.cfg.Loop.Measures(), in.cfg.Loop.Now()
	m.Show(windowGauge, in.relays.window.Share())
	m.Show(rationGauge, in.rationer.limit())
	m.Show(delayedGauge, measure.Flag(in.Delayed()))
	m.Show(pullsGauge, float64(len(in.puller.pulls)))
	var pastWindow, pastShare bool
	held := map[wire.MemberID]bool{}
	for _, r := range in.relays.conns {
		pastWindow, held[r.member] = pastWindow || r.past, held[r.member] || r.held()
	}
	for member, s := range in.relays.shares.members.All() {
		m.ShowFor(paceGauge, member, s.pace.Seconds())
		m.ShowFor(shareGauge, member, float64(s.checks.Limit()))
		m.ShowFor(heldGauge, member, measure.Flag(held[member]))
		pastShare = pastShare || s.valve.InDebt()
	}
	m.Usage(measure.Window, "intake").Mark(now, pastWindow)
	m.Usage(measure.Window, "intake_share").Mark(now, pastShare)
}

// proposedAt returns when the block that is being decided was proposed, or zero if that was not seen.
func (in *Intake) proposedAt() time.Time {
	if in.cfg.ProposedAt == nil {
		return time.Time{}
	}
	return in.cfg.ProposedAt()
}

// observeOrdered splits the time since a decided block's bundles were synced, at its proposal.
// One that was synced here later than that did not wait: quicker brokers had reported it.
func (in *Intake) observeOrdered(have []*held, proposed time.Time) {
	m, now := in.cfg.Loop.Measures(), in.cfg.Loop.Now()
	if proposed.IsZero() {
		proposed = now
	}
	agreed := measure.Cohort{Since: proposed}
	for _, h := range have {
		if h == nil || h.bundle == nil {
			continue
		}
		waited := measure.Cohort{Since: now, Events: h.bundle.EventCount()}
		if h.synced {
			waited.Since = h.since
		}
		m.Observe(measure.OrderWait, waited, proposed)
		agreed.Events += waited.Events
	}
	m.Observe(measure.Agreement, agreed, now)
}
