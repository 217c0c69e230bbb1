package state

import (
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// appender turns one block's accepted batches into rows. It first counts each lane's
// events, so that all rows share one allocation and no lane's list ever grows.
type appender struct {
	topics   []topicCounts // as in LaneView
	accepted []acceptedBatch
	offsets  []uint64 // of all their events
	lanes    int      // that have any
}

// pieceEvents take several times as long to hash as another processor takes to wake.
const pieceEvents = 512

type topicCounts struct {
	any bool
	// slots holds each lane's count of events, and then the place of its next row.
	slots []uint32
}

type acceptedBatch struct {
	*batch.Batch
	bundle  uint32
	member  wire.MemberID
	offsets []uint64
}

// begin readies the appender for a block.
func (a *appender) begin(v *LaneView) {
	a.topics = append(a.topics, make([]topicCounts, len(v.topics)-len(a.topics))...)
	for i := range a.topics {
		if lanes := len(v.topics[i].heads); len(a.topics[i].slots) < lanes {
			a.topics[i].slots = make([]uint32, lanes)
		}
	}
}

// accept takes a batch that passed CheckLanes, and returns its events' offsets, which last until end.
func (a *appender) accept(v *LaneView, b acceptedBatch) []uint64 {
	offsets := a.offsets
	for i := range b.Events {
		id := b.Events[i].Lane
		index := v.ids.Index(id.Topic)
		t := &a.topics[index]
		earlier := t.slots[id.Number]
		if earlier == 0 {
			t.any = true
			a.lanes++
		}
		t.slots[id.Number]++
		offsets = append(offsets, v.topics[index].heads[id.Number].End+uint64(earlier))
	}
	b.offsets = offsets[len(a.offsets):]
	a.accepted, a.offsets = append(a.accepted, b), offsets
	return b.offsets
}

// grow fills in the lanes that grew, and returns the leaves of their heads.
func (a *appender) grow(spread Spread, v *LaneView, out *Outcome) []proof.Change {
	rows := make([]lane.Row, len(a.offsets))
	grown, pieces := a.layOut(v, rows)
	if out.Grown = grown; out.Whole() {
		out.payloads = make([]*batch.Payload, len(rows))
	}
	for _, b := range a.accepted {
		for i := range b.Events {
			item := &b.Events[i]
			slot := &a.topics[v.ids.Index(item.Lane.Topic)].slots[item.Lane.Number]
			row := &rows[*slot]
			row.Bundle, row.At, row.Size, row.Member, row.Producer, row.Chain = b.bundle, item.At, item.Size, b.member, b.Session, item.Leaf
			if out.payloads != nil {
				out.payloads[*slot] = item.Payload
			}
			*slot++
		}
	}
	leaves := make([]proof.Change, len(grown))
	spread(len(pieces)-1, func(piece int) {
		for i := pieces[piece]; i < pieces[piece+1]; i++ {
			s := &grown[i]
			s.Chain(out.Origin(&lane.Row{}))
			leaves[i] = proof.Change{Index: int(s.Lane.Number), Leaf: s.After().Leaf(s.Lane)}
		}
	})
	return leaves
}

// end leaves the appender empty.
func (a *appender) end(v *LaneView, grown []lane.Stretch) {
	for i := range grown {
		a.topics[v.ids.Index(grown[i].Lane.Topic)].slots[grown[i].Lane.Number] = 0
	}
	clear(a.accepted)
	a.accepted, a.offsets, a.lanes = a.accepted[:0], a.offsets[:0], 0
}

// layOut divides rows among the lanes that have events. It also returns the bounds of the pieces that are hashed together.
func (a *appender) layOut(v *LaneView, rows []lane.Row) (grown []lane.Stretch, pieces []int) {
	grown, pieces = make([]lane.Stretch, 0, a.lanes), []int{0}
	var given, parted uint32
	even := uint32(len(rows) / max(len(rows)/pieceEvents, 1))
	for i := range a.topics {
		t := &a.topics[i]
		if !t.any {
			continue
		}
		t.any = false
		for number, count := range t.slots {
			if count == 0 {
				continue
			}
			id := lane.ID{Topic: v.ids[i], Number: uint32(number)}
			grown = append(grown, lane.Stretch{Lane: id, Before: v.topics[i].heads[number], Rows: rows[given:][:count:count]})
			if t.slots[number], given = given, given+count; given-parted >= even || int(given) == len(rows) {
				pieces, parted = append(pieces, len(grown)), given
			}
		}
	}
	return grown, pieces
}
