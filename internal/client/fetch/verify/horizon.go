package verify

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// maxStatements is how many are kept of one broker. Its older ones serve while other sources have yet to send the events of its newer.
const maxStatements = 4

// Horizon tells up to which block the strands of one lane are verified. A strand has no other event up to a height
// once f+1 brokers have signed that it ended no further at that height or a later one. One of those brokers is honest.
type Horizon struct {
	said    [][]statement // by broker, oldest first
	through [lane.MaxGroupTopics]uint64
}

type statement struct {
	*delivery.Ends
	root *root
}

// Receive keeps the statement that came with a part of one of the lane's strands.
func (h *Horizon) Receive(p *Part) {
	if lacking := int(p.broker) + 1 - len(h.said); lacking > 0 {
		h.said = append(h.said, make([][]statement, lacking)...)
	}
	said := h.said[p.broker]
	if n := len(said); n > 0 && said[n-1].root == p.root {
		return
	} else if n == maxStatements {
		said = slices.Delete(said, 0, 1)
	}
	h.said[p.broker] = append(said, statement{p.ends, p.root})
}

// Forget is for a broker that counts no more.
func (h *Horizon) Forget(broker wire.Seat) {
	if int(broker) < len(h.said) {
		h.said[broker] = nil
	}
}

// Through returns a height up to which the strand at some place has no events but those that l has verified.
func (h *Horizon) Through(place int, l *Lane) uint64 {
	usable, needed := make([]statement, 0, usualWitnesses), l.witnesses
	for broker := range h.said {
		if s := h.usable(wire.Seat(broker), place, l); s.root != nil && s.Height > h.through[place] {
			usable = append(usable, s)
		}
	}
	if len(usable) < needed {
		return h.through[place]
	}
	slices.SortStableFunc(usable, func(a, b statement) int { return cmp.Compare(b.Height, a.Height) })
	for _, s := range usable {
		if !s.root.holds() {
			continue
		}
		if needed--; needed == 0 {
			h.through[place] = s.Height
			break
		}
	}
	return h.through[place]
}

// Reopen is for a strand whose verified end goes back.
func (h *Horizon) Reopen(place int) { h.through[place] = 0 }

// usable returns a broker's last statement that names no event past the verified end, if there is one.
func (h *Horizon) usable(broker wire.Seat, place int, l *Lane) statement {
	for _, s := range slices.Backward(h.of(broker)) {
		if s.Offsets[place] <= l.verified.End {
			return s
		}
	}
	return statement{}
}

func (h *Horizon) of(broker wire.Seat) []statement {
	if int(broker) < len(h.said) {
		return h.said[broker]
	}
	return nil
}

// These show what each broker has said, for choosing sources. They check no signature.

// Bears reports whether a broker's word would count toward Through reaching a height.
func (h *Horizon) Bears(broker wire.Seat, place int, l *Lane, height uint64) bool {
	s := h.usable(broker, place, l)
	return s.root != nil && s.Height >= height
}

// SaysMore reports whether a broker has said that the strand goes on past the verified end.
func (h *Horizon) SaysMore(broker wire.Seat, place int, l *Lane) bool {
	said := h.of(broker)
	return len(said) > 0 && said[len(said)-1].Offsets[place] > l.verified.End
}
