package groups

import (
	"errors"
	"fmt"
	"time"

	strands "github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// maxPassed bounds the events that a commit may pass unsent, since each goes into the ledger.
	maxPassed = 16384
	// sendBackPause leaves a client that insists on a commit the time to fetch what that passes, from when it has
	// the lane again. That takes longer if the cluster is slow, so it is at least twice what joining
	// again took, and doubles while the group's offset stands still.
	sendBackPause    = 10 * time.Second
	maxSendBackPause = 8 * sendBackPause
)

// These are the refusals of a commit.
var (
	ErrNotOwner = errors.New("the lane is not this consumer's")
	ErrSentBack = errors.New("the commit passes events that were not sent, so the lane starts again from its committed offset")
	ErrSkip     = errors.New("the commit would skip events that were not sent")
	ErrRewind   = errors.New("a group's offset never moves back")
)

// Standing is how one consumer would have a fetch of its caller's served. The greatest among them decides.
type Standing int

const (
	// Outside means as to any reader.
	Outside Standing = iota
	// Lapsed means not at all, since its client may have lost the lane and does not know yet.
	Lapsed
	// Owner means that what is sent counts for it.
	Owner
)

// trail is what a consumer's caller has had of a lane. It lasts for the consumer's life, since
// some clients go on from an answer that they had kept while the lane was another's.
type trail struct {
	sent    spans  // all that is committed counts as sent
	lines   []line // the last served comes last
	wait    wait
	fetched bool
	// gapless says that it was last recalled since one connection's gap held up another that left none. That one now has its turn.
	gapless bool
	reached uint64 // the highest offset at which the caller is known to have been
	handled uint64 // the highest that it has tried to commit since the grant
	// A commit has been refused for passing refusedAt, which the group has yet to, if that is not nil.
	refusedAt *uint64
	// It was last sent back to the offset sentBackTo, and is since left alone for pause after a grant.
	sentBackTo uint64
	sentBackAt time.Time // until that grant
	pause      time.Duration
}

// Standing takes whether the worker holds the lane with a lease.
func (c *Consumer) Standing(number int32, leased bool) Standing {
	switch l := c.lanes[number]; {
	case l == nil || l.Epoch == 0 && !l.claimed:
		return Outside
	case !leased || l.claimed && !l.granted():
		return Lapsed
	}
	return Owner
}

// Follows reports whether an owner's caller has been sent all below an offset. A fetch from further on
// must not move the worker's stream, since the consumer may still need what lies between.
func (c *Consumer) Follows(number int32, offset uint64) bool {
	return offset <= c.lane(number).sent.firstMissing()
}

// Order is a commit for the worker to make.
type Order struct {
	Epoch, Offset uint64
	// Rejected is to be listed with it.
	Rejected []Span
	// Behind says that the group's offset is higher already, so that nothing moves.
	Behind bool
}

// Commit judges a client's commit of a lane.
func (c *Consumer) Commit(now time.Time, generation, number int32, offset uint64, allowSkips bool) (Order, error) {
	l := c.lanes[number]
	if l != nil {
		from, to := max(l.handled, l.Committed), min(offset, l.reached)
		if l.handled = max(from, to); to > from {
			c.handled.Add(Work{Events: to - from, Lanes: 1})
		}
	}
	if l == nil || !l.granted() || generation < l.since {
		return Order{}, ErrNotOwner
	}
	order, missing := Order{Epoch: l.Epoch, Offset: offset, Behind: offset < l.Committed}, l.sent.firstMissing()
	switch {
	case order.Behind && !l.fetched:
		// Only a tool does that. A consumer's commits may come out of order, and it may seek back.
		return Order{}, fmt.Errorf("%w, and that of lane %d is %d", ErrRewind, strands.NumberOf(wire.Strand(number)), l.Committed)
	case offset <= missing:
		return order, nil
	case l.refusedAt == nil || *l.refusedAt < l.Committed:
		// The client may have kept its position from before it was granted the lane. If it seeks, it will again.
		l.refusedAt = &missing
		l.sendBack(now)
		return Order{}, ErrSentBack
	}
	order.Rejected = l.sent.missingBelow(offset)
	var why string
	switch {
	case offset > l.reached:
		why = "the consumer has not fetched that far"
	case !allowSkips:
		why = "only a group with allow_skips lets a consumer seek past them"
	case size(order.Rejected) > maxPassed:
		why = fmt.Sprintf("at most %d can be listed as rejected", maxPassed)
	default:
		return order, nil
	}
	c.SendBack(now, number)
	return Order{}, fmt.Errorf("%w, from offset %d of lane %d: %s", ErrSkip, missing, strands.NumberOf(wire.Strand(number)), why)
}

// Work is what some commits say that a client has handled. A lane counts at each commit that advances it.
type Work struct{ Events, Lanes uint64 }

// Add takes further commits'.
func (w *Work) Add(more Work) { w.Events, w.Lanes = w.Events+more.Events, w.Lanes+more.Lanes }

// Handled returns what the client's commits have named since the last call, even if they came too late.
func (c *Consumer) Handled() (w Work) {
	w, c.handled = c.handled, Work{}
	return w
}

// SendBack has the client start a lane again from its committed offset, unless it has just been made to.
func (c *Consumer) SendBack(now time.Time, number int32) {
	if l := c.lane(number); l.granted() && now.Sub(l.grantedAt) >= l.pause {
		l.sendBack(now)
	}
}

// sendBack also refuses the client's commits until it has the lane again.
func (l *lane) sendBack(now time.Time) {
	l.grantedIn = 0
	l.withhold(now)
}

func (l *lane) withhold(now time.Time) {
	if l.sentBackTo != l.Committed {
		l.sentBackTo, l.pause = l.Committed, 0
	}
	l.withheld = true
	l.pause, l.sentBackAt = min(max(2*l.pause, sendBackPause), maxSendBackPause), now
}
