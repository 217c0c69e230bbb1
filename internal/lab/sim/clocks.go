package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// TrueTime says that whatever clocks do, deadlines' time never runs fast, no event is removed
// before its age, and block time ends up right.
const TrueTime check.Promise = "true-time"

const (
	// maxGain is the second by which a stopwatch may be past the last block, with a margin.
	maxGain = 1100 * time.Millisecond
	// nearlyRight allows for the small steps that last through the calm, and for a block's age.
	nearlyRight = 3 * time.Second
)

// stepClocks sets some or all machines' clocks wrong for a time, all alike or each its own way.
func stepClocks(r *run, lasts time.Duration) string {
	const day = 24 * time.Hour
	draw := func() time.Duration {
		size := pick(r.rand, []time.Duration{between(r.rand, 100*time.Millisecond, time.Minute), time.Hour, 400 * day, 400 * day})
		return size * pick(r.rand, []time.Duration{-1, 1})
	}
	step, alike := draw(), r.rand.IntN(4) > 0
	struck := some(r.rand, r.nodes(), pick(r.rand, []float64{0.3, 0.7, 1, 1}))
	for _, n := range struck {
		if !alike {
			step = draw()
		}
		n.Skew = step
		r.undoAfter(lasts, func() { n.Skew = 0 })
	}
	return fmt.Sprintf("%d machines, by %v", len(struck), step)
}

// stopwatches follows the highest steady time that an honest broker has reported.
type stopwatches struct {
	highest int64
	least   time.Duration // that it has been, less real time
}

func (w *witness) checkStopwatch(b *brokerNode, report *wire.Report) {
	r, s := w.run, &w.stopwatches
	// Before the first block, a broker goes by its calendar.
	if report.Height == 0 {
		return
	}
	first := s.highest == 0
	s.highest = max(s.highest, report.Steady)
	ahead := time.Duration(s.highest) - r.Elapsed()
	if first || ahead < s.least {
		s.least = ahead
	}
	if gain := ahead - s.least; gain > maxGain {
		r.violate(TrueTime, "the stopwatch of %s has gained %v", b.Address, gain)
	}
}

// judgeTime follows the calm. No run is as long as the age of retention.
func (r *run) judgeTime() {
	if starts := r.observer.starts; r.plan.retention == ampleRetention && slices.Max(starts) > 0 {
		r.violate(TrueTime, "events were removed before their age: lanes start at %v", starts)
	}
	var off time.Duration
	right := func() bool {
		off = time.Duration(r.brokers[slices.IndexFunc(r.brokers, func(b *brokerNode) bool { return b.character == sound && !b.gone })].broker.Status().ExecutedTime - r.Now().UnixNano())
		return off.Abs() < nearlyRight
	}
	for began := r.Elapsed(); !r.failed() && !right(); r.wait(time.Second) {
		if r.Elapsed()-began > calmLimit {
			r.violate(TrueTime, "the clocks are right, and block time is %v off", off)
		}
	}
}
