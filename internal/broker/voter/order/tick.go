package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/timing"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	tickPeriod = timing.TickPeriod
	// beatPeriod is that of pings, and of reports when there is nothing new to report.
	beatPeriod = timing.BeatPeriod
	// idleBeatPeriod is the longest between two beats. An idle broker beats sooner, once time alone calls for a block.
	idleBeatPeriod = control.IdleStep + beatPeriod
)

// awakeClock counts only the time in which the loop has been running, so that a
// broker that was paused blames nobody for it.
type awakeClock struct {
	loop    loop.Loop
	ticked  time.Time
	planned time.Duration // from then to the next tick
	total   time.Duration
}

func (c *awakeClock) now() time.Duration {
	return c.total + min(c.loop.Now().Sub(c.ticked), c.planned+tickPeriod)
}

func (c *awakeClock) tick(next time.Duration) {
	c.total, c.ticked, c.planned = c.now(), c.loop.Now(), next
}

// ticker runs the loop's timeouts. It sleeps while the broker is idle.
type ticker struct {
	alarm     *loop.Alarm // nil until the log is replayed
	asleep    bool
	due       time.Time     // when the next tick should come; zero if the broker has slept since the last
	beaten    time.Duration // when the last beat was
	busySince time.Duration // when the broker was last found idle
	worked    bool          // the last block ordered a bundle or a request
}

func (o *Order) startTicking() {
	o.ticker.alarm = loop.NewAlarm(o.cfg.Loop, o.tick)
	o.ticker.alarm.Within(tickPeriod)
}

// wake follows each event, since any may bring something to wait for.
func (o *Order) wake() {
	if t := &o.ticker; t.asleep {
		t.asleep = false
		o.clock.tick(tickPeriod)
		t.busySince = o.clock.now()
		t.alarm.Within(tickPeriod)
	}
}

func (o *Order) tick() {
	if due := o.ticker.due; !due.IsZero() {
		o.lateness.Add(o.cfg.Loop.Now().Sub(due), o.cfg.Robbed)
		o.lag.Add(o.cfg.Loop.Now().Sub(due))
	}
	o.wake()
	o.clock.tick(tickPeriod)
	o.tendRejoin()
	o.tendWatch()
	o.tendCatchUp()
	t, now := &o.ticker, o.clock.now()
	if since := now - t.beaten; since >= idleBeatPeriod || since >= beatPeriod && o.idleFor() <= 0 {
		t.beaten = now
		o.beat()
	}
	o.settle()

	next := min(o.idleFor(), t.beaten+idleBeatPeriod-now)
	t.alarm.Stop()
	if t.asleep = next > 0; t.asleep {
		t.due = time.Time{}
		o.clock.tick(max(next, tickPeriod))
	} else {
		next, t.due = tickPeriod, o.cfg.Loop.Now().Add(tickPeriod)
	}
	t.alarm.Within(next)
}

// idleFor returns how long it is until time alone calls for a block, or 0 if the broker waits for anything else.
func (o *Order) idleFor() time.Duration {
	if o.ticker.worked || !o.voting || o.canary.nonce != nil || o.canary.ordered > 0 || o.isBehind() || o.core.HasProposal() || o.core.Complained() ||
		o.watch.Due() != nil || o.pool.Due(o.state) != nil {
		return 0
	}
	return control.IdleStep - time.Duration(o.Steady()-o.state.Steady())
}

func (o *Order) beat() {
	now, timeout := o.clock.now(), o.watch.Timeout(o.delays())
	frame := o.pingFrame()
	frame.Report = o.beatsReport()
	o.ping(frame)
	o.rhythm.tune(o.voters, o.isLive, o.state.Cluster().Faulty(), o.conditions(), o.cfg.Load())
	o.gaugeLinks()
	o.closeSilent()
	o.dialBack()
	o.considerHeir()
	o.leaveCrowding()
	o.publishHealth()
	o.showControls(timeout)
	if now-o.stirred >= timeout {
		o.stirred = now
		o.dispatch(o.core.Standing(), agree.Everyone)
	}
	// A decision is synced with the next block's votes, which would queue behind a sync of its own, unless none comes.
	if o.ticker.worked && o.cfg.Loop.Now().Sub(o.log.began) >= stalledAfter || now-o.catchUp.moved >= idleBeatPeriod {
		o.log.hurry()
	}
}
