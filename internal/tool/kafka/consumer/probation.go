package consumer

import (
	"errors"
	"fmt"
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
	held    map[int]holdUp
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
	if p != nil && p.over {
		return p.began, false
	}
	now := time.Now()
	if p == nil {
		p = &probation{began: now, looked: now, heeded: now, due: hearingTime, caller: l.caller.digest(), since: now, held: map[int]holdUp{}}
		l.probations[topic] = p
	}
	p.last = position{place{*l.caller, topic, lane}, offset}
	// A reader that dials anew for each fetch must get its turn too.
	if earlier, ok := l.registry.probations.Peek(p.last); ok && earlier.served >= p.served {
		l.registry.probations.Remove(p.last)
		p.looked, p.heeded, p.served, p.due = earlier.looked, earlier.heeded, earlier.served, earlier.due
		p.since = earlier.since
	}
	if ended := l.registry.unfenced.lastEnd(*l.caller, groups); ended.After(p.heeded) {
		// It may have been this client's, and some go on fetching while they join again.
		p.heeded, p.due = ended, min(p.served+hearingTime, longestProbation)
	}
	if p.awaited = nil; p.served < p.due {
		p.served += min(now.Sub(p.looked), longestLook)
	} else if p.awaited = l.registry.roll.unheard(p.caller, groups, p.since); p.awaited == nil {
		// Only a new fetch shows that the client has not heard. kafka-go hands its program the answer to an old one.
		p.over = l.asked.Load().After(p.looked)
	}
	p.looked = now
	return p.began, !p.over
}

// Withhold notes that OnProbation keeps the link from an event. If that is for a consumer which is gone, it fails after
// that one's session timeout, in which a client that lives would have sent a heartbeat. So no reader waits for good.
func (l *Link) Withhold(topic string, lane int, offset uint64) error {
	p := l.probations[topic]
	if p.awaited == nil || !p.awaited.gone() {
		return nil
	}
	h, ok := p.held[lane]
	if !ok || h.offset != offset {
		h = holdUp{offset: offset, looked: p.looked}
	}
	h.waited, h.looked = h.waited+min(p.looked.Sub(h.looked), longestLook), p.looked
	if p.held[lane] = h; h.waited < p.awaited.Timeout {
		return nil
	}
	return fmt.Errorf("%w: one with this client id and host never left group %q, so it gets only committed events. Give the reader another client.id, or start that consumer again",
		ErrAlike, p.awaited.Group)
}

// leaveProbations keeps those of a closed link that its client may go on with.
func (l *Link) leaveProbations() {
	for _, p := range l.probations {
		if other, _ := l.registry.probations.Peek(p.last); !p.over && p.served >= other.served {
			l.registry.probations.Add(p.last, *p)
		}
	}
}
