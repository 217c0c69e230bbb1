package tallylog

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// batchSizes keeps a worker's calls short enough to finish. A call that is cut off at the handoff deadline commits
// nothing, so a lane whose full batches all take that long would pass between workers for ever.
// Any goroutine may use it.
type batchSizes struct {
	mu       sync.Mutex
	lanes    map[uint32]batchSize // those that have a limit of their own
	others   int                  // the limit of the rest, or 0
	quickest time.Duration        // of all calls that succeeded
}

// batchSize is what a lane's calls have shown since it got a limit.
type batchSize struct {
	most int
	// quickest, of the last call with one event and all since, stands for the time that fewer events would not save.
	quickest time.Duration
	held     int // how many of those calls were full, and too slow for the limit to grow
}

// measureAfter is how many calls may hold a limit down before one has a single event.
// Only that can tell slow events from a handler that has become slower whatever it is given.
const measureAfter = 8

// brief is the time that a batch may take if one twice its size is to end well within the deadline.
func brief(deadline time.Duration) time.Duration { return deadline / 4 }

// most returns how many events a lane's next call may have.
func (s *batchSizes) most(lane uint32) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes[lane].held >= measureAfter {
		return 1
	}
	return cmp.Or(s.lanes[lane].most, s.others, math.MaxInt)
}

// cutOff has lanes start again from one event. If no call has ever been brief, that may cost much
// and save nothing, so only this lane's batches are halved.
func (s *batchSizes) cutOff(lane uint32, events int, deadline time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes == nil {
		s.lanes = map[uint32]batchSize{}
	}
	if s.quickest > brief(deadline) {
		s.lanes[lane] = batchSize{most: max(events/2, 1), quickest: s.lanes[lane].quickest}
	} else {
		s.lanes[lane], s.others = batchSize{most: 1}, 1
	}
}

// handled doubles the lane's batches while their events add little to a call's time.
func (s *batchSizes) handled(lane uint32, events int, took, deadline time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quickest = min(cmp.Or(s.quickest, took), took)
	size := s.lanes[lane]
	if size.most = cmp.Or(size.most, s.others); events > size.most { // it has no limit, or had none then
		return
	}
	if events == 1 {
		size.quickest, size.held = took, 0
	}
	if size.quickest = min(cmp.Or(size.quickest, took), took); took-size.quickest < brief(deadline) {
		size.most = max(size.most, 2*events)
	} else if events == size.most {
		size.held++
	}
	s.lanes[lane] = size
}
