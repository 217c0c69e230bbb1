package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DeadAfter is how long a silent link is kept.
const DeadAfter = deadAfter

// Complained reports whether the broker has complained of the current term.
func (o *Order) Complained() bool { return o.core.Complained() }

// Early returns how many messages for later heights are held.
func (o *Order) Early() (n int) {
	for _, p := range o.peers {
		n += len(p.early)
	}
	return n
}

// SkipPause has a leader propose the next block at once. Call it from the callback Decided.
func (o *Order) SkipPause() { o.pace.Propose = 0 }

// Dawdle has a leader leave that long between its last proposal and its next.
func (o *Order) Dawdle(gap time.Duration) { o.pace.Propose, o.pace.Ahead = gap, 0 }

// Endure has a broker go on leading though its machine is crowded, as one does that has resigned for that lately.
func (o *Order) Endure() {
	for range 5 { // which reaches the longest endurance
		o.succession.Resigned(0)
	}
}

// Trust returns the configuration by which the broker admits its peers.
func (o *Order) Trust() *identity.Trust { return o.cfg.Trust }

// SetBacklog says how long blocks wait to be executed from now on.
func (o *Order) SetBacklog(wait time.Duration) { o.cfg.Backlog = func() time.Duration { return wait } }

// Step gives the broker a message as if from a peer.
func (o *Order) Step(w *wire.Agreement) {
	o.cfg.Loop.Post(func() {
		if m, err := o.open(o.state.Cluster(), w); err == nil {
			o.step(m)
			o.settle()
		}
	})
}
