package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

var (
	blockPaceGauge = &measure.Gauge{Name: "order_block_pace_seconds", Help: "The least time that a leader leaves between blocks."}
	latenessGauge  = &measure.Gauge{Name: "order_timer_lateness_seconds", Help: "How late this broker's timers are, which lengthens that time."}
	timeoutGauge   = &measure.Gauge{Name: "order_timeout_seconds", Help: "How long this broker now waits for the leader."}
)

// showControls publishes what agreement's controllers ask for.
func (o *Order) showControls(timeout time.Duration) {
	m := o.cfg.Loop.Measures()
	m.Show(blockPaceGauge, o.pace.propose.Seconds())
	m.Show(latenessGauge, o.lateness.Mean.Seconds())
	m.Show(timeoutGauge, timeout.Seconds())
}

// firstProposal is when a height's first proposal was seen.
type firstProposal struct {
	height uint64
	at     time.Time
}

func (o *Order) sawProposal(height uint64) bool { return o.proposals[height%2].height == height }

func (o *Order) noteProposal(height uint64) {
	if !o.sawProposal(height) {
		o.proposals[height%2] = firstProposal{height, o.cfg.Loop.Now()}
		o.restartPace()
		o.planReport()
	}
}

// ProposedAt returns when a block was first proposed at the height just decided, or zero
// if this broker did not see that. Call it only from the callback Decided.
func (o *Order) ProposedAt() time.Time {
	if !o.sawProposal(o.state.Height()) {
		return time.Time{}
	}
	return o.proposals[o.state.Height()%2].at
}
