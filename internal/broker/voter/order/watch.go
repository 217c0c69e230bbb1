package order

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// baseTimeout is what a leader gets on top of what the links and disks explain.
	baseTimeout = 150 * time.Millisecond
	// probePeriod is the least time between two looks at what is due.
	probePeriod = 2 * tickPeriod
	// requestBudget bounds the bytes of requests forwarded a second.
	requestBudget = 1 << 20

	// Each complaint of a broker's own stretches its limits by half, up to maxStrain
	// times. One stretch is taken back for each strainDecay without a complaint.
	maxStrain   = 6
	strainDecay = 2 * time.Second

	// A leader is slow in a window if the mean wait is over twice what is explained,
	// plus slowMargin. It gets a complaint once slow windows lead by slowWindows.
	// The margin covers the least gap between blocks, and what is explained covers a longer one.
	slowWindow  = 400 * time.Millisecond
	slowMargin  = minGap
	slowWindows = 4
)

// watch times the leader on one sample of what is due after another. The leader is
// sent each sample's evidence when its timer starts, so nobody can make it look late
// by telling only the followers.
type watch struct {
	due      *control.Due // nil between samples
	since    time.Duration
	shared   bool   // its evidence has gone to all
	passed   bool   // a block was decided without it
	awaited  uint64 // the height that peers had reached when its time ran out
	requests *rate.Limiter

	strain   int
	strained time.Duration

	windowStart time.Duration
	waited      float64 // in this window: each wait times the time that it stands for
	slow        int
}

func newWatch() watch {
	return watch{requests: rate.NewLimiter(requestBudget, control.MaxBlockBytes)}
}

// restart gives a new leader a clean slate.
func (w *watch) restart(now time.Duration) {
	w.due, w.since = nil, now-probePeriod
	w.windowStart, w.waited, w.slow = now, 0, 0
}

// hold keeps the sample, and does not let its time run.
func (w *watch) hold(now time.Duration) {
	if w.due != nil {
		w.since = now
	}
	w.windowStart, w.waited, w.slow = now, 0, 0
}

func (w *watch) stretch(d time.Duration) time.Duration {
	for range w.strain {
		d += d / 2
	}
	return d
}

// timeout is how long something may be due before this broker complains.
func (o *Order) timeout() time.Duration {
	return o.watch.stretch(baseTimeout + o.quorumDelay((*delays).worst)*3/2)
}

func (o *Order) tendWatch() {
	w, now := &o.watch, o.clock.now()
	if w.strain > 0 && now-w.strained >= strainDecay {
		w.strain, w.strained = w.strain-1, now
	}
	if !o.voting || o.isFarBehind() {
		w.restart(now)
		return
	}
	if o.core.Leader() == o.self {
		return
	}
	if w.due == nil && now-w.since >= probePeriod {
		o.probe()
	}
	// The leader is not to blame while there is no quorum. Liars may deny that they vote,
	// but a block that passes the sample over proves one.
	if !o.quorumSaysItVotes() && (w.due == nil || !w.passed) {
		w.hold(now)
		return
	}
	if w.due != nil {
		o.judgeWait(now - w.since)
	}
	if now-w.windowStart >= slowWindow {
		o.judgeWindow()
	}
}

func (o *Order) probe() {
	w, due := &o.watch, o.pool.Due(o.state)
	if due == nil {
		return
	}
	size := 0
	for _, r := range due.Requests {
		size += len(r.Signed.GetBody())
	}
	if !w.requests.AllowN(o.cfg.Loop.Now(), size) {
		lighter := *due
		lighter.Requests, due = nil, &lighter
	}
	if !due.Met(o.state) {
		w.due, w.since = due, o.clock.now()
		w.shared, w.passed, w.awaited = false, false, 0
		o.sendDue(o.core.Leader())
	}
}

func (o *Order) sendDue(to wire.MemberID) {
	evidence := &wire.OrderDue{}
	for _, r := range o.watch.due.Reports {
		evidence.Reports = append(evidence.Reports, r.Signed)
	}
	for _, r := range o.watch.due.Requests {
		evidence.Requests = append(evidence.Requests, r.Signed)
	}
	o.send(to, &wire.OrderFrame{Content: &wire.OrderFrame_Due{Due: evidence}})
}

// checkDue ends the sample once blocks have met it.
func (o *Order) checkDue() {
	w := &o.watch
	w.passed = true
	if w.due != nil && w.due.Met(o.state) {
		wait := o.clock.now() - w.since
		w.due = nil
		w.waited += float64(wait) * float64(max(wait, probePeriod))
	}
}

func (o *Order) judgeWait(wait time.Duration) {
	w, timeout := &o.watch, o.timeout()
	if !w.shared && wait >= timeout/2 {
		w.shared = true
		o.sendDue(agree.Everyone)
	}
	// A live leader answers pings whatever else it waits for, so silence gets less time than lateness.
	leader := o.peers[o.core.Leader()]
	// While all was idle, nothing called for an answer.
	silence := o.clock.now() - max(leader.heard, o.ticker.busySince)
	absent := leader.dropped || silence >= w.stretch(baseTimeout+o.quorumDelay((*delays).worst)/2)
	if w.awaited == 0 && wait >= timeout {
		w.awaited = o.peersHeight()
	}
	switch {
	// The block may be on its way. Later ones do not excuse it, or liars could keep this broker a step behind for ever.
	case o.isBehind() && (w.awaited == 0 || o.height() < w.awaited):
	case absent && wait > o.quorumDelay((*delays).typical):
		o.complain("it is out of reach", false)
	case wait >= timeout:
		o.complain("it left something unordered", true)
	}
}

func (o *Order) judgeWindow() {
	w, now := &o.watch, o.clock.now()
	mean := time.Duration(w.waited / float64(now-w.windowStart))
	w.windowStart, w.waited = now, 0
	if mean <= w.stretch(2*o.quorumDelay((*delays).typical)+slowMargin) {
		w.slow = max(w.slow-1, 0)
	} else if w.slow++; w.slow >= slowWindows {
		o.complain("it is slower than the links and disks explain", true)
	}
}

// complain backs off if the cause may have been a limit that was too tight.
func (o *Order) complain(why string, backOff bool) {
	if o.core.Complained() {
		return
	}
	o.cfg.Log.Info("complaining of the leader", "leader", o.core.Leader(), "term", o.core.Stage().Term, "because", why)
	if w := &o.watch; backOff {
		w.strain, w.strained = min(w.strain+1, maxStrain), o.clock.now()
	}
	o.core.Complain()
}
