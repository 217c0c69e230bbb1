package relay

import (
	"time"

	"github.com/tallyway/tallylog/internal/protocol/credit"
)

const (
	// A relay that is held back tells its member's producers so, while results have come within stalledAfter.
	stalledAfter = time.Second
	// Each hears it every wordEvery, or less often if they would cost over a frame each wordCost.
	wordEvery, wordCost = 100 * time.Millisecond, time.Millisecond
)

// grantProducers offers a member's producers less than the relay will read, so that a backlog
// stays in their buffers, and not in their sockets.
func (m *member) grantProducers() {
	demands := make([]float64, len(m.producers))
	for i, p := range m.producers {
		demands[i] = float64(p.unansweredBytes)
	}
	m.grant = credit.ProducerGrant(m.window, m.maxWaiting()/2, demands)
}

// nextWord returns how soon the host's producers will be told again to wait, or zero if they should not.
func (r *Relay) nextWord() time.Duration {
	if s := r.stream; s == nil || !s.full() || r.loop.Now().Sub(s.lastResult) > stalledAfter {
		return 0
	}
	return max(wordEvery, time.Duration(len(r.host.producers))*wordCost)
}

// reassure tells the host's producers that they wait for the brokers' credit, and that the
// stream is moving. They would otherwise take their backlog to other members' relays.
func (r *Relay) reassure() {
	every, now := r.nextWord(), r.loop.Now()
	for _, p := range r.host.producers {
		if every > 0 && now.Sub(p.told) >= every {
			r.tell(p)
		}
	}
}
