package relay

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// Figures sums up a relay for operators.
type Figures struct {
	// Bundles, Batches and Bytes count what it has sent since it started.
	Bundles, Batches, Bytes uint64
	// Producers and Brokers count its connections.
	Producers, Brokers int
	// Outstanding is the bytes that it has sent and that are not yet executed.
	Outstanding int
	// Trip is what a bundle typically takes from being sent to its result, or what the oldest has waited if that is more.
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
		if b.votes && b.link.Conn() != nil {
			f.Brokers++
		}
	}
	if s := r.stream; s != nil {
		f.Outstanding, f.Trip = s.bytes, max(s.trip.Mean, s.waited())
	}
	r.figures.Store(&f)
}

func (f *Figures) count(b *bundle) {
	f.Bundles, f.Batches, f.Bytes = f.Bundles+1, f.Batches+uint64(len(b.batches)), f.Bytes+uint64(b.size)
}

var (
	batchPaceGauge   = &measure.Gauge{Name: "relay_batch_pace_seconds", Help: "The time that producers are told to leave between batches."}
	bundlePaceGauge  = &measure.Gauge{Name: "relay_bundle_pace_seconds", Help: "The time that the relay leaves between bundles."}
	grantGauge       = &measure.Gauge{Name: "relay_grant_bytes", Help: "What brokers let the relay have sent and not yet executed."}
	rationGauge      = &measure.Gauge{Name: "relay_ration_bytes_per_second", Help: "What brokers let it send while appends give way to delivery, or 0 if there is no limit."}
	guestWindowGauge = &measure.Gauge{Name: "relay_guest_window_bytes", Help: "What another member's producers may have here without a result."}
	heldGauge        = &measure.Gauge{Name: "relay_throttled", Help: "1 if some of the member's producers are not being read."}
)

// showControls publishes what the relay's controllers ask for, and what it is short of.
func (r *Relay) showControls() {
	m, now, s := r.loop.Measures(), r.loop.Now(), r.stream
	var guestsWait, backedUp bool
	for id, member := range r.members.All() {
		if member.own {
			m.ShowFor(heldGauge, id, measure.Flag(slices.ContainsFunc(r.held, func(a *application) bool { return a.member.own })))
		} else {
			m.ShowFor(heldGauge, id, measure.Flag(member.guests.valve.Held()))
			m.ShowFor(guestWindowGauge, id, float64(member.window))
		}
		guestsWait = guestsWait || member.paused
	}
	for _, b := range r.brokers {
		if s != nil && b.conn != nil && b.sent < s.next {
			backedUp = true
		}
	}
	m.Usage(measure.Window, "guests").Mark(now, guestsWait)
	m.Usage(measure.Window, "stream").Mark(now, s != nil && s.full())
	m.Usage(measure.Link, "brokers").Mark(now, backedUp)
	if s != nil {
		m.Show(batchPaceGauge, max(r.paces.Batches, r.beat.every()).Seconds())
		m.Show(bundlePaceGauge, r.paces.Bundles.Seconds())
		m.Show(grantGauge, float64(s.grant))
		m.Show(rationGauge, float64(s.ration.bytes))
	}
}

// observeSent ends the relay's stage for a bundle's events, and begins their round trip.
func (r *Relay) observeSent(id wire.StreamID, b *bundle) {
	var waited measure.Cohort
	for _, s := range b.batches {
		waited.Join(measure.Cohort{Since: s.arrived, Events: s.batch.EventCount()})
	}
	b.events = waited.Events
	r.loop.Measures().Observe(measure.Relay, waited, b.sentAt)
	if measure.BundleSent.OfBundle(id, b.number, int64(b.events)).At(b.sentAt); b.head != nil {
		measure.BeatFell.OfBundle(id, b.number, int64(r.beat.current)).At(r.beat.At(r.beat.current))
	}
}
