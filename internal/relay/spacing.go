package relay

import "time"

// Each batch and bundle costs every broker a signature check, and each event waits for
// both. So they are spaced by a part of the time that the cluster takes to answer.
const (
	batchesPerTrip  = 5
	bundlesPerBatch = 2
	// distantSpacing bounds the part that is due to distance, which no spacing relieves.
	distantSpacing = 10 * time.Millisecond
	// Queueing past easyQueueing shows a cluster short of processors or packets, which
	// needs fewer and larger messages. Spacing then grows by a further part of it.
	easyQueueing  = 30 * time.Millisecond
	crowdingParts = 3
	maxSpacing    = 125 * time.Millisecond
	// Brokers that are short of processors say so, and space their blocks by as much.
	batchesPerShortage = 2
	// spacingPerProducer bounds it too: a few producers cost little however often they send.
	spacingPerProducer = 3 * time.Millisecond
	// queueingDelay is how much longer than twice its best a bundle may take before
	// the cluster counts as congested.
	queueingDelay = 80 * time.Millisecond
)

// Brokers take a while to count producers that start at once, and one-event batches
// meanwhile would leave a backlog of seconds. So a relay spaces newcomers by their number.
const (
	newcomerFor        = 600 * time.Millisecond
	spacingPerNewcomer = 350 * time.Microsecond
)

// trips follows the time from sending a bundle to its result.
type trips struct {
	best    time.Duration // slowly forgotten
	typical time.Duration
}

func (t *trips) add(trip time.Duration) {
	t.best = min(trip, t.best+t.best/4096)
	// One stall must not slow the pace for long after it.
	t.typical += (min(trip, 2*t.typical+distantSpacing) - t.typical) / 8
}

// spacing returns the time between one producer's batches, given the least that brokers allow.
func (t *trips) spacing(least time.Duration) time.Duration {
	distance := min(t.best, t.typical)
	queueing := t.typical - distance
	easy := min(distance/batchesPerTrip, distantSpacing) + queueing/batchesPerTrip
	return max(easy, least) + min(max(queueing-easyQueueing, 0)/crowdingParts, maxSpacing)
}

// affordable is the most spacing that is of any use to this many producers.
func (r *Relay) affordable() (spacing time.Duration) {
	for _, m := range r.members {
		spacing += time.Duration(len(m.producers)) * spacingPerProducer
	}
	return spacing
}

// batchSpacing returns the time between one producer's batches.
func (s *stream) batchSpacing(least time.Duration) time.Duration {
	r := s.relay
	wanted := max(s.trips.spacing(least), r.shortage/batchesPerShortage)
	return max(least, min(wanted, r.affordable()))
}

func (s *stream) bundleSpacing() time.Duration {
	return max(min(s.batchSpacing(0), maxSpacing)/bundlesPerBatch, time.Duration(len(s.outstanding))*gapOutstanding)
}

// paceOf returns the time that a producer should leave between batches.
func (r *Relay) paceOf(p *producerConn) time.Duration {
	pace := r.pace
	switch {
	case p.heard.IsZero(): // all that are connected may be about to start
		pace = max(pace, time.Duration(len(p.member.producers))*spacingPerNewcomer)
	case r.isNewcomer(p):
		pace = max(pace, time.Duration(p.member.newcomers)*spacingPerNewcomer)
	}
	if !p.member.own {
		pace = max(pace, p.member.guestPace())
	}
	return pace
}

func (r *Relay) isNewcomer(p *producerConn) bool { return r.loop.Now().Sub(p.began) < newcomerFor }

// notice notes a producer's batch, and tells it at once if it should send far less often.
func (r *Relay) notice(p *producerConn) {
	now := r.loop.Now()
	if now.Sub(p.heard) > newcomerFor {
		p.began = now
		p.member.newcomers++
	}
	p.heard = now
	if r.paceOf(p) > 2*p.pace+distantSpacing {
		r.tell(p)
	}
}

func (r *Relay) countNewcomers(m *member) {
	m.newcomers = 0
	for _, p := range m.producers {
		if r.isNewcomer(p) {
			m.newcomers++
		}
	}
}
