package bundlelog

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// smallRequest is what any request to a disk counts for at least, in bytes.
const smallRequest = zoneSize / warmReads

// turns shares the disk between new bundles and history. A sync waits for all that the disk has been asked for, and
// for reads that come later too. So history has at most a zone under way, and starts nothing during a new bundle's write.
// The longer those take, the less it gets, but it has a turn after each.
type turns struct {
	room    *semaphore.Weighted
	writing atomic.Pointer[chan struct{}] // closed once the latest write of new bundles is over
}

func newTurns() *turns { return &turns{room: semaphore.NewWeighted(zoneSize)} }

// forNew never waits.
func (t *turns) forNew() (done func()) {
	over := make(chan struct{})
	t.writing.Store(&over)
	return func() { close(over) }
}

func (t *turns) forHistory(bytes int64) (done func()) {
	bytes = min(max(bytes, smallRequest), zoneSize)
	_ = t.room.Acquire(context.Background(), bytes) // it fails only when the context ends
	if over := t.writing.Load(); over != nil {
		<-*over
	}
	return func() { t.room.Release(bytes) }
}
