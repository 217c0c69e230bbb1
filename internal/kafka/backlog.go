package kafka

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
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
	// maxLoose bounds the bytes that the readers with no room hold together.
	maxLoose = 256 << 20
)

// backlogRoom bounds the memory of the readers that are behind, by letting them take turns.
// One that keeps up needs no room, but may be closed if it stops fetching. It is safe for concurrent use.
type backlogRoom struct {
	lanes   *semaphore.Weighted
	waiting atomic.Int32

	mu       sync.Mutex
	loose    map[*reader]int64
	allLoose int64
}

// ticket is one reader's room, or its place in the line.
type ticket struct {
	room   *backlogRoom
	lanes  int64
	since  atomic.Pointer[time.Time] // nil while it waits
	cancel context.CancelFunc
	used   bool // its reader has had events
}

func newBacklogRoom() *backlogRoom {
	return &backlogRoom{lanes: semaphore.NewWeighted(backlogLanes), loose: map[*reader]int64{}}
}

// weigh notes what a reader holds with no room, and closes those that hold the most if all hold too much.
func (b *backlogRoom) weigh(r *reader) {
	b.mu.Lock()
	defer b.mu.Unlock()
	set := func(r *reader, bytes int64) {
		if b.allLoose, b.loose[r] = b.allLoose+bytes-b.loose[r], bytes; bytes == 0 {
			delete(b.loose, r)
		}
	}
	for set(r, r.loose()); b.allLoose > maxLoose; {
		largest := slices.MaxFunc(slices.Collect(maps.Keys(b.loose)), func(x, y *reader) int { return cmp.Compare(b.loose[x], b.loose[y]) })
		largest.close()
		set(largest, 0)
	}
}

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
