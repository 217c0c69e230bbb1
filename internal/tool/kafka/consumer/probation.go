package consumer

import "time"

const (
	// hearingTime is how long a client that takes itself for a member needs to send a heartbeat, and learn better.
	hearingTime = 2 * usualBeat
	// longestProbation leaves a client that hears at the last moment as long again to join.
	longestProbation = 2 * hearingTime
	// longestLook is the most that counts of the time between two looks, in which the client may have been paused.
	longestLook = time.Second
)

// probation is the time in which a link that reads a topic outside groups may yet turn out to be a
// consumer's that has lost its lanes unawares, as at a restart of the gateway.
type probation struct {
	began, looked time.Time
	heeded        time.Time // ends of memberships have been allowed for up to then
	served, due   time.Duration
	last          position
	over          bool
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
		p = &probation{began: now, looked: now, heeded: now, due: hearingTime}
		l.probations[topic] = p
	}
	p.last = position{place{*l.caller, topic, lane}, offset}
	// A reader that dials anew for each fetch must get its turn too.
	if earlier, ok := l.registry.probations.Peek(p.last); ok && earlier.served >= p.served {
		l.registry.probations.Remove(p.last)
		p.looked, p.heeded, p.served, p.due = earlier.looked, earlier.heeded, earlier.served, earlier.due
	}
	if ended := l.registry.unfenced.lastEnd(*l.caller, groups); ended.After(p.heeded) {
		// It may have been this client's, and some go on fetching while they join again.
		p.heeded, p.due = ended, min(p.served+hearingTime, longestProbation)
	}
	if p.served < p.due {
		p.served += min(now.Sub(p.looked), longestLook)
	} else {
		// Only a new fetch shows that the client has not heard. kafka-go hands its program the answer to an old one.
		p.over = l.asked.Load().After(p.looked)
	}
	p.looked = now
	return p.began, !p.over
}

// leaveProbations keeps those of a closed link that its client may go on with.
func (l *Link) leaveProbations() {
	for _, p := range l.probations {
		if other, _ := l.registry.probations.Peek(p.last); !p.over && p.served >= other.served {
			l.registry.probations.Add(p.last, *p)
		}
	}
}
