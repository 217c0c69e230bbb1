package order

import (
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// baseTimeout is what a leader gets on top of what the links and disks explain.
	baseTimeout = 150 * time.Millisecond
	// probePeriod is the least time between two looks at what is due.
	probePeriod = 2 * tickPeriod
	// requestBudget bounds the bytes of large and backlogged requests forwarded a second. Each member has an
	// equal part, and a request counts as leastRequestCost at least, for its signature.
	requestBudget    = 1 << 20
	leastRequestCost = 256

	// Each complaint of a broker's own stretches its limits by half, up to maxStrain
	// times. One stretch is taken back for each strainDecay without a complaint.
	maxStrain   = 6
	strainDecay = 2 * time.Second

	// A leader is slow in a window if the mean wait is over twice what is explained,
	// plus the least gap between blocks. It gets a complaint once slow windows lead by slowWindows.
	slowWindow  = 400 * time.Millisecond
	slowWindows = 4
)

// watch times the leader on one sample of what is due after another. The leader is
// sent each sample's evidence when its timer starts, so nobody can make it look late
// by telling only the followers.
type watch struct {
	due     *control.Due // nil between samples
	since   time.Duration
	shared  bool   // its evidence has gone to all
	passed  bool   // a block was decided without it
	awaited uint64 // the height that peers had reached when its time ran out
	moved   int    // the bytes of its evidence, and of the blocks decided since
	budgets wire.PerMember[rate.Limiter]

	// Any member can make large blocks seem likely, so the time for them is only lent. What a wait took beyond
	// its own blocks' bytes must be explained by the next block, which may have been on the leader's link already.
	last      int // the bytes of the last block
	excess    time.Duration
	overdrawn bool

	bulk     bulk
	patience patience
	strain   int
	strained time.Duration

	windowStart time.Duration
	waited      float64 // in this window: each wait times the time that it stands for
	slow        int
}

// budget returns what is left for forwarding one member's requests, or all participants'.
func (o *Order) budget(member wire.MemberID) *rate.Limiter {
	if o.state.Cluster().Participant(member) {
		member = wire.NoMember
	}
	return o.watch.budgets.OrNew(member, func() *rate.Limiter {
		return rate.NewLimiter(requestBudget/rate.Limit(o.state.Cluster().Roster().Size()), control.MaxRequestBytes)
	})
}

func newWatch() watch { return watch{} }

// restart gives a new leader a clean slate.
func (w *watch) restart(now time.Duration) {
	w.due, w.since, w.excess, w.overdrawn = nil, now-probePeriod, 0, false
	w.windowStart, w.waited, w.slow = now, 0, 0
}

// hold keeps the sample, and does not let its time run.
func (w *watch) hold(now time.Duration) {
	if w.due != nil {
		w.since = now
	}
	w.windowStart, w.waited, w.slow, w.excess, w.overdrawn = now, 0, 0, 0, false
}

func (w *watch) stretch(d time.Duration) time.Duration {
	for range w.strain {
		d += d / 2
	}
	return d
}

// timeout is how long something may be due before this broker complains.
func (o *Order) timeout() time.Duration { return o.patient(o.measuredTimeout()) }

// measuredTimeout is timeout without the patience that failed terms have earned.
func (o *Order) measuredTimeout() time.Duration { return o.smallTimeout() + o.bulkDelay() }

// smallTimeout is measuredTimeout without the time that large blocks may take.
func (o *Order) smallTimeout() time.Duration {
	return o.watch.stretch(baseTimeout + o.quorumDelay((*delays).worst)*3/2)
}

func (o *Order) patient(limit time.Duration) time.Duration {
	return o.watch.patience.extend(limit, o.state.Cluster().Faulty())
}

func (o *Order) tendWatch() {
	w, now := &o.watch, o.clock.now()
	if w.strain > 0 && now-w.strained >= strainDecay {
		w.strain, w.strained = w.strain-1, now
	}
	if !o.voting || !o.isSeated() || o.isFarBehind() {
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
	if w.overdrawn {
		w.overdrawn = false
		o.complain("it took longer than the size of its blocks explains", true)
	}
	if w.due != nil {
		o.judgeWait(now - w.since)
	}
	if now-w.windowStart >= slowWindow {
		o.judgeWindow()
	}
}

func (o *Order) probe() {
	w, now, waiting := &o.watch, o.clock.now(), 0
	due := o.pool.DueWithin(o.state, func(r *identity.Request) bool {
		size := len(r.Signed.GetBody()) + len(r.Signed.GetCertificate())
		waiting += size
		return o.budget(r.Peer.Member).AllowN(o.cfg.Loop.Now(), max(size, leastRequestCost))
	})
	w.bulk.note(now, waiting)
	o.gaugeLinks()
	if due != nil {
		w.due, w.since = due, now
		w.shared, w.passed, w.awaited = false, false, 0
		w.moved = o.sendDue(o.core.Leader())
	}
}

// sendDue returns the bytes of the evidence. Only the leader has a use for the backlog.
func (o *Order) sendDue(to wire.Seat) int {
	evidence := &wire.OrderDue{}
	for _, r := range o.watch.due.Reports {
		evidence.Reports = append(evidence.Reports, r.Signed)
	}
	for _, r := range o.watch.due.Requests {
		evidence.Requests = append(evidence.Requests, r.Signed)
	}
	if to == o.core.Leader() {
		for _, r := range o.watch.due.Backlog {
			evidence.Backlog = append(evidence.Backlog, r.Signed)
		}
	}
	size := proto.Size(evidence)
	o.send(to, &wire.OrderFrame{Content: &wire.OrderFrame_Due{Due: evidence}})
	return size
}

// noteBlock takes each decided block.
func (w *watch) noteBlock(now time.Duration, b *control.Block) {
	w.bulk.note(now, len(b.Bytes))
	w.moved, w.last = w.moved+len(b.Bytes), len(b.Bytes)
}

// checkDue ends the sample once blocks have met it.
func (o *Order) checkDue() {
	w, now := &o.watch, o.clock.now()
	w.passed = true
	// A leader takes no samples, and so cannot tell that patience is not needed.
	needed := o.core.Leader() == o.self
	w.overdrawn, w.excess = w.overdrawn || w.excess > o.carrying(w.last), 0
	if w.due != nil {
		wait := max(now-w.since-o.carrying(w.moved), 0)
		needed = needed || wait > o.usualWait()
		if o.bulkDelay() > 0 && !o.isBehind() {
			w.excess = wait - o.patient(o.smallTimeout())
		}
		if w.due.Met(o.state) {
			w.due = nil
			w.waited += float64(wait) * float64(max(wait, probePeriod))
		}
	}
	for _, p := range o.peers {
		if o.isVoting(p) {
			w.patience.pardon(now, p.id)
		}
	}
	w.patience.decided(now, needed, o.state.Cluster().Faulty())
}

// noteFailedTerm earns patience, and remembers who was away.
func (o *Order) noteFailedTerm() {
	o.watch.patience.fail(o.clock.now())
	for _, p := range o.peers {
		if !o.isVoting(p) {
			o.watch.patience.miss(p.id)
		}
	}
}

// usualWait bounds the mean wait under a leader that is not slow.
func (o *Order) usualWait() time.Duration {
	return 2*o.quorumDelay((*delays).typical) + max(o.leastGap(), minGap)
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
	absent := leader.dropped || silence >= o.patient(w.stretch(baseTimeout+o.quorumDelay((*delays).worst)/2)+o.bulkDelay())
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
	if mean <= o.patient(w.stretch(o.allowedWait())) {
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
