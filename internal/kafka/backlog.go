package kafka

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A reader fetches 2 MiB ahead in each lane that has a backlog, but no more than for so many lanes.
	readerLanes = 32
	// backlogLanes is for how many such lanes the gateway's readers have room together.
	backlogLanes = 4 * readerLanes
	// backlogTurn is how long a reader keeps its room while others wait.
	backlogTurn = 2 * time.Second
)

// backlogRoom bounds the memory of the readers that are behind, by letting them take turns.
// One that keeps up holds no events, and needs no room. It is safe for concurrent use.
type backlogRoom struct {
	lanes   *semaphore.Weighted
	waiting atomic.Int32
}

// ticket is one reader's room, or its place in the line.
type ticket struct {
	room   *backlogRoom
	lanes  int64
	since  atomic.Pointer[time.Time] // nil while it waits
	cancel context.CancelFunc
	used   bool // its reader has had events
}

func newBacklogRoom() *backlogRoom { return &backlogRoom{lanes: semaphore.NewWeighted(backlogLanes)} }

// ask returns a ticket that the caller must cancel. If that has to wait, wake is called in its turn.
func (b *backlogRoom) ask(lanes int64, wake func()) *ticket {
	ctx, cancel := context.WithCancel(context.Background())
	t := &ticket{room: b, lanes: lanes, cancel: cancel}
	admit := func() {
		t.since.Store(new(time.Now()))
		context.AfterFunc(ctx, func() { b.lanes.Release(lanes) })
	}
	if b.lanes.TryAcquire(lanes) {
		admit()
		return t
	}
	b.waiting.Add(1)
	go func() {
		defer b.waiting.Add(-1)
		if b.lanes.Acquire(ctx, lanes) == nil {
			admit()
			wake()
		}
	}()
	return t
}

func (t *ticket) admitted() bool { return t.since.Load() != nil }

// expired reports whether it is another reader's turn. One that fetches seldom may need three fetches to get anything.
func (t *ticket) expired() bool {
	turn := backlogTurn
	if !t.used {
		turn += 3 * streamIdle
	}
	return t.admitted() && t.room.waiting.Load() > 0 && time.Since(*t.since.Load()) > turn
}
