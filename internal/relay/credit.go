package relay

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/fair"
)

const (
	// Producers may together have grantsAhead times the relay's own grant under way,
	// so that the next bundles are waiting when results free some of it.
	grantsAhead = 2
	// A relay that is held back tells its member's producers so, while results have come within stalledAfter.
	stalledAfter = time.Second
	// Each hears it every wordEvery, or less often if they would cost over a frame each wordCost.
	wordEvery, wordCost = 100 * time.Millisecond, time.Millisecond
)

// grantProducers splits the stream's grant max-min fairly among the host's producers. Guests
// take no grant, with which a hostile relay could slow them unseen.
func (r *Relay) grantProducers() {
	producers := r.host().producers
	demands := make([]float64, len(producers))
	for i, p := range producers {
		demands[i] = float64(p.unansweredBytes + p.gathered.payload)
	}
	// Each is offered all that the others leave, so a grant that rose at once would overshoot.
	r.producerGrant = min(int(fair.Level(float64(grantsAhead*r.stream.grant), demands)), 2*r.producerGrant+bundleBytes)
}

// nextWord returns how soon the host's producers will be told again to wait, or zero if they should not.
func (r *Relay) nextWord() time.Duration {
	if s := r.stream; s == nil || !s.full() || r.loop.Now().Sub(s.lastResult) > stalledAfter {
		return 0
	}
	return max(wordEvery, time.Duration(len(r.host().producers))*wordCost)
}

// reassure tells the host's producers that they wait for the brokers' credit, and that the
// stream is moving. They would otherwise take their backlog to other members' relays.
func (r *Relay) reassure() {
	every, now := r.nextWord(), r.loop.Now()
	for _, p := range r.host().producers {
		if every > 0 && now.Sub(p.told) >= every {
			r.tell(p)
		}
	}
}
