package appender

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A client goes by the old count for minutes after a split, and the session's producer moves numbered records to their
// new lanes. Once the client learns the count, it can have a key's records queued in two partitions, which have no order.
// The cluster refuses the older if the newer came first. So that this is rare, the newer are put off while older ones come.

var (
	errStillMoving = fmt.Errorf("the producer's records from before a split must be stored first: %w", kerr.NotEnoughReplicas)
	errOvertaken   = fmt.Errorf("the batch was made before a split, and later ones have been stored in its keys' new partitions, "+
		"so it would break their order. None of it is stored: %w", kerr.InvalidRecord)
	errOvertakenTwin = fmt.Errorf("the batch opens an epoch too late after a split, and may have a record that an earlier epoch stored. "+
		"Look in the topic before sending its records again: %w", kerr.UnknownServerError)
)

const (
	// A run of fullRun bytes may have left others in its client's queue, and a client with a backlog can take
	// backlogWait to come back to a partition. After a smaller run, the next is at most lingering, or waiting for its turn.
	fullRun     = 4 << 10
	backlogWait = 30 * time.Second
	lingerWait  = 250 * time.Millisecond
	// ClientWindow is the most requests that an idempotent producer has in flight.
	ClientWindow = 5
)

// moves is what one connection's runs have shown of its client's queues.
type moves struct {
	to map[lane.ID]*move
	// unmoved has, for each partition, the last run in which no record moved.
	unmoved map[lane.ID]uint64
	runs    uint64 // admitted so far
	moving  uint64 // those among them in which a record moved
	// trip is how long the last request took, in nanoseconds. Only this is safe for concurrent use.
	trip atomic.Int64
}

// turnWait allows a client some rounds of its partitions, if each of its requests has so many.
func (m *moves) turnWait(inRequest int) time.Duration {
	const rounds = 3
	trips := 1 + (len(m.unmoved)+len(m.to))/(ClientWindow*inRequest)
	return min(lingerWait+time.Duration(m.trip.Load())*time.Duration(rounds*trips), backlogWait)
}

// move is the last run that had a record moved to some lane.
type move struct {
	from  lane.ID
	run   uint64
	until time.Time
	// putOff is how many runs had been admitted when the lane's first was last put off, or 0.
	putOff uint64
}

// mustMove reports whether any of a run's keys has another lane among so many.
func (r *Run) mustMove(lanes uint32) bool {
	return lanes > 1 && slices.ContainsFunc(r.Events, func(e lane.Fields) bool { return e.Choice.Among(lanes) > uint32(r.Partition) })
}

func newMoves() *moves {
	return &moves{to: map[lane.ID]*move{}, unmoved: map[lane.ID]uint64{}}
}

// admit notes a numbered run's moves, unless the run must be put off.
func (m *moves) admit(r *Run, inRequest int, topic *wire.Topic, now time.Time) error {
	if lane.CountOf(topic) == 0 {
		return nil
	}
	own := r.Events[0].Lane
	// The older records are through once their partition has gone on to newer ones, or the client had nothing else to send between two tries.
	switch last := m.to[own]; {
	case last == nil, r.Sequence > 0 && last.putOff == 0:
	case now.After(last.until), m.unmoved[last.from] > last.run, r.Sequence == 0 && last.putOff == m.runs:
		delete(m.to, own)
	case r.Sequence == 0:
		last.putOff = m.runs
		fallthrough
	default:
		return errStillMoving
	}
	m.runs++
	this, size, moved := move{from: own, run: m.runs, until: now.Add(m.turnWait(inRequest))}, 0, map[lane.ID]bool{}
	for _, e := range r.Events {
		if e.Place(topic); e.Lane != own {
			moved[e.Lane] = true
		}
		size += lane.EventOverhead + e.Size()
	}
	if size >= fullRun {
		this.until = now.Add(backlogWait)
	}
	for id := range moved {
		m.to[id] = new(this)
	}
	if len(moved) == 0 {
		m.unmoved[own] = m.runs
	} else {
		m.moving++
	}
	return nil
}
