package worker

import (
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// intakePeriods is for how long events must come late.
const intakePeriods = 3

// intake finds whether events are held up on their way to a worker. A full link or processor queues
// nothing for the handler, so that shows only in how long after their blocks the events come.
//
// The worker's clock is not the cluster's. So it dates each arrival back by the block's time, which
// gives the same instant for all that are equally late, and takes the earliest for on time.
type intake struct {
	onTime    time.Time
	latest    measure.Cohort
	since     time.Time
	periods   []arrivals // the last in which any came
	starvedAt float64    // the events a second that a starved worker gets, and otherwise 0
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

// measure ends a period. A worker is starved if it is strained, and events come late, and no less so than before.
func (in *intake) measure(now time.Time, period time.Duration, strained bool) {
	came := in.latest.TakeAllBut(0)
	if came.Events == 0 {
		if now.Sub(in.since) > latePeriods*period {
			in.starvedAt = 0
		}
		return
	}
	if in.onTime.IsZero() || came.Since.Before(in.onTime) {
		in.onTime = came.Since
	}
	in.periods = append(in.periods[max(0, len(in.periods)+1-intakePeriods):], arrivals{in.since, came.Events, came.Since.Sub(in.onTime)})
	in.onTime, in.since, in.starvedAt = in.onTime.Add(period/64), now, 0 // clocks drift and step

	first, last, events := in.periods[0], in.periods[len(in.periods)-1], 0
	for _, a := range in.periods {
		events, strained = events+a.events, strained && a.delay >= period
	}
	if strained && len(in.periods) == intakePeriods && last.delay >= max(first.delay, 2*period) {
		in.starvedAt = float64(events) / now.Sub(first.since).Seconds()
	}
}

// suspend keeps the last finding, and has the next rest only on what comes from now on.
func (in *intake) suspend(now time.Time) {
	in.periods, in.latest, in.since = nil, measure.Cohort{}, now
}
