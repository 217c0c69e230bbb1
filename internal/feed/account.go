package feed

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/delivery"
	"github.com/tallyway/tallylog/internal/fair"
	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/wire"
)

// New events go to their lanes' owners free of charge: that traffic is bounded by
// what is appended, and it is what must not wait. All else, such as readers and
// backlogs, is paid for out of the capacity that is left, shared evenly among members.
const (
	defaultSendBytes = 600 << 20
	// minSpare is left for paid traffic however much is free, so that a backlog always shrinks.
	minSpare = 96 << 20
	// minForReaders is left for readers however delayed new events are.
	minForReaders = 8 << 20
	// frameCharge is what a paid frame counts for beyond its events.
	frameCharge = 16 << 10
	sendBurst   = 2 * (delivery.FrameCost + delivery.MaxCost)

	// callBytes is how much a member's consumers may send in a second. A call counts
	// for at least callCharge, and for voucherCharge more if it takes a signature.
	callBytes     = 64 << 20
	callCharge    = 1 << 10
	voucherCharge = 4 << 10
	// laneCharge is added for each subscription in a call.
	laneCharge = 256

	// maxSubscriptions bounds the lanes that one member has open at one broker.
	maxSubscriptions = 1 << 15
)

// account is what one member's consumers use of the broker.
type account struct {
	loop          loop.Loop
	subscriptions int
	reads         int // from being queued until they are sent

	calls fair.Meter

	sending   *rate.Limiter
	spent     int  // since the last survey
	backlog   int  // the part of spent that went to lanes' owners
	reader    bool // most of what it last spent did not
	throttled bool // since the last survey
	waiting   []*consumer
	resuming  bool
}

func newAccount(l loop.Loop) *account {
	return &account{
		loop: l, calls: fair.NewMeter(l, callBytes, callBytes/4), sending: rate.NewLimiter(minSpare, sendBurst),
	}
}

func (a *account) chargeCall(up *wire.FeedUp, bytes int) {
	cost := max(bytes, callCharge) + laneCharge*len(up.Subscriptions)
	if up.Receipts != nil {
		cost += voucherCharge + laneCharge*len(up.Receipts.Lanes)
	}
	a.calls.Charge(cost)
}

func (a *account) chargeFrame(cost int, owner bool) {
	a.sending.ReserveN(a.loop.Now(), cost+frameCharge)
	a.spent += cost + frameCharge
	if owner {
		a.backlog += cost + frameCharge
	}
}

// debt is how long until the member may be sent paid frames again.
func (a *account) debt() time.Duration {
	return time.Duration(max(-a.sending.TokensAt(a.loop.Now()), 0) / float64(a.sending.Limit()) * float64(time.Second))
}

// park holds a subscription back until its member is out of debt.
func (s *subscription) park() {
	c, a := s.consumer, s.consumer.account
	s.state, c.parked = held, append(c.parked, s)
	if len(c.parked) == 1 {
		a.waiting = append(a.waiting, c)
	}
	a.throttled = true
	if !a.resuming {
		a.resuming = true
		a.loop.After(a.debt(), a.resume)
	}
}

// resume serves the member's waiting consumers in turn, for as long as it can pay.
func (a *account) resume() {
	for len(a.waiting) > 0 && a.debt() == 0 {
		var c *consumer
		c, a.waiting = shift(a.waiting)
		parked := c.parked
		c.parked = nil
		for _, s := range parked {
			s.makeDue()
		}
		if len(parked) > 0 {
			c.flush()
		}
	}
	if a.resuming = len(a.waiting) > 0; a.resuming {
		a.loop.After(a.debt(), a.resume)
	}
}

// shareSpare sets how fast each member may be sent paid frames.
func (f *Feed) shareSpare() {
	// Free traffic counts twice, because latency suffers well before a link is full.
	spare := max(float64(cmp.Or(f.cfg.SendBytes, defaultSendBytes))-2*float64(f.pace.freeLoad), minSpare)
	demands := make([]float64, len(f.accounts))
	var readers []float64
	for i, a := range f.accounts {
		if demands[i] = float64(a.spent) / statusPeriod.Seconds(); a.throttled {
			demands[i] = spare
		}
		if a.reader = a.spent > 2*a.backlog || a.reader && a.spent == 0 && len(a.waiting) > 0; a.reader {
			readers = append(readers, demands[i])
		}
		a.spent, a.backlog, a.throttled = 0, 0, len(a.waiting) > 0
	}
	f.adjustReaders(spare)
	level, readerLevel := fair.Level(spare, demands), fair.Level(f.forReaders, readers)
	for _, a := range f.accounts {
		limit := level
		if a.reader {
			limit = min(level, readerLevel)
		}
		a.sending.SetLimitAt(f.cfg.Loop.Now(), rate.Limit(limit))
	}
}

// adjustReaders makes readers give way while new events are delayed, since the machine
// may have less than its stated capacity. A group's backlog is as urgent as they are.
func (f *Feed) adjustReaders(spare float64) {
	factor := 1.25
	if f.cfg.Delayed != nil && f.cfg.Delayed() {
		factor = 0.5
	}
	f.forReaders = min(max(f.forReaders*factor, minForReaders, float64(f.pace.freeLoad)/2), spare)
}

// grants returns the lanes that the consumer owns. Of a worker's connections, only the newest owns any.
func (c *consumer) grants() []*wire.Grant {
	id := wire.WorkerID(c.hello.Worker)
	w, live := c.feed.block.Workers.Get(id)
	if !live || !w.Is(c.conn.Peer()) || w.Group != c.hello.Group {
		return nil
	}
	if newest := c.feed.workers[id]; newest != nil && newest.serial > c.serial {
		return nil
	}
	c.feed.workers[id] = c
	return w.Assignment.GetGrants()
}

// free reports whether the subscription is sending a lane's owner what was appended after it began.
func (s *subscription) free(grants []*wire.Grant) bool {
	_, owned := slices.BinarySearchFunc(grants, s.lane.Number, func(g *wire.Grant, n uint32) int { return cmp.Compare(g.Lane, n) })
	return owned && s.next >= s.newFrom
}
