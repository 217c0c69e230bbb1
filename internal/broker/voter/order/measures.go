package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

var (
	blockPaceGauge = &measure.Gauge{Name: "order_block_pace_seconds", Help: "The least time that a leader leaves between blocks."}
	latenessGauge  = &measure.Gauge{Name: "order_timer_lateness_seconds", Help: "How late this broker's timers are, which lengthens that time."}
	reportsGauge   = &measure.Gauge{Name: "order_needs_reports", Help: "1 if the member's bundles have been too late or too many to be proposed as they arrive."}
	timeoutGauge   = &measure.Gauge{Name: "order_timeout_seconds", Help: "How long this broker now waits for the leader."}
)

// showControls publishes what agreement's controllers ask for.
func (o *Order) showControls(timeout time.Duration) {
	m := o.cfg.Loop.Measures()
	m.Show(blockPaceGauge, o.pace.propose.Seconds())
	m.Show(latenessGauge, o.lateness.Mean.Seconds())
	m.Show(timeoutGauge, timeout.Seconds())
	for _, p := range o.voters {
		m.ShowFor(reportsGauge, p.member, measure.Flag(o.needsReports(p.member)))
	}
}

// ProposedAt returns when a block was first proposed at the height just decided, or zero
// if this broker did not see that. Call it only from the callback Decided.
func (o *Order) ProposedAt() time.Time {
	if !o.sawProposal(o.state.Height()) {
		return time.Time{}
	}
	return o.proposalAt(o.state.Height()).at
}
