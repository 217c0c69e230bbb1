package consumer

import (
	"slices"
	"time"
)

// Caller is all that a fetch says about who sent it.
type Caller struct {
	// Origin is the remote host and, with TLS, its certificate.
	Origin   string
	ClientID string
}

type place struct {
	caller Caller
	topic  string
	lane   int
}

// alike is the consumers and fetching links of one Caller. It is under Registry.mu.
type alike struct {
	consumers []*Consumer // replaced, never changed
	links     map[*Link]bool
	changed   time.Time // when one of the consumers last got or let go of a lane
}

// change edits what is known of a caller. The registry must be locked.
func (r *Registry) change(caller Caller, edit func(*alike)) {
	a := r.callers[caller]
	if a == nil {
		a = &alike{links: map[*Link]bool{}}
		r.callers[caller] = a
	}
	if edit(a); len(a.consumers)+len(a.links) == 0 {
		delete(r.callers, caller)
	}
}

// moveLink lists a link under a caller, or under none.
func (r *Registry) moveLink(l *Link, to *Caller) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.caller != nil {
		r.change(*l.caller, func(a *alike) { delete(a.links, l) })
	}
	if l.caller = to; to != nil {
		r.change(*to, func(a *alike) { a.links[l] = true })
	}
}

// nudgeLinks reports whether the caller has any.
func (r *Registry) nudgeLinks(caller Caller) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	a := r.callers[caller]
	if a == nil {
		return false
	}
	for l := range a.links {
		l.nudge()
	}
	return len(a.links) > 0
}

// consumersOf is for a caller that has a link.
func (r *Registry) consumersOf(caller Caller) []*Consumer {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.callers[caller].consumers
}

// lastChange is for a caller that has a link.
func (r *Registry) lastChange(caller Caller) time.Time {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.callers[caller].changed
}

// grantsAt returns several grants only if consumers share a client id.
func (r *Registry) grantsAt(p place) []*Grant {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.grants[p]
}

// hasAll reports whether a consumer has grants of some lanes.
func (r *Registry) hasAll(c *Consumer, lanes []int) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return !slices.ContainsFunc(lanes, func(lane int) bool {
		return !slices.ContainsFunc(r.grants[place{c.Caller, c.Topic, lane}], func(g *Grant) bool { return g.consumer == c })
	})
}

func (r *Registry) addGrant(g *Grant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grants[g.place] = append(slices.Clip(r.grants[g.place]), g)
	r.change(g.place.caller, func(a *alike) { a.changed = time.Now() })
}

func (r *Registry) removeGrant(g *Grant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	g.ended.Store(true)
	if r.grants[g.place] = without(r.grants[g.place], g); len(r.grants[g.place]) == 0 {
		delete(r.grants, g.place)
	}
	r.change(g.place.caller, func(a *alike) { a.changed = time.Now() })
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(other T) bool { return other == item })
}
