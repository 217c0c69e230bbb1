package consumer

import (
	"errors"
	"fmt"
	"maps"
	"time"
)

const (
	// hearingTime is how long a client that takes itself for a member needs to send a heartbeat, and learn better.
	hearingTime = 2 * usualBeat
	// longestProbation leaves a client that hears at the last moment as long again to join.
	longestProbation = 2 * hearingTime
	// longestLook is the most that counts of the time between two looks, in which the client may have been paused.
	longestLook = time.Second
)

// ErrAlike is for a reader that cannot be told from a consumer which may not know that it has lost its lanes.
var ErrAlike = errors.New("a fetch may be that of a consumer which has lost its lanes")

// probation is the time in which a link that reads a topic outside groups may yet turn out to be a
// consumer's that has lost its lanes unawares, as at a restart of the gateway. It lasts until
// every client on the roll that looks like it has been heard. The fixed time is for those that are not on it.
type probation struct {
	began, looked time.Time
	heeded        time.Time // ends of memberships have been allowed for up to then
	served, due   time.Duration
	last          position
	over          bool

	caller  string    // its digest
	since   time.Time // when the first link began whose time it has taken over
	awaited *entry    // for which alone it goes on, if any
	resumes bool      // in the lane of the last look, it may have begun just where an unheard client was
	held    map[int]holdUp
	first   map[int]uint64  // the offset at which this link began in each lane
	unlike  map[*entry]bool // the clients that it has shown not to be
}

// holdUp is how long a link has been kept from the event at an offset.
type holdUp struct {
	offset uint64
	waited time.Duration
	looked time.Time
}

// OnProbation notes that the link is waiting for a lane's events with no epoch, in a topic that has some groups. It reports whether
// it may still be an outdated consumer's, and since when. Its program would skip those events, and could commit them in any later epoch.
func (l *Link) OnProbation(topic string, groups []string, lane int, offset uint64) (since time.Time, on bool) {
	p := l.probations[topic]
	if p != nil && p.over && !l.registry.unfenced.strangerSince(*l.caller, p.looked) {
		return p.began, false
	}
	now := time.Now()
	if p == nil || p.over {
		p = &probation{began: now, looked: now, heeded: now, due: hearingTime, caller: l.caller.digest(), since: now}
		p.held, p.first, p.unlike = map[int]holdUp{}, map[int]uint64{}, map[*entry]bool{}
		l.probations[topic] = p
	}
	if _, ok := p.first[lane]; !ok {
		p.first[lane] = offset
	}
	p.last = position{place{*l.caller, topic, lane}, offset}
	// A reader that dials anew for each fetch must get its turn too.
	if earlier, ok := l.registry.probations.Peek(p.last); ok && earlier.served >= p.served {
		l.registry.probations.Remove(p.last)
		p.looked, p.heeded, p.served, p.due = earlier.looked, earlier.heeded, earlier.served, earlier.due
		p.since, p.held = earlier.since, maps.Clone(earlier.held)
	}
	if ended := l.registry.unfenced.lastEnd(*l.caller, groups); ended.After(p.heeded) {
		// It may have been this client's, and some go on fetching while they join again.
		p.heeded, p.due = ended, min(p.served+hearingTime, longestProbation)
	}
	due := p.served >= p.due
	p.served += min(now.Sub(p.looked), longestLook)
	if p.awaited = nil; due {
		p.awaited = l.await(p, groups, lane)
		// Only a new fetch shows that the client has not heard. kafka-go hands its program the answer to an old one.
		p.over = p.awaited == nil && l.asked.Load().After(p.looked)
	}
	p.looked = now
	return p.began, !p.over
}

// await returns an unheard client whose link this may be, going by one more of its lanes. It prefers one that is gone.
func (l *Link) await(p *probation, groups []string, lane int) (found *entry) {
	p.resumes = false
	for _, e := range l.registry.roll.unheard(p.caller, groups, p.since) {
		if c := e.consumer; c == nil || c == l.member || c == l.reader {
			p.resumes = true
		} else if c.fetchedElsewhere(lane, p.began.Add(usualBeat)) {
			p.unlike[e] = true
		} else if was, first := c.track(lane), p.first[lane]; was.from <= first && first < was.to {
			p.resumes = true
		}
		if !p.unlike[e] && (found == nil || e.gone()) {
			found = e
		}
	}
	return found
}

// Browse notes that the link has asked for lanes' offsets, as most readers do first. So do some consumers when they dial
// again, so it only brings a refusal forward.
func (l *Link) Browse() { l.browses = true }

// Withhold notes that OnProbation keeps the link from an event. It fails once that has lasted for longestProbation, since
// a reader may take more silence for the lane's end. A link that has done nothing but go on as a consumer would
// gets the consumer's session timeout instead, in which a client that lives sends a heartbeat.
func (l *Link) Withhold(topic string, lane int, offset uint64) error {
	p := l.probations[topic]
	h, ok := p.held[lane]
	if !ok || h.offset != offset {
		h = holdUp{offset: offset, looked: p.looked}
	}
	h.waited, h.looked = h.waited+min(p.looked.Sub(h.looked), longestLook), p.looked
	p.held[lane] = h
	e := p.awaited
	if e == nil || !e.gone() && e.consumer.joining.Load() {
		return nil
	}
	reads := l.member == nil && (l.browses || !p.resumes || p.first[lane] < offset)
	if h.waited < longestProbation || !reads && (!e.gone() || h.waited < hearingTime+e.Timeout) {
		return nil
	}
	return fmt.Errorf("%w: one with this client id and host has neither left group %q nor sent a heartbeat, so it gets only committed events. "+
		"Give the reader another client.id, or try again later", ErrAlike, e.Group)
}

// leaveProbations keeps those of a closed link that its client may go on with.
func (l *Link) leaveProbations() {
	for _, p := range l.probations {
		if other, _ := l.registry.probations.Peek(p.last); !p.over && p.served >= other.served {
			p.first, p.unlike = nil, nil // they hold only for this link
			l.registry.probations.Add(p.last, *p)
		}
	}
}
