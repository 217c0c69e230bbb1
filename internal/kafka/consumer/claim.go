package consumer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

// Alike is the consumers of one topic that share a caller, and so cannot be told apart by their fetches. All are of one group.
type Alike []ofTopic

// ofTopic is a consumer, as a fetch of one of its topics finds it.
type ofTopic struct {
	*Consumer
	topic string
}

func (c ofTopic) strand(lane int32) int32 {
	strand, _ := Strand(c.Topics, c.topic, lane)
	return strand
}

// Claim is how a fetch of one lane from an offset is to be served.
type Claim struct {
	groups.Standing
	// Source is an owner's stream that may be moved to the offset, if any may.
	Source *tallylog.HeldLane
	// Passed is one that has gone past the offset, though that is not committed.
	Passed *tallylog.HeldLane
	// Epochs changes whenever an owner's does.
	Epochs uint64
	// Uncommitted says that an owner has yet to commit the offset, and Behind that one has.
	Uncommitted, Behind bool
	// Rejoining says that a client which may take the lane for its own has been told to change its lanes.
	Rejoining bool
	// Group is that of the owners, if there are any.
	Group string
	// Left is how many events from the offset on all who may take the lane for their own may be given.
	Left uint64
	// Portion is how many records its owners may have in a whole answer, and Lanes of how many lanes.
	Portion, Lanes int
	// Depth is how many of those the lane may have, though that leaves other lanes none.
	Depth int
	// Hold is how long its events may wait for more to come, since the group holds their age against the owners.
	Hold time.Duration

	lane   int32
	offset uint64
	owners Alike
}

// Claim judges a fetch, and has wake told when its events or its standing may have changed.
func (all Alike) Claim(lane int32, offset uint64, wake chan<- struct{}) Claim {
	claim := Claim{Left: math.MaxUint64, Portion: math.MaxInt, Lanes: math.MaxInt, Hold: math.MaxInt64, lane: lane, offset: offset}
	for _, c := range all {
		c.mu.Lock()
		strand := c.strand(lane)
		l := c.held[strand]
		if l != nil {
			c.bell.notify(wake) // first, so that no change is missed
		}
		standing := c.state.Standing(strand, l != nil && l.Leased())
		claim.Rejoining = claim.Rejoining || standing != groups.Outside && c.state.Behind()
		if stop, ok := c.stops[strand]; ok && standing != groups.Outside {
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
		if l := c.held[c.strand(lane)]; l != nil {
			start = min(start, l.Committed())
		}
		c.mu.Unlock()
	}
	return start
}

// add takes an owner. There can be two, just as the lane moves from one to the other.
func (claim *Claim) add(c ofTopic, l *tallylog.HeldLane) {
	claim.owners, claim.Epochs = append(claim.owners, c), claim.Epochs+l.Epoch
	uncommitted := claim.offset >= l.Committed()
	if uncommitted { // no commit would show how fast it goes over the others
		claim.Portion = min(claim.Portion, c.portion.most)
		claim.Depth = max(claim.Depth, c.portion.depth.records)
		claim.Hold = min(claim.Hold, c.portion.turn/2)
		claim.Lanes = min(claim.Lanes, c.portion.lanes())
	}
	claim.Group, claim.Uncommitted, claim.Behind = c.GroupName, claim.Uncommitted || uncommitted, claim.Behind || !uncommitted
	switch start := l.Start(); {
	case start > claim.offset && uncommitted:
		claim.Passed = l
	case start <= claim.offset && c.state.Follows(c.strand(claim.lane), claim.offset) && (claim.Source == nil || start > claim.Source.Start()):
		claim.Source = l
	}
}

// SendBack has the owners start the lane again from its committed offset.
func (claim *Claim) SendBack() {
	for _, c := range claim.owners {
		c.Do(func(state *groups.Consumer, now time.Time) { state.SendBack(now, c.strand(claim.lane)) })
	}
}

// Admit reports whether a connection may be served. It must come before Send, which counts for the owners that agree.
func (claim *Claim) Admit(connection uint64, allowSkips bool) (_ bool, err error) {
	if len(claim.owners) == 0 {
		return true, nil
	}
	claim.owners = slices.DeleteFunc(claim.owners, func(c ofTopic) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		admitted, refusal := c.state.Admit(time.Now(), connection, c.strand(claim.lane), claim.offset, allowSkips)
		err = cmp.Or(err, refusal)
		return !admitted
	})
	if len(claim.owners) > 0 {
		return true, nil
	}
	return false, err
}

// Send must come before the connection is sent so many events from the offset. They may be none, if the lane reaches that far.
// It reports false if none may be sent after all, since another fetch or a grant has come between.
func (claim *Claim) Send(connection uint64, allowSkips bool, count int) (sent bool) {
	for _, c := range claim.owners {
		c.mu.Lock()
		if admitted, _ := c.state.Admit(time.Now(), connection, c.strand(claim.lane), claim.offset, allowSkips); admitted {
			c.state.Sent(connection, c.strand(claim.lane), claim.offset, claim.offset+uint64(count))
			sent = true
		}
		c.mu.Unlock()
	}
	return sent || len(claim.owners) == 0
}
