package measure

import (
	"sync/atomic"
	"time"
)

// Kind is a class of resources.
type Kind string

// A resource of each kind counts as busy while the stated condition holds.
const (
	Loop   Kind = "loop"   // it is running a function
	Disk   Kind = "disk"   // a write or its sync is in progress
	Link   Kind = "link"   // a backlog waits to be written to it
	Window Kind = "window" // it is used up, so that a sender waits
)

// Resource is something of which the data path can run short.
type Resource struct {
	Kind Kind
	Name string
}

// Usage adds up the time for which a resource is busy.
type Usage struct {
	total *atomic.Int64
	since time.Time // zero while it is not busy
}

// Usage returns the one Usage of a resource.
func (s *Set) Usage(kind Kind, name string) *Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	resource := Resource{kind, name}
	if s.resources[resource] == nil {
		put(&s.resources, resource, &Usage{total: new(atomic.Int64)})
	}
	return s.resources[resource]
}

// Share returns a Usage for one of several resources of one name, whose times are added up.
func (s *Set) Share(r Resource) *Usage { return &Usage{total: s.Usage(r.Kind, r.Name).total} }

// Mark says whether the resource is busy from now until the next Mark. Call it from one
// loop, either at each change or on a timer.
func (u *Usage) Mark(now time.Time, busy bool) {
	if !u.since.IsZero() {
		u.total.Add(int64(now.Sub(u.since)))
	}
	if u.since = (time.Time{}); busy {
		u.since = now
	}
}
