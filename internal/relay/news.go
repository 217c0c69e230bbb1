package relay

import "time"

// The member's producers keep connections to only a few of the brokers. Thousands that
// dialled at once would take the voters' processors, so past the first few, each has a turn.
const promptProducers, turnEach = 32, 5 * time.Millisecond

// passOnNews tells producers of a new configuration. While results are overdue it tells each to wait until its turn.
func (r *Relay) passOnNews() {
	stage, now := r.Client.Trust.Cluster().Stage(), r.loop.Now()
	changed := stage != r.stage
	r.stage = stage
	var quiet time.Duration
	if s := r.stream; s != nil && r.Client.InReach() {
		quiet = min(s.waited(), now.Sub(s.lastResult))
	}
	for _, m := range r.members.All() {
		senders := 0
		for place, p := range m.producers {
			p.turn, p.sendersAhead = time.Duration(max(place-promptProducers, 0))*turnEach, senders
			if p.sending(now) {
				senders++
			}
		}
	}
	for _, p := range r.host.producers {
		if changed {
			r.tell(p)
		} else if p.held > 0 && quiet >= tickEvery && quiet < p.turn && now.Sub(p.told) >= quiet/2 {
			r.tellToWait(p, max(quiet, wordEvery))
		}
	}
}
