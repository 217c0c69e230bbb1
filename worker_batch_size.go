package tallylog

import (
	"math"
	"sync"
	"time"
)

// batchSizes keeps a worker's calls short enough to finish. A call that is cut off at the handoff deadline commits
// nothing, so a lane whose full batches all take that long would pass between workers for ever.
// Any goroutine may use it.
type batchSizes struct {
	mu    sync.Mutex
	lanes map[uint32]batchSize // nil until a call is cut off
}

// batchSize is what a lane's calls have shown since then.
type batchSize struct {
	most int
	// quickest stands for the part of a call's time that fewer events would not save.
	quickest time.Duration
}

// brief is the time that a batch may take if one twice its size is to end well within the deadline.
func brief(deadline time.Duration) time.Duration { return deadline / 4 }

// most returns how many events a lane's next call may have.
func (s *batchSizes) most(lane uint32) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes == nil {
		return math.MaxInt
	}
	return max(s.lanes[lane].most, 1)
}

// cutOff has the lane start again from one event, or from half as many if even its quickest call was slow.
func (s *batchSizes) cutOff(lane uint32, events int, deadline time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes == nil {
		s.lanes = map[uint32]batchSize{}
	}
	size := s.lanes[lane]
	if size.most = 1; size.quickest > brief(deadline) {
		size.most = events / 2
	}
	s.lanes[lane] = size
}

// handled doubles the lane's batches while their events add little to a call's time.
func (s *batchSizes) handled(lane uint32, events int, took, deadline time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := s.lanes[lane]
	if s.lanes == nil || events > max(size.most, 1) { // it began before the cut
		return
	}
	if size.quickest == 0 || took < size.quickest {
		size.quickest = took
	}
	if took-size.quickest < brief(deadline) {
		size.most = max(size.most, 2*events)
	}
	s.lanes[lane] = size
}
