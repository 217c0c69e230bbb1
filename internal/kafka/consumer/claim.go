package consumer

import (
	"math"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

// Alike is the consumers of one topic that share a caller, and so cannot be told apart by their fetches.
type Alike []*Consumer

// Claim is how a fetch of one lane from an offset is to be served.
type Claim struct {
	groups.Standing
	// Source is an owner's stream that may be moved to the offset, if any may.
	Source *tallylog.HeldLane
	// Passed is one that has gone past the offset, though that is not committed.
	Passed *tallylog.HeldLane
	// Epochs changes whenever an owner's does.
	Epochs uint64
	// Uncommitted says that an owner has yet to commit the offset.
	Uncommitted bool
	// Behind has the owners' groups that have committed it.
	Behind []string
	// Left is how many events from the offset on all who may take the lane for their own may be given.
	Left uint64
	// Portion is how many records its owners may have in a whole answer.
	Portion int

	lane   int32
	offset uint64
	owners []*Consumer
}

// Claim judges a fetch, and has wake told when its events or its standing may have changed.
func (all Alike) Claim(lane int32, offset uint64, wake chan<- struct{}) Claim {
	claim := Claim{Left: math.MaxUint64, Portion: math.MaxInt, lane: lane, offset: offset}
	for _, c := range all {
		c.mu.Lock()
		l := c.held[int(lane)]
		if l != nil {
			c.bell.notify(wake) // first, so that no change is missed
		}
		standing := c.state.Standing(lane, l != nil && l.Leased())
		if stop, ok := c.stops[lane]; ok && standing != groups.Outside {
			claim.Left = min(claim.Left, stop-min(offset, stop))
		}
		if claim.Standing = max(claim.Standing, standing); standing == groups.Owner {
			claim.add(c, l)
		}
		c.mu.Unlock()
	}
	if claim.Standing == groups.Lapsed {
		for _, c := range all {
			c.bell.notify(wake)
		}
	}
	return claim
}

// Earliest lowers a lane's start to where an owner's group is, which may be in an archive. Some clients would otherwise call that out of range.
func (all Alike) Earliest(lane int32, start uint64) uint64 {
	for _, c := range all {
		c.mu.Lock()
		if l := c.held[int(lane)]; l != nil {
			start = min(start, l.Committed())
		}
		c.mu.Unlock()
	}
	return start
}

// add takes the stream that is nearest below the offset, so that consumers of two groups each keep to one.
func (claim *Claim) add(c *Consumer, l *tallylog.HeldLane) {
	claim.owners, claim.Epochs = append(claim.owners, c), claim.Epochs+l.Epoch
	if c.portion.most > 0 {
		claim.Portion = min(claim.Portion, c.portion.most)
	}
	uncommitted := claim.offset >= l.Committed()
	if claim.Uncommitted = claim.Uncommitted || uncommitted; !uncommitted {
		claim.Behind = append(claim.Behind, c.GroupName)
	}
	switch start := l.Start(); {
	case start > claim.offset && uncommitted:
		claim.Passed = l
	case start <= claim.offset && c.state.Follows(claim.lane, claim.offset) && (claim.Source == nil || start > claim.Source.Start()):
		claim.Source = l
	}
}

// SendBack has the owners start the lane again from its committed offset.
func (claim *Claim) SendBack() {
	for _, c := range claim.owners {
		c.Do(func(state *groups.Consumer, now time.Time) { state.SendBack(now, claim.lane) })
	}
}

// Send must come before the caller is sent so many events from the offset. They may be none, if the lane reaches that far.
func (claim *Claim) Send(f groups.Fetch, count int) {
	for _, c := range claim.owners {
		c.mu.Lock()
		c.state.SentOn(f, claim.lane, claim.offset, claim.offset+uint64(count))
		c.mu.Unlock()
	}
}
