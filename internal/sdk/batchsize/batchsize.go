// Package batchsize chooses how many events each call of a handler gets, from how long earlier calls took.
package batchsize

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// firstBatch is the limit of a worker that has yet to time a call.
	firstBatch = 32
	// mostGrowth bounds how far a limit is raised on the evidence that more events took no longer.
	mostGrowth = 8
	// One in probeEvery calls that a limit holds down has another size. Only that
	// can tell slow events from a handler that has become slower whatever it is given.
	probeEvery = 8
)

// BriefCall is how long a call should take, so that it ends in the time that its owner has to hand a lane over.
// For a lane that has stalled, that is a fifth of the stall age.
func BriefCall(g *wire.Group) time.Duration {
	return time.Duration(min(g.GetStallAge()/8, g.GetHandoffDeadline()/2))
}

// Limits keeps a worker's calls short enough to finish. A call that is cut off commits nothing, so
// a lane whose full batches take too long would pass from worker to worker. Any goroutine may use it.
type Limits struct {
	mu     sync.Mutex
	lanes  map[uint32]batchSize
	latest int // the limit last found, which a lane has until its first call; zero before any
	// misled is set by a cut, which shows that quick events say little of the next ones. Limits then only double.
	misled bool
}

// batchSize is what a lane's calls have shown.
type batchSize struct {
	most int
	// The last call, and the one before it of at least twice or at most half its size, if there is one.
	last, other timedCall
	held        int // calls that were as large as allowed, since the limit last doubled
}

type timedCall struct {
	events int
	took   time.Duration
}

func (c timedCall) differsFrom(other timedCall) bool {
	return max(c.events, other.events) >= 2*min(c.events, other.events)
}

// Most returns how many events a lane's next call may have.
func (s *Limits) Most(lane uint32) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.of(lane).next()
}

func (s *Limits) of(lane uint32) batchSize {
	size := s.lanes[lane]
	size.most = cmp.Or(size.most, s.latest, firstBatch)
	return size
}

func (s *Limits) set(lane uint32, size batchSize) {
	if s.lanes == nil {
		s.lanes = map[uint32]batchSize{}
	}
	s.lanes[lane] = size
}

// Handled takes a call that succeeded.
func (s *Limits) Handled(lane uint32, events int, took, brief time.Duration) {
	call := timedCall{events, took}
	s.mu.Lock()
	defer s.mu.Unlock()
	size := s.of(lane)
	before, full := size.most, call.events >= size.next()
	if call.differsFrom(size.last) {
		size.other = size.last
	}
	size.last = call
	if size.most = size.limit(brief); s.misled {
		size.most = min(size.most, max(before, 2*call.events))
	}
	if size.most >= 2*before {
		size.held = 0
	} else if full {
		size.held++
	}
	s.set(lane, size)
	s.latest = size.most
}

// CutOff has every lane start again from one event. Where a call is known to
// be long whatever its size, that would cost much and save nothing, so only this lane's batches are halved.
func (s *Limits) CutOff(lane uint32, events int, brief time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := s.of(lane)
	if fixed, _ := size.split(); fixed > brief {
		size.most, size.held = max(events/2, 1), 0
		s.set(lane, size)
		return
	}
	s.lanes, s.latest, s.misled = nil, 1, true
}

func (b batchSize) next() int {
	switch {
	case b.held%probeEvery != 1:
		return b.most
	case b.most == 1:
		return 2
	}
	return max(b.most/mostGrowth, 1)
}

// split returns the larger of the lane's two calls, and the part of its time that fewer events would not save.
// Without two calls that one handler could have made, all time is put down to the events of the last.
func (b batchSize) split() (fixed time.Duration, large timedCall) {
	small, large := b.other, b.last
	if small.events > large.events {
		small, large = large, small
	}
	if small.events == 0 || !small.differsFrom(large) || small.took > 2*large.took {
		return 0, b.last
	}
	each := max(large.took-small.took, 0) / time.Duration(large.events-small.events)
	return max(large.took-each*time.Duration(large.events), 0), large
}

// limit is how many events add only a brief time to a call. Beside a long
// fixed time they may add more, or most of the handler's time would go on that.
func (b batchSize) limit(brief time.Duration) int {
	fixed, large := b.split()
	within := func(allowed, took time.Duration) float64 {
		return float64(large.events) * float64(allowed) / float64(max(took, 1))
	}
	sure, likely := within(brief, large.took), within(min(max(2*fixed, brief), 4*brief), large.took-fixed)
	// The nearer the two sizes, the more easily chance passes for a fixed time.
	growth := min(2*large.events/max(min(b.last.events, b.other.events), 1), mostGrowth)
	return int(min(max(1, sure, min(likely, float64(growth*large.events))), math.MaxInt32/2))
}
