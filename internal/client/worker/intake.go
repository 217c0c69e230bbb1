package worker

import (
	"cmp"
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/host/measure"
)

const (
	// intakePeriods is for how long events must come late.
	intakePeriods = 3
	// A delay fades in about driftPeriods, since clocks drift and step.
	driftPeriods = 256
)

// intake finds whether events are held up on their way to a worker. A full link or processor queues
// nothing for the handler, so that shows only in how long after their blocks the events come.
//
// The worker's clock is not the cluster's. So it dates each arrival back by the block's time, which
// gives the same instant for all that are equally late, and takes the earliest for on time.
type intake struct {
	onTime  time.Time
	latest  measure.Cohort
	since   time.Time
	periods []arrivals // the last in which any came

	// rate is the events a second that the worker gets while they come late, and otherwise 0.
	rate float64
	// starved says that they have done so for some time, and no less than before, and that it is strained.
	starved bool
}

type arrivals struct {
	since  time.Time
	events int
	delay  time.Duration
}

func (in *intake) add(arrived time.Time, events []fetch.Event) {
	if first := &events[0]; !first.Lost() {
		in.latest.Join(measure.Cohort{Since: arrived.Add(-time.Duration(first.Origin.Time)), Events: len(events)})
	}
}

// measure ends a period.
func (in *intake) measure(now time.Time, period time.Duration, fetcher *fetch.Fetcher, leased bool) {
	came := in.latest.TakeAllBut(0)
	if came.Events > 0 || now.Sub(in.since) > latePeriods*period {
		in.rate, in.starved = 0, false
	}
	if came.Events == 0 {
		// A link can be so full that nothing is verified at all. On a topic that is only quiet, vouchers come.
		if quiet := min(now.Sub(in.since), fetcher.Unvouched()); leased && quiet > latePeriods*period {
			in.rate, in.starved = math.SmallestNonzeroFloat64, true
		}
		return
	}
	if in.onTime.IsZero() || came.Since.Before(in.onTime) {
		in.onTime = came.Since
	}
	in.periods = append(in.periods[max(0, len(in.periods)+1-intakePeriods):], arrivals{cmp.Or(in.since, now.Add(-period)), came.Events, came.Since.Sub(in.onTime)})
	first, last := in.periods[0], in.periods[len(in.periods)-1]
	in.onTime, in.since = in.onTime.Add(last.delay/driftPeriods), now

	events, late := 0, 0
	for _, a := range in.periods {
		if events += a.events; a.delay >= period {
			late++
		}
	}
	if late > 1 { // it may be late once for a lane that it has taken over
		in.rate = float64(events) / now.Sub(first.since).Seconds()
		in.starved = fetcher.Strained() && late == intakePeriods && last.delay >= max(first.delay, 2*period)
	}
}

// suspend keeps the last finding, and has the next rest only on what comes from now on.
func (in *intake) suspend(now time.Time) {
	in.periods, in.latest, in.since = nil, measure.Cohort{}, now
}
