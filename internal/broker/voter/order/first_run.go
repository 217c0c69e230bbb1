package order

import (
	"math"

	"github.com/tallyway/tallylog/internal/core/control"
)

// firstRun is the doubt about a log that holds nothing. Peers that have lost their rolls with their own logs
// may enrol it though it is not the first. Blocks carry every broker's reports, so those that it fetches can still show that.
type firstRun struct {
	empty, doubted bool
	earliest       int64 // of the calendar readings in this run's reports
}

func (o *Order) beginFirstRun(before *past) {
	empty := before.reached == 1 && len(before.records) == 0
	o.rejoin.first = firstRun{empty: empty, doubted: empty, earliest: math.MaxInt64}
}

// reportedHeight is 0 until something is synced. After a power loss, a later one would show the empty log to be a second.
func (o *Order) reportedHeight() uint64 {
	if o.rejoin.first.empty && !o.log.grown {
		o.log.hurry()
		return 0
	}
	return o.state.Height()
}

// checkFirstRun follows each block. A report of this run ends the doubt, since no earlier run has later blocks.
func (o *Order) checkFirstRun(b *control.Block) {
	first := &o.rejoin.first
	if !first.doubted {
		return
	}
	for _, r := range b.Reports {
		switch {
		case r.Broker() != o.self || !o.isSeated():
		case r.Body.GetClock() >= first.earliest:
			first.doubted = false
		case r.Body.GetHeight() > 0: // a run that saw no block may have left this very log empty
			first.doubted = false
			o.distrustLog("it is empty, and a block holds a report that this broker signed before")
		}
	}
}
