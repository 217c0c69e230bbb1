package fetch

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/verify"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Order tells a worker of several topics how far it may go in one strand of a lane, without passing an event of another.
// With one topic it is nil, and its unexported methods do nothing.
type Order struct {
	fetcher  *Fetcher
	horizons map[uint32]*verify.Horizon // by the number of an open lane
	waits    []orderWait                // oldest first
}

// orderWait is that of an event of one strand, to learn that another has nothing earlier.
type orderWait struct {
	waiting, awaited *cursor
	height           uint64
	since            time.Time
}

// Through returns a height up to which all of a strand's events have been taken.
func (o *Order) Through(strand wire.Strand) uint64 {
	if c := o.fetcher.cursor(strand); c != nil {
		return o.through(c)
	}
	return 0
}

func (o *Order) through(c *cursor) uint64 {
	if len(c.ready) > 0 {
		return max(c.ready[0].Origin.Height, 1) - 1
	}
	return o.horizon(c).Through(lane.PlaceOf(c.strand), c.verifier)
}

// Await has Ready called for a strand once Through reaches a height, which an unfinished event of another strand waits for.
// If the strand has an event to take first, Ready is called only for that.
func (o *Order) Await(strand wire.Strand, height uint64, waiting wire.Strand) {
	f := o.fetcher
	w := orderWait{f.cursor(waiting), f.cursor(strand), height, f.loop.Now()}
	if w.waiting == nil || w.awaited == nil || len(w.awaited.ready) > 0 {
		return
	}
	if i := slices.IndexFunc(o.waits, func(other orderWait) bool { return other.awaited == w.awaited }); i < 0 {
		o.waits = append(o.waits, w)
	} else if old := o.waits[i]; old.height != height || old.waiting != w.waiting {
		o.waits[i] = w
	}
	f.reviewSoon()
}

func (o *Order) horizon(c *cursor) *verify.Horizon {
	h := o.horizons[c.id.Number]
	if h == nil {
		h = &verify.Horizon{}
		o.horizons[c.id.Number] = h
	}
	return h
}

func (o *Order) receive(c *cursor, p *verify.Part) {
	if o != nil {
		o.horizon(c).Receive(p)
	}
}

// drop follows the end of a cursor. What sources have said of its lane serves the other strands, and its own next opening.
func (o *Order) drop(c *cursor) {
	if o == nil {
		return
	}
	o.horizon(c).Reopen(lane.PlaceOf(c.strand))
	o.waits = slices.DeleteFunc(o.waits, func(w orderWait) bool { return w.waiting == c || w.awaited == c })
	for place := range o.fetcher.topics {
		if o.fetcher.cursor(lane.Strand(place, c.id.Number)) != nil {
			return
		}
	}
	delete(o.horizons, c.id.Number)
}

// forget is for a broker that has left its seat.
func (o *Order) forget(broker wire.Seat) {
	if o != nil {
		for _, h := range o.horizons {
			h.Forget(broker)
		}
	}
}

// forgetAll is for a new era, which has other blocks at the heights that a recovery gave up.
func (o *Order) forgetAll() {
	if o != nil {
		clear(o.horizons)
	}
}

func (o *Order) waiting() bool { return o != nil && len(o.waits) > 0 }

// endWaits follows each frame.
func (o *Order) endWaits() {
	if o == nil {
		return
	}
	f := o.fetcher
	o.waits = slices.DeleteFunc(o.waits, func(w orderWait) bool {
		c := w.awaited
		if len(c.ready) > 0 || c.stopped || c.ending {
			return true
		} else if o.through(c) < w.height {
			return false
		}
		// Whoever sent the waiting event could have said as much, since the strand had nothing for it to send.
		for _, t := range w.waiting.tracks {
			if t.From() < w.waiting.end() && t.progress == level && !o.bears(t.source, w) && c.trackOf(t.source).idle() {
				t.source.owedEvents(w.since, f.arrived, true)
			}
		}
		f.post(func() { f.cfg.Ready(c.strand) })
		return true
	})
}

// idle reports whether a track has nothing on its way. It may be nil.
func (t *track) idle() bool { return t == nil || t.Pending() == nil && t.needs == 0 }

func (o *Order) bears(s *source, w orderWait) bool {
	return o.horizon(w.awaited).Bears(s.id, lane.PlaceOf(w.awaited.strand), w.awaited.verifier, w.height)
}

// holdup is that of the waits which only further statements can end. Those come with events, so a source that
// was added too late to send the waiting one is asked for it. Where an honest source says that the awaited strand
// has more, the wait is for events, and their cursor sees to that.
func (o *Order) holdup(now time.Time) (all holdup) {
	if o == nil {
		return all
	}
	f := o.fetcher
	for _, w := range slices.Clone(o.waits) {
		c, h, place := w.awaited, o.horizon(w.awaited), lane.PlaceOf(w.awaited.strand)
		saysMore := func(s *source) bool { return h.SaysMore(s.id, place, c.verifier) }
		if c.stopped || c.ending || w.waiting.stopped || w.waiting.ending || quorum.Count(f.sources, saysMore) >= f.witnesses() {
			continue
		}
		for _, t := range slices.Clone(w.waiting.tracks) {
			if t.From() >= w.waiting.end() && !o.bears(t.source, w) {
				w.waiting.rewind(t.source)
			}
		}
		all.join(waited(c.waitedSince(w.since, now), c.patience(now), 1))
	}
	return all
}
