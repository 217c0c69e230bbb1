package intake

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/fair"
	"github.com/tallyway/tallylog/internal/quorum"
	"github.com/tallyway/tallylog/internal/wire"
)

const (
	minWindow = 8 << 20
	// windowSlack is how much longer than twice its best a bundle may take while the window still grows.
	windowSlack = 30 * time.Millisecond
	// windowFactor times what all but the f busiest members have in flight always fits.
	// A slow cluster raises that as much as anyone's, and f floods cannot outgrow it.
	// It leaves room for one member of seven to send half of all traffic.
	windowFactor = 2.75
	// aloneAfter is how long others must have sent no batch before a member has no limit.
	aloneAfter = 5 * time.Second
	// smoothing is the number of ticks that averages span.
	smoothing = 4
)

// flight is the bundles that one stream's relay has brought, and that are not yet executed.
type flight struct {
	member  wire.MemberID
	bundles []flying
	bytes   int
}

type flying struct {
	number  uint64
	bytes   int
	arrived time.Time
}

// load is the sum of one member's flights.
type load struct {
	bytes   int
	streams int // that have any
	average float64
	active  time.Time // when it last brought a batch
}

// window bounds the bytes in flight, and splits them max-min fairly among members.
// Every queue on the way to execution holds a part of them, so by Little's law this
// bounds the delay that a flood causes, whichever resource is short.
type window struct {
	faulty  int
	flights map[wire.StreamID]*flight
	loads   []load  // by member
	level   float64 // the most that one member may have
	landed  int     // bytes since the last tick
	rate    float64 // bytes a second
	delays  *delays
}

func newWindow(members, faulty int) *window {
	return &window{faulty: faulty, flights: map[wire.StreamID]*flight{}, loads: make([]load, members), level: minWindow, delays: newDelays(members, faulty)}
}

func (w *window) add(member wire.MemberID, b *batch.Bundle, now time.Time) {
	f := w.flights[b.Stream]
	if f == nil {
		f = &flight{member: member}
		w.flights[b.Stream] = f
		w.loads[member].streams++
	}
	f.bundles = append(f.bundles, flying{b.Number, len(b.Bytes), now})
	f.bytes += len(b.Bytes)
	w.loads[member].bytes += len(b.Bytes)
	if len(b.Batches) > 0 {
		w.loads[member].active = now
	}
}

// executed takes a stream's bundles below next out of flight, and learns from their times.
func (w *window) executed(id wire.StreamID, next uint64, now time.Time) {
	if w.flights[id] == nil {
		return
	}
	member := w.flights[id].member
	for _, b := range w.remove(id, next) {
		w.delays.add(member, now.Sub(b.arrived))
		w.landed += b.bytes
	}
}

// remove takes a stream's bundles below next out of flight.
func (w *window) remove(id wire.StreamID, next uint64) (removed []flying) {
	f := w.flights[id]
	if f == nil {
		return nil
	}
	f.bundles = slices.DeleteFunc(f.bundles, func(b flying) bool {
		if b.number < next {
			removed = append(removed, b)
			f.bytes -= b.bytes
			w.loads[f.member].bytes -= b.bytes
		}
		return b.number < next
	})
	if len(f.bundles) == 0 {
		delete(w.flights, id)
		w.loads[f.member].streams--
	}
	return removed
}

// exceeded reports whether a stream has more than an even part of a share that is used up.
func (w *window) exceeded(id wire.StreamID) bool {
	f := w.flights[id]
	if f == nil {
		return false
	}
	l := w.loads[f.member]
	return float64(l.bytes) > w.level && float64(f.bytes*l.streams) > w.level
}

// patience is how long a bundle may take before the cluster counts as delayed.
func (w *window) patience() time.Duration { return 2*w.delays.least() + windowSlack }

// delayed reports whether batches are coming, and taking long.
func (w *window) delayed(now time.Time) bool {
	return w.delays.typical > w.patience() && w.senders(now, time.Second) > 0
}

// senders counts the members that have brought a batch within a time.
func (w *window) senders(now time.Time, within time.Duration) int {
	return quorum.Count(w.loads, func(l load) bool { return now.Sub(l.active) < within })
}

func (w *window) tick(now time.Time) {
	w.rate += (float64(w.landed)/tickEvery.Seconds() - w.rate) / smoothing
	w.landed = 0
	demands := make([]float64, len(w.loads))
	for i := range w.loads {
		l := &w.loads[i]
		l.average += (float64(l.bytes) - l.average) / smoothing
		demands[i] = max(l.average, float64(l.bytes))
	}
	inFlight := 0
	for _, l := range w.loads {
		inFlight += l.bytes
	}
	w.delays.tick(inFlight <= minWindow)
	slices.Sort(demands)
	var modest float64
	for _, demand := range demands[:len(demands)-w.faulty] {
		modest += demand
	}
	budget := max(minWindow, windowFactor*modest, w.rate*w.patience().Seconds())
	w.level = fair.Level(budget, demands)
	if w.senders(now, aloneAfter) == 1 {
		w.level = math.Inf(1) // a member that is alone delays nobody
	}
}
