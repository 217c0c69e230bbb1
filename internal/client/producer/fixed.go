package producer

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/lane"
)

// ErrMoved is the outcome of a fixed send that has an event to which a split has given another lane.
// Nothing of it was appended, and the session's other sends go on in order.
var ErrMoved = fmt.Errorf("%w: a split has given one of the events another lane", client.ErrRefused)

// AddFixed is Add for events that are appended in the lanes that they name, or not at all. Call it on the loop.
func (p *Producer) AddFixed(events []lane.Fields) (Ticket, <-chan struct{}, error) {
	p.route.beat.rested = true // as for runs
	return p.buffer.addAs(new(fixedSend), nil, nil, events)
}

// fixedSend is a send's place in its batch, which has only fixed ones.
type fixedSend struct {
	start, end int
	moved      bool
}

// dropMoved takes a batch's events as they have just been placed, and returns those that stay in it.
func (b *Batch) dropMoved(events []lane.Fields) (kept []lane.Fields) {
	if b.fixed == nil {
		return events
	}
	for _, s := range b.fixed {
		own := events[s.start:s.end]
		if !slices.EqualFunc(own, b.lanes[s.start:s.end], func(f lane.Fields, was uint32) bool { return f.Lane.Number == was }) {
			own, s.moved = nil, true
		}
		s.start, kept = len(kept), append(kept, own...)
		s.end = len(kept)
	}
	b.lanes, b.choices = b.lanes[:len(kept)], b.choices[:len(kept)]
	for i := range kept {
		b.choices[i] = kept[i].Choice
	}
	return kept
}
