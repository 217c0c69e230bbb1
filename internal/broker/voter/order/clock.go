package order

import (
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// timekeeper holds this broker's side of the cluster's time.
type timekeeper struct {
	began     time.Time
	stopwatch atomic.Pointer[control.Stopwatch]
	pooledAt  time.Duration // no request has waited in the pool, with no block, since before this

	behind [identity.MaxSeats]int64 // how far each broker's calendar was behind this one's at its last report
	ahead  atomic.Int64
	// atStart is what each broker's calendar showed as this one began, going by its last report, or 0.
	// Unlike behind, it shows a step of this broker's own calendar at once.
	atStart [identity.MaxSeats]int64
}

// Calendars that differ by less than clockMargin agree.
const clockMargin = int64(time.Second)

func (o *Order) startClock() {
	o.time.began = o.cfg.Loop.Now()
	o.time.stopwatch.Store(&control.Stopwatch{})
	o.setStopwatch()
}

func (o *Order) uptime() time.Duration { return o.cfg.Loop.Now().Sub(o.time.began) }

// setStopwatch follows each change of the control state.
func (o *Order) setStopwatch() {
	o.time.pooledAt = o.uptime()
	o.time.stopwatch.Store(new(o.time.stopwatch.Load().After(o.state, o.time.pooledAt)))
}

// Steady guesses the next block's steady time.
func (o *Order) Steady() int64 {
	return o.time.stopwatch.Load().Read(o.uptime(), wire.Time(o.cfg.Loop.Wall()))
}

// dropAbandoned stands in for expiry during an outage, when steady time stands still.
// Authors that still wait send their requests again.
func (o *Order) dropAbandoned() {
	if now := o.uptime(); now-o.time.pooledAt >= control.Lifetime {
		o.time.pooledAt = now
		o.pool.DropRequests()
	}
}

// compareClocks notes the calendar in another broker's report.
func (o *Order) compareClocks(r *control.Report) {
	o.time.behind[r.Broker()] = wire.Time(o.cfg.Loop.Wall()) - max(r.Body.GetClock(), 0)
	o.time.atStart[r.Broker()] = max(r.Body.GetClock(), 0) - int64(o.uptime())
	o.time.ahead.Store(quorum.Median(identity.Counted(o.seating, o.time.behind[:o.seating.Seats()])))
}

// verdict is what a broker makes of block time, by the calendars that it has heard.
type verdict int

const (
	// stands means that block time is near this broker's calendar, or that a right one does not show it to be behind.
	stands verdict = iota
	// mustRise means that this broker is sure that block time is behind, and its report says so.
	mustRise
	// inDoubt means that this broker could help to order a bundle, and not to date it. It must wait for more calendars.
	inDoubt
)

// weighCalendar judges block time by a reading, which after an outage is well past it. A calendar that has reached the
// reading backs it. One that has not, or is near block time, speaks against it, and f of those may be wrong or lying.
func (o *Order) weighCalendar(calendar int64) verdict {
	cluster, near := o.state.Cluster(), o.state.Time()+clockMargin
	if cluster.Rules() < identity.SixthRules || calendar <= near {
		return stands
	}
	reached, behind, content := 1, 0, 0
	for _, p := range o.voters {
		switch theirs := o.time.atStart[p.id] + int64(o.uptime()); {
		case p.id == o.self || o.time.atStart[p.id] == 0:
		case theirs <= calendar-clockMargin:
			behind++
		case theirs <= near:
			content++
			fallthrough
		default:
			reached++
		}
	}
	switch {
	case 2*reached > len(o.voters) && behind <= cluster.Faulty():
		return mustRise
	case behind+content > cluster.Faulty():
		return stands
	}
	return inDoubt
}

// ClockAhead is how far this broker's calendar is ahead of the middle one of all brokers.
// It is too high by the time that a report takes to arrive.
func (o *Order) ClockAhead() time.Duration { return time.Duration(o.time.ahead.Load()) }
