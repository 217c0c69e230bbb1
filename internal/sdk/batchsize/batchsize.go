// Package batchsize chooses how many events each call of a handler gets, from how long earlier calls took.
// The argument is in journal/decisions/notice.md.
package batchsize

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/core/group/stall"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// firstBatch is the limit of a worker that has yet to time a call.
	firstBatch = 32
	// mostGrowth bounds a limit by the largest recent call, since the next events may be dearer.
	mostGrowth = 8
	// keptCalls is how many of a lane's latest calls count.
	keptCalls = 8
	// chanceErrors is how many in a row may say nothing of their batch's size.
	chanceErrors = 2
)

// Budget is how long calls may be, so that one ends in the time that its owner has to hand a lane over.
type Budget struct {
	// Call is for a whole one.
	Call time.Duration
	// Events is what those may add beside a long fixed time, or most of the handler's time would go on that.
	Events time.Duration
}

// BudgetOf is for a group under some rules. Before the eighth, a stalled lane's owner has only a fifth of the stall age.
func BudgetOf(g *wire.Group, rules identity.Rules) Budget {
	if rules < identity.EighthRules {
		brief := time.Duration(min(g.GetStallAge()/8, g.GetHandoffDeadline()/2))
		return Budget{brief * 3 / 2, 4 * brief}
	}
	notice := time.Duration(stall.Notice(g))
	return Budget{notice * 2 / 3, notice / 3}
}

// Limits keeps a worker's calls short enough to finish. A call that is cut off commits nothing, so
// a lane whose full batches take too long would pass from worker to worker. Any goroutine may use it.
type Limits struct {
	mu     sync.Mutex
	lanes  map[lane.ID]*size
	latest map[wire.TopicID]int // the limit last found, which a lane has until its first call
}

// size is what a lane's calls have shown.
type size struct {
	most   int
	fixed  time.Duration        // the part of a call that fewer events would not save
	recent [keptCalls]timedCall // the latest first, and then empty ones
	// deadline is how long a call ran before it failed, or 0. It is a guess, so it rises with each success.
	deadline time.Duration
	// cutEnd is that of a call that was cut off, or 0. Quick events then say little of the next ones, so the limit only doubles.
	cutEnd uint64
	// erred counts the calls from one offset that failed with no sign of a deadline.
	erred   int
	erredAt uint64
}

type timedCall struct {
	events int
	took   time.Duration
}

// Most returns how many events a lane's call from an offset may have.
func (s *Limits) Most(id lane.ID, offset uint64) (most int) {
	s.with(id, func(z *size) {
		// If another worker got past the events that were cut off, the call may only have hung.
		if z.cutEnd > 0 && offset >= z.cutEnd && z.recent[0].events == 0 {
			*z = size{most: firstBatch}
		}
		most = z.most
	})
	return most
}

// with runs f on a lane's size, under the lock.
func (s *Limits) with(id lane.ID, f func(*size)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes == nil {
		s.lanes, s.latest = map[lane.ID]*size{}, map[wire.TopicID]int{}
	}
	if s.lanes[id] == nil {
		s.lanes[id] = &size{most: cmp.Or(s.latest[id.Topic], firstBatch)}
	}
	f(s.lanes[id])
}

// Handled takes a call that succeeded.
func (s *Limits) Handled(id lane.ID, events int, took time.Duration, budget Budget) {
	s.with(id, func(z *size) {
		z.note(timedCall{events, took}, budget)
		s.latest[id.Topic] = z.most
	})
}

// Failed halves a lane's batches, since the handler may have a deadline of its own.
func (s *Limits) Failed(id lane.ID, events int, took time.Duration) {
	s.with(id, func(z *size) {
		z.most, z.deadline, z.cutEnd = max(events/2, 1), took, 0
		clear(z.recent[:])
	})
}

// Erred is Failed for an error that shows no deadline. A few may be chance, and to shrink at each would leave no batch at all.
func (s *Limits) Erred(id lane.ID, offset uint64, events int, took time.Duration) {
	var times int
	s.with(id, func(z *size) {
		if z.erredAt != offset {
			z.erredAt, z.erred = offset, 0
		}
		z.erred++
		times = z.erred
	})
	if times > chanceErrors {
		s.Failed(id, events, took)
	}
}

// CutOff has a lane start again from one event, unless its calls are known to be long whatever their size.
func (s *Limits) CutOff(id lane.ID, offset uint64, events int, budget Budget) {
	s.with(id, func(z *size) {
		clear(z.recent[:])
		if z.most, z.cutEnd = 1, offset+uint64(events); z.fixed > budget.Call {
			z.most = max(events/2, 1)
		}
		// Until a call succeeds, nothing says that other lanes are cheaper. Each that it inherits would be cut off too.
		s.latest[id.Topic] = cmp.Or(s.latest[id.Topic], z.most)
	})
}

func (z *size) note(call timedCall, budget Budget) {
	if z.recent[0].events > 0 && call.took > 2*z.fit().time(call.events)+budget.Call/4 { // the handler has changed
		clear(z.recent[:])
	}
	copy(z.recent[1:], z.recent[:])
	z.recent[0] = call
	l := z.fit()
	z.fixed = l.fixed
	if z.deadline += z.deadline / 64; z.deadline <= call.took || z.deadline > 2*budget.Call {
		z.deadline = 0
	} else {
		budget = Budget{min(budget.Call, z.deadline*3/4), min(budget.Events, z.deadline/4)}
	}
	allowed := max(time.Duration(float64(budget.Call)/l.margin)-l.fixed, min(2*l.fixed, budget.Events))
	// The nearer the sizes that were compared, the more easily chance passes for a fixed time.
	sure := float64(l.largest) * float64(budget.Call) / (l.margin * float64(l.time(l.largest)+1))
	growth := mostGrowth
	if z.cutEnd > 0 {
		growth = 2
	}
	most := int(min(float64(allowed)/l.each, max(sure, float64(l.largest)*max(l.ratio, 2)), float64(growth*l.largest), math.MaxInt32))
	switch {
	// A wait for a connection grows with the events that wait, and so can pass for their cost.
	case call.events < z.most && call.took < budget.Call*3/2:
		if most = max(most, min(z.most, 2*l.largest)); z.recent[keptCalls/2].events == 0 {
			most = max(most, z.most)
		}
	// Only a call of another size can tell slow events from a handler that is slow whatever it is given.
	case l.ratio == 0 && most < 2*call.events && call.events == 1:
		most = 2
	case l.ratio == 0 && most < 2*call.events:
		most = min(most, call.events/4)
	}
	z.most = max(most, 1)
}

// line is the time of a call by its size.
type line struct {
	fixed   time.Duration
	each    float64 // nanoseconds
	margin  float64 // how many times as long a call may take
	largest int
	ratio   float64 // of the sizes that it rests on, or 0 if the calls were alike
}

func (l line) time(events int) time.Duration { return l.fixed + time.Duration(l.each*float64(events)) }

// fit draws a line through the mean of the recent calls that are over half as large as the largest, and that of the rest.
func (z *size) fit() line {
	l := line{fixed: z.fixed, margin: 1}
	for _, call := range z.recent {
		l.largest = max(l.largest, call.events)
	}
	var large, small mean
	for _, call := range z.recent {
		if 2*call.events > l.largest {
			large.add(call)
		} else if call.events > 0 {
			small.add(call)
		}
	}
	if small.calls > 0 {
		l.ratio = large.events / small.events
		l.fixed = time.Duration(small.took - small.events*max(large.took-small.took, 0)/(large.events-small.events))
	}
	l.fixed = min(max(l.fixed, 0), time.Duration(large.took))
	l.each = max(large.took-float64(l.fixed), 1) / large.events
	for _, call := range z.recent {
		if 2*call.events > l.largest {
			l.margin = max(l.margin, float64(call.took)/float64(max(l.time(call.events), 1)))
		}
	}
	if large.calls < 3 { // too few to show how uneven they are
		l.margin = max(l.margin, 2)
	}
	return l
}

// mean is of some calls.
type mean struct{ calls, events, took float64 }

func (m *mean) add(call timedCall) {
	m.calls++
	m.events += (float64(call.events) - m.events) / m.calls
	m.took += (float64(call.took) - m.took) / m.calls
}
