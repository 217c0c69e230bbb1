package bundlelog

import "sync/atomic"

// smallRequest is what any request to a disk counts for at least, in bytes.
const smallRequest = zoneSize / warmReads

// turns shares the disk between new bundles and history. A sync waits for all that the disk has been asked for, and
// for reads that come later too. So history has at most a zone under way, and starts nothing during a new bundle's write.
// The longer those take, the less it gets, but it has a turn after each.
type turns struct {
	next    chan struct{}                 // is full while someone waits for room
	asked   chan struct{}                 // has one for each smallRequest under way
	writing atomic.Pointer[chan struct{}] // closed once the latest write of new bundles is over
}

func newTurns() *turns {
	return &turns{next: make(chan struct{}, 1), asked: make(chan struct{}, warmReads)}
}

// forNew never waits.
func (t *turns) forNew() (done func()) {
	over := make(chan struct{})
	t.writing.Store(&over)
	return func() { close(over) }
}

func (t *turns) forHistory(bytes int64) (done func()) {
	work := min(1+bytes/smallRequest, warmReads)
	t.next <- struct{}{}
	for range work {
		t.asked <- struct{}{}
	}
	<-t.next
	if over := t.writing.Load(); over != nil {
		<-*over
	}
	return func() {
		for range work {
			<-t.asked
		}
	}
}
