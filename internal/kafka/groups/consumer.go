// Package groups decides what a gateway tells one Kafka consumer, and what that may commit. Each consumer is
// one Tallylog worker. To its client it is alone in its group, and the cluster decides its lanes.
//
// A fetch names no consumer, and nothing here guesses whose it is. It counts for its caller's consumer that has
// the lane. A caller is a certificate, a host, a process and a client id, and works in one of a topic's groups. So a commit comes
// from the lane's owner, and passes only events that one of its caller's connections was sent, or that are listed as rejected.
//
// In a group of several topics, each "lane" here is a strand, as package lane numbers them. A client is given all
// the strands of a lane or none, and the worker hands a lane back only once the client has let go of them all.
//
// It is a pure core, with no goroutine, clock or dependence on map order. The caller makes one call at a
// time, and after any call that changes lanes, hands back those that Releases returns.
package groups

import (
	"maps"
	"slices"
	"time"

	strands "github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Consumer is one member of a Kafka group.
type Consumer struct {
	life
	topics     int
	lanes      map[int32]*lane // all that its worker has held, or its client has claimed
	generation int32
	// assigned is the assignment of that generation. It is nil until a classic client has asked for it.
	assigned []int32
	reported []int32 // the lanes that a KIP-848 client last said it has
	handled  Work    // since Handled was last called
	started  bool    // its worker has had a lane, or its client an assignment
}

// Held is one epoch of a lane, as a consumer's worker has it.
type Held struct {
	Lane             int32
	Epoch, Committed uint64
	Wanted           bool // the group wants it back
}

type lane struct {
	Held // its epoch is 0 while the worker lacks it
	// claimed says that the client may take the lane for its own.
	claimed bool
	// grantedIn is the epoch in which the client was told of the lane, at grantedAt, and first in generation since.
	grantedIn uint64
	since     int32
	grantedAt time.Time
	// withheld leaves it out of the next assignment, so that the client drops its position.
	withheld bool
	// recalled says that the client is to let go of it and start again, and may commit until then.
	recalled bool
	opened   bool // its caller has fetched it since the grant
	trail
}

// granted reports whether the client's position in the lane is one that it may commit.
func (l *lane) granted() bool { return l.Epoch != 0 && l.grantedIn == l.Epoch }

// due reports whether the client should have the lane, as far as this strand goes. One that it has without a grant is left out
// until it has let go, so that it starts again from the committed offset.
func (l *lane) due() bool {
	return l.Epoch != 0 && !l.Wanted && !l.withheld && (l.granted() && !l.recalled || !l.claimed)
}

// New returns a consumer of so many topics, with no lanes.
func New(now time.Time, timeouts Timeouts, topics int) *Consumer {
	return &Consumer{life: life{Timeouts: timeouts, heard: now, beat: usualBeat}, topics: topics, lanes: map[int32]*lane{}, generation: 1, assigned: []int32{}}
}

func (c *Consumer) lane(number int32) *lane {
	if c.lanes[number] == nil {
		c.lanes[number] = &lane{Held: Held{Lane: number}}
	}
	return c.lanes[number]
}

// numbers returns, in order, those of the lanes for which something holds.
func (c *Consumer) numbers(holds func(*lane) bool) []int32 {
	numbers := []int32{}
	for l := range maps.Values(c.lanes) {
		if holds(l) {
			numbers = append(numbers, l.Lane)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// inEveryTopic reports whether something holds for all the strands of one's lane.
func (c *Consumer) inEveryTopic(l *lane, holds func(*lane) bool) bool {
	if c.topics == 1 {
		return holds(l)
	}
	for place := range c.topics {
		if other := c.lanes[int32(strands.Strand(place, strands.NumberOf(wire.Strand(l.Lane))))]; other == nil || !holds(other) {
			return false
		}
	}
	return true
}

func (c *Consumer) due(l *lane) bool { return c.inEveryTopic(l, (*lane).due) }

// Hold takes all the lanes that the worker now has.
func (c *Consumer) Hold(lanes []Held) {
	for _, l := range c.lanes {
		l.Epoch = 0
	}
	for _, held := range lanes {
		l := c.lane(held.Lane)
		l.Held = held
		l.sent.add(0, held.Committed)
	}
	c.started = c.started || len(lanes) > 0
}

// Started reports that a first assignment is not worth waiting with any longer.
func (c *Consumer) Started() bool { return c.started }

// Releases returns the wanted lanes from which the client can have nothing more to commit.
func (c *Consumer) Releases() []int32 {
	done := func(l *lane) bool { return l.Epoch != 0 && l.Wanted && (!l.claimed || !l.granted()) }
	return c.numbers(func(l *lane) bool { return c.inEveryTopic(l, done) })
}

// claim notes that the client has let go of all but some lanes.
func (c *Consumer) claim(lanes []int32) {
	for _, l := range c.lanes {
		l.claimed = false
	}
	for _, number := range lanes {
		c.lane(number).claimed = true
	}
}

// assign grants the lanes that are due, in the present generation.
func (c *Consumer) assign(now time.Time) {
	c.assigned, c.started = c.numbers(c.due), true
	for _, l := range c.lanes {
		if _, due := slices.BinarySearch(c.assigned, l.Lane); due && !l.claimed {
			if !l.granted() {
				l.grantedIn, l.since, l.handled = l.Epoch, c.generation, 0
			}
			if l.recalled {
				l.forget()
			}
			l.claimed, l.opened, l.recalled, l.wait, l.grantedAt = true, false, false, wait{}, now
			if !l.sentBackAt.IsZero() {
				l.pause, l.sentBackAt = min(max(l.pause, 2*now.Sub(l.sentBackAt)), maxSendBackPause), time.Time{}
			}
		}
		l.withheld = false
	}
}

func (c *Consumer) settled() bool {
	return len(c.numbers(func(l *lane) bool { return l.withheld || c.due(l) != l.claimed })) == 0
}

// Rejoin starts a classic rebalance, in which the client has let go of all but the
// owned lanes. It returns the new generation.
func (c *Consumer) Rejoin(owned []int32) (generation int32) {
	c.claim(owned)
	c.unsynced, c.beating = c.unsynced || c.generation == 1, false
	c.generation, c.assigned = c.generation+1, nil
	c.behindSince = time.Time{}
	return c.generation
}

// Sync returns a generation's assignment, which is the same each time. It is not ok if there is a later one.
func (c *Consumer) Sync(now time.Time, generation int32) (lanes []int32, ok bool) {
	if generation != c.generation {
		return nil, false
	}
	if c.unsynced = false; c.assigned == nil {
		c.assign(now)
	}
	return c.assigned, true
}

// Heartbeat takes a classic one, and reports whether the client must join again.
func (c *Consumer) Heartbeat(now time.Time, generation int32) (rejoin bool) {
	rejoin = generation != c.generation || !c.settled()
	c.beatAt(now, rejoin)
	return rejoin
}

// Reconcile takes a heartbeat of KIP-848, with the last generation that the client has seen, and the lanes that
// it owns, or nil if they are unchanged. It returns those that it should have, and their generation.
func (c *Consumer) Reconcile(now time.Time, seen int32, owned []int32) (lanes []int32, generation int32) {
	if owned != nil {
		c.reported = owned
	}
	// It must have seen each assignment before the next, or it could miss that a lane was withheld.
	if seen == c.generation {
		// It may yet take up a lane that it was sent and has not reported.
		c.claim(slices.Concat(c.reported, c.assigned))
		if !slices.Equal(c.assigned, c.numbers(c.due)) {
			c.generation++
		}
		c.assign(now)
	}
	c.beatAt(now, !c.settled())
	return c.assigned, c.generation
}

// Opening reports whether the client has been told of a lane, and its caller has not fetched it since.
func (c *Consumer) Opening(number int32) bool {
	l := c.lanes[number]
	return l != nil && l.claimed && l.granted() && !l.opened
}
