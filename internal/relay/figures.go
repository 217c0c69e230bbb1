package relay

import "time"

// Figures sums up a relay for operators.
type Figures struct {
	// Bundles, Batches and Bytes count what it has sent since it started.
	Bundles, Batches, Bytes uint64
	// Producers and Brokers count its connections.
	Producers, Brokers int
	// Outstanding is the bytes that it has sent and that are not yet executed.
	Outstanding int
	// Trip is what a bundle typically takes from being sent to its result.
	Trip time.Duration
}

// Figures is at most a tick old. It is safe from any goroutine.
func (r *Relay) Figures() Figures { return *r.figures.Load() }

func (r *Relay) publishFigures() {
	f := r.totals
	for _, m := range r.members.All() {
		f.Producers += len(m.producers)
	}
	for _, b := range r.brokers {
		if b.link.Conn() != nil {
			f.Brokers++
		}
	}
	if s := r.stream; s != nil {
		f.Outstanding, f.Trip = s.bytes, s.trip.Mean
	}
	r.figures.Store(&f)
}

func (f *Figures) count(b *bundle) {
	f.Bundles, f.Batches, f.Bytes = f.Bundles+1, f.Batches+uint64(len(b.batches)), f.Bytes+uint64(b.size)
}
