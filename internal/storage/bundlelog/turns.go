package bundlelog

import "sync/atomic"

const (
	// smallRequest is what any request to a disk counts for at least, in bytes.
	smallRequest = zoneSize / warmReads
	// maxOvertaking is how much history may start during one write of new bundles. Under load those never pause.
	maxOvertaking = 4 * zoneSize
)

// turns shares the disk between new bundles and one kind of history. A sync waits for all that the disk has been
// asked for, and for reads that come later too. So history has at most a zone under way, and the longer
// syncs take, the less it gets.
type turns struct {
	next    chan struct{} // is full while someone waits for room
	asked   chan struct{} // has one for each smallRequest under way
	writing atomic.Pointer[newWrite]
}

type newWrite struct {
	over      chan struct{}
	overtaken atomic.Int64 // bytes
}

func newTurns() *turns {
	return &turns{next: make(chan struct{}, 1), asked: make(chan struct{}, warmReads)}
}

// forNew never waits.
func (t *turns) forNew() (done func()) {
	w := &newWrite{over: make(chan struct{})}
	t.writing.Store(w)
	return func() { close(w.over) }
}

func (t *turns) forHistory(bytes int64) (done func()) {
	work := min(1+bytes/smallRequest, warmReads)
	t.next <- struct{}{}
	for range work {
		t.asked <- struct{}{}
	}
	<-t.next
	if w := t.writing.Load(); w != nil && w.overtaken.Add(max(bytes, smallRequest)) > maxOvertaking {
		<-w.over
	}
	return func() {
		for range work {
			<-t.asked
		}
	}
}
