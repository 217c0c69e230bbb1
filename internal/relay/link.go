package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/stall"
)

// A relay whose link is full has a few producers at a time look for another, of any member. One with
// room invites a few at a time. So each end has one process that counts them, and they cannot herd.
// See journal/decisions/overflow.md.
const (
	// linkEvery is the time between reviews. A step must show in the trips before the next is taken.
	linkEvery = 3 * tickEvery
	// A step is one producer, and one more for every producersPerStep that the relay has.
	producersPerStep = 16
	// A queue that lasts for so many reviews shows what the link can carry. That is taken to grow by
	// capacityGain in a second, since the queue may have been at the far end.
	lastingReviews, capacityGain = 3, 0.01
	// Below these parts of that, it invites producers that have a backlog, and takes back its member's that have none.
	inviteBelow, takeBackBelow = 0.875, 0.75
)

// link is what a standalone relay knows of its way to the brokers.
type link struct {
	// Since the last review, the quickest bundle took so long, and so many bytes had their results.
	reviewed time.Time
	quickest time.Duration
	bytes    int

	excess   time.Duration            // of that time, over the least
	queue    time.Duration            // the part of that which the brokers' own does not explain
	queued   int                      // reviews in a row at which that was long
	rate     measure.Average[float64] // bytes a second
	capacity float64                  // likewise, or 0 if it has never been full
}

func (l *link) note(trip time.Duration, bytes int) {
	l.quickest, l.bytes = min(cmp.Or(l.quickest, trip), trip), l.bytes+bytes
}

func (l *link) full() bool { return l.queued >= lastingReviews }

func (l *link) below(part float64) bool { return l.capacity == 0 || l.rate.Mean < part*l.capacity }

func (r *Relay) reviewLink(now time.Time) {
	l, s := &r.link, r.stream
	passed := now.Sub(l.reviewed)
	if passed < linkEvery-tickEvery/2 {
		return
	}
	l.excess = cmp.Or(l.quickest, s.waited()) - s.lag.least
	l.queue = l.excess - s.queueing
	l.rate.Add(float64(l.bytes)/passed.Seconds(), lastingReviews)
	// A member that brokers hold back has no queue on its link, so it stays where it is charged.
	if l.queued++; l.bytes == 0 || l.queue < lagMargin || s.ration.bytes > 0 {
		l.queued = 0
	}
	if l.capacity *= 1 + capacityGain*linkEvery.Seconds(); l.full() {
		l.capacity = l.rate.Mean
	}
	l.reviewed, l.quickest, l.bytes = now, 0, 0
	for _, m := range r.members.All() {
		m.invited = 0
	}
	if l.queued > 0 && !r.Embedded {
		r.overflow()
	}
}

// overflow asks those with a backlog first. The last producer stays, since it has the link to itself.
func (r *Relay) overflow() {
	var senders []*producerConn
	for _, m := range r.members.All() {
		senders = append(senders, m.producers...)
	}
	senders = slices.DeleteFunc(senders, func(p *producerConn) bool { return p.held == 0 })
	r.loop.Rand().Shuffle(len(senders), func(i, j int) { senders[i], senders[j] = senders[j], senders[i] })
	slices.SortStableFunc(senders, func(a, b *producerConn) int {
		return cmp.Compare(b.unansweredBytes*2/b.grant, a.unansweredBytes*2/a.grant)
	})
	for _, p := range senders[:min(r.step(), max(len(senders)-1, 0))] {
		p.overflow = true
		r.tell(p)
	}
}

func (r *Relay) step() int {
	producers := 0
	for _, m := range r.members.All() {
		producers += m.regulars + m.newcomers
	}
	return 1 + producers/producersPerStep
}

// welcome returns what a member's new connection is told of the link. Each member has its own invitations, so none can use up another's.
func (r *Relay) welcome(m *member) (invites, noRoom bool) {
	l, s := &r.link, r.stream
	if r.Embedded || s == nil {
		return false, false
	}
	m.invited++
	invites = m.invited <= r.step() && l.queue < lagMargin/2 && l.below(inviteBelow) &&
		!s.full() && s.ration.bytes == 0 && r.stalls.Slowness() < stall.Slow
	if !m.own {
		return invites && !s.late && m.guestPace() < linkEvery, false
	}
	return invites, !l.below(takeBackBelow) || !invites && !l.below(takeBackBelow/2)
}
