package relay

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

const (
	// A relay that is held back tells its member's producers so, while results have come within stalledAfter.
	stalledAfter = time.Second
	// Each hears it every wordEvery, or less often if they would cost over a frame each wordCost.
	wordEvery, wordCost = 100 * time.Millisecond, time.Millisecond
)

// demand is the bytes that a producer has here. One that has used up its grant would use more.
// Else each would be offered all that a wider window adds.
func (p *producerConn) demand() float64 {
	if p.unansweredBytes >= p.grant {
		return windowBytes
	}
	return float64(p.unansweredBytes)
}

func (a *application) demand() (bytes float64) {
	for _, p := range a.producers {
		bytes += p.demand()
	}
	return bytes
}

// grantProducers splits an application's part. That is less than the relay will read, so that a backlog
// stays in producers' buffers, and not in their sockets.
func (a *application) grantProducers(part float64) {
	demands := make([]float64, len(a.producers))
	for i, p := range a.producers {
		demands[i] = p.demand()
	}
	a.grant = max(int(fair.Level(part, demands)), 1)
}

func (m *member) grantGuests() {
	if m.own {
		return
	}
	if m.guests.grantProducers(float64(credit.ProducerGrant(m.window, m.maxWaiting()/2, nil))); m.crowd != nil {
		m.guests.grant = min(m.guests.grant, m.burst()) // or one producer's batches would keep its others waiting for long
	}
}

// nextWord returns how soon an application's producers will be told again to wait, or zero if they should not.
func (r *Relay) nextWord(a *application) time.Duration {
	s, now := r.stream, r.loop.Now()
	if s == nil {
		return 0
	}
	if s.ration.wait(now) > 0 || (s.full() || len(a.line) > 0) && now.Sub(s.lastResult) <= stalledAfter {
		return max(wordEvery, time.Duration(len(r.host.producers))*wordCost)
	}
	return 0
}

// reassure tells the host's producers that they wait for the brokers' credit or their application's turn, and that the
// stream is moving. They would otherwise take their backlog to other members' relays.
func (r *Relay) reassure() {
	soonest, now := tickEvery, r.loop.Now()
	for _, p := range r.host.producers {
		every := r.nextWord(p.application)
		if every == 0 {
			continue
		}
		if left := every - now.Sub(p.told); left > 0 {
			soonest = min(soonest, left)
		} else {
			r.tell(p)
		}
	}
	if soonest < tickEvery { // or the word would come later than it was promised
		r.nextWords.Within(max(soonest, jitter))
	}
}

// Brokers take a while to count producers that start at once, and one-event batches
// meanwhile would leave a backlog of seconds. So a relay spaces newcomers by their number.
const (
	newcomerFor     = 600 * time.Millisecond
	pacePerNewcomer = 350 * time.Microsecond
	// A pace is worth a frame of its own once it is this much more than twice the last.
	noticeMargin = 10 * time.Millisecond
)

// paceOf returns the time that a producer should leave between batches.
func (r *Relay) paceOf(p *producerConn) time.Duration {
	pace := r.paces.Batches
	switch {
	case p.heard.IsZero(): // all that are not sending may be about to start
		pace = max(pace, r.spacing(len(p.member.producers)-p.member.regulars))
	case r.isNewcomer(p):
		pace = max(pace, r.spacing(p.member.newcomers))
	}
	pace = max(time.Duration(float64(pace)*p.application.part), min(pace, r.beat.Length/2))
	if !p.member.own {
		pace = max(pace, p.member.guestPace())
	}
	return pace
}

// spacing keeps so many newcomers within the budget of signatures too, since their member is slow to pay a debt.
func (r *Relay) spacing(newcomers int) time.Duration {
	batches := credit.Batches(float64(r.Client.Trust.Cluster().BatchBudget()))
	return time.Duration(newcomers) * max(pacePerNewcomer, time.Duration(float64(time.Second)/batches))
}

func (r *Relay) isNewcomer(p *producerConn) bool { return r.loop.Now().Sub(p.began) < newcomerFor }

// notice notes a producer's batch, and tells it at once if it should send far less often.
func (r *Relay) notice(p *producerConn) {
	now := r.loop.Now()
	if now.Sub(p.heard) > newcomerFor+p.pace { // or a crowd that is spaced further than that would stay new
		p.began = now
		p.member.newcomers++
	}
	p.heard = now
	if r.paceOf(p) > 2*p.pace+noticeMargin {
		r.tell(p)
	}
}

func (r *Relay) countNewcomers(m *member) {
	m.newcomers, m.regulars = 0, 0
	for _, p := range m.producers {
		if r.isNewcomer(p) {
			m.newcomers++
		} else if r.loop.Now().Sub(p.heard) <= newcomerFor {
			m.regulars++
		}
	}
}
