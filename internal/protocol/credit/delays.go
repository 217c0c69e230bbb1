package credit

import (
	"cmp"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// A least delay is forgotten after one or two spans of forgetAfter without a backlog.
const forgetAfter = 10 * time.Second

// delays follows the time from a bundle's arrival to its execution.
// A hostile relay chooses its own bundles' times, so each member's are kept apart,
// and the (f+1)-th highest counts. Even an idle relay sends a bundle now and then.
type delays struct {
	faulty  int
	members wire.PerMember[memberDelays]
	calm    time.Duration // spent without a backlog in this span
}

type memberDelays struct {
	typical measure.Average[time.Duration]
	sum     time.Duration // since the last tick
	count   int
	latest  time.Duration // the mean of the last tick that had any
	since   time.Duration // that tick
	least   time.Duration // of those means, in this span
	earlier time.Duration // and in the one before
	shown   time.Duration // by a probe since that tick, so the next counts as the latest did
}

// current returns the latest delay, or 0 if it is over a trip old, as an idle member's mostly is.
func (m memberDelays) current() time.Duration {
	if m.since > m.latest {
		return 0
	}
	return m.latest
}

func (d *delays) add(member wire.MemberID, took time.Duration) {
	m := d.members.Of(member)
	m.sum, m.count = m.sum+took, m.count+1
	m.typical.Add(took, 8)
}

// age counts time towards forgetting the least delays. None passes during a backlog,
// which would otherwise come to pass for distance.
func (d *delays) age(by time.Duration) { d.calm += by }

// forget takes the latest delays for the least, once a delay has been shown to be no queue. An idle member's
// counts too, up to that delay, or fewer than f+1 senders could never raise the figure.
func (d *delays) forget(shown time.Duration) {
	for _, m := range d.members.All() {
		if m.current() > 0 {
			m.earlier, m.least = m.latest, m.latest
		} else {
			m.raise(shown)
			m.shown = shown
		}
	}
}

func (m *memberDelays) raise(shown time.Duration) {
	if least := min(m.latest, shown); least > min(m.least, m.earlier) {
		m.earlier, m.least = least, least
	}
}

func (d *delays) tick() {
	for _, m := range d.members.All() {
		if m.since += TickEvery; m.count > 0 {
			m.latest, m.sum, m.count, m.since = m.sum/time.Duration(m.count), 0, 0, 0
			m.least, m.earlier = min(cmp.Or(m.least, m.latest), m.latest), cmp.Or(m.earlier, m.latest)
			m.raise(m.shown)
			m.shown = 0
		}
		if d.calm >= forgetAfter {
			m.earlier, m.least = m.least, m.latest
		}
	}
	d.calm %= forgetAfter
}

// least is the delay that no queue has a part in.
func (d *delays) least() time.Duration {
	return d.ranked(func(m memberDelays) time.Duration { return min(m.least, m.earlier) })
}

// current is the delay now, leaving out members that are idle: that of f+1 members, or of all that send.
func (d *delays) current() time.Duration {
	var all []time.Duration
	for _, m := range d.members.All() {
		if delay := m.current(); delay > 0 {
			all = append(all, delay)
		}
	}
	if all == nil {
		return 0
	}
	return quorum.Reached(min(len(all), d.faulty+1), all)
}

func (d *delays) ranked(of func(memberDelays) time.Duration) time.Duration {
	all := make([]time.Duration, max(len(d.members.Values()), d.faulty+1))
	for i, m := range d.members.Values() {
		all[i] = of(*m)
	}
	return quorum.Reached(d.faulty+1, all)
}
