// Package measure shows where a server's or client's time goes: how long events spend
// in each stage of their way, what each controller now asks for, how busy each resource
// is, and why a client changed its relay, sources or session.
//
// It reads no clock and starts no goroutine: callers pass the times of their loop.
// Nothing may decide anything by what it holds.
package measure

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
)

// Set is the measures of one server or client. Its zero value is empty, and its methods
// are safe from any goroutine.
type Set struct {
	stages [StageCount]liveHistogram

	mu        sync.Mutex
	gauges    map[gaugeKey]float64
	resources map[Resource]*Usage
	changes   map[Change]*changeLog
	log       *slog.Logger
}

// Snapshot is a copy of a Set. All but its gauges count from the Set's start.
type Snapshot struct {
	// Stages leaves out those that no event has passed.
	Stages map[Stage]Histogram
	// Gauges are in the order of their names, and then of their members.
	Gauges  []Reading
	Busy    map[Resource]time.Duration
	Changes map[Change]uint64
}

// Snapshot copies the measures as they are now.
func (s *Set) Snapshot() Snapshot {
	snap := Snapshot{Stages: map[Stage]Histogram{}, Busy: map[Resource]time.Duration{}, Changes: map[Change]uint64{}}
	for stage := range StageCount {
		if h := s.stages[stage].copy(); h.Events() > 0 {
			snap.Stages[stage] = h
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	byName := func(a, b gaugeKey) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.member, b.member)) }
	for _, key := range slices.SortedFunc(maps.Keys(s.gauges), byName) {
		snap.Gauges = append(snap.Gauges, Reading{key.Gauge, key.member, s.gauges[key]})
	}
	for resource, usage := range s.resources {
		snap.Busy[resource] = time.Duration(usage.total.Load())
	}
	for change, log := range s.changes {
		snap.Changes[change] = log.count
	}
	return snap
}

// put stores a value in a map that may be nil.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// Average is an exponentially weighted moving average, which starts from zero.
type Average[T ~int64 | ~float64] struct{ Mean T }

// Add takes a sample into an average that spans about so many of them.
func (a *Average[T]) Add(sample T, span int) { a.Mean += (sample - a.Mean) / T(span) }
