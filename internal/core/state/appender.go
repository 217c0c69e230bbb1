package state

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// appender turns one block's accepted batches into runs. It first counts each lane's
// events, so that many lanes' entries share one allocation and no lane's list ever grows.
type appender struct {
	topics   []topicCounts // as in LaneView
	accepted []acceptedBatch
	offsets  []uint64 // of all their events
	events   int
	lanes    int      // that have any
	sources  []source // of each entry, in the order of lanes
	pieces   []piece
}

// pieceEvents take several times as long to hash as another processor takes to wake.
const pieceEvents = 512

// piece is consecutive runs, and their events, that are hashed together.
type piece struct{ run, endRun, event, endEvent int }

// source is an event of an accepted batch.
type source struct{ batch, event uint32 }

type topicCounts struct {
	any bool
	// slots holds each lane's count of events, and then the place of its next entry.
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
	for i := range b.Events {
		id := b.Events[i].Lane
		t := &a.topics[id.Topic-1]
		earlier := t.slots[id.Number]
		if earlier == 0 {
			t.any = true
			a.lanes++
		}
		t.slots[id.Number]++
		a.offsets = append(a.offsets, v.topics[id.Topic-1].heads[id.Number].End+uint64(earlier))
	}
	b.offsets = a.offsets[a.events:]
	a.accepted, a.events = append(a.accepted, b), a.events+len(b.Events)
	return b.offsets
}

// runs returns the block's runs and the leaves of their heads, given the block's part of their origins.
func (a *appender) runs(spread Spread, v *LaneView, block lane.Origin) ([]lane.Run, []proof.Change) {
	runs := a.layOut(v)
	a.sources = slices.Grow(a.sources[:0], a.events)[:a.events]
	for i, b := range a.accepted {
		for j := range b.Events {
			id := b.Events[j].Lane
			slot := &a.topics[id.Topic-1].slots[id.Number]
			a.sources[*slot] = source{uint32(i), uint32(j)}
			*slot++
		}
	}
	leaves := make([]proof.Change, len(runs))
	spread(len(a.pieces), func(i int) { a.hash(runs, leaves, a.pieces[i], block) })
	return runs, leaves
}

// end leaves the appender empty.
func (a *appender) end(runs []lane.Run) {
	for i := range runs {
		a.topics[runs[i].Lane.Topic-1].slots[runs[i].Lane.Number] = 0
	}
	clear(a.accepted)
	a.accepted, a.offsets, a.pieces, a.events, a.lanes = a.accepted[:0], a.offsets[:0], a.pieces[:0], 0, 0
}

// hash gives one piece's runs their entries and leaves. It changes nothing else.
func (a *appender) hash(runs []lane.Run, leaves []proof.Change, p piece, block lane.Origin) {
	runs, leaves = runs[p.run:p.endRun], leaves[p.run:]
	sources, first := a.sources[p.event:p.endEvent], uint32(p.event)
	entries := make([]lane.Entry, len(sources))
	for i, s := range sources {
		b := &a.accepted[s.batch]
		item, e := &b.Events[s.event], &entries[i]
		// Chain holds the event's leaf until the lane's turn comes below.
		e.Event, e.Digest, e.Chain, e.Bundle, e.At, e.Size = item.Event, item.Digest, item.Leaf, b.bundle, item.At, item.Size
		e.Origin = lane.Origin{Member: b.member, Producer: b.Session, Time: block.Time, Height: block.Height}
	}
	for i := range runs {
		run := &runs[i]
		count := a.topics[run.Lane.Topic-1].slots[run.Lane.Number] - first
		first += count
		run.Entries, entries = entries[:count:count], entries[count:]
		head := run.Before
		for j := range run.Entries {
			entry := &run.Entries[j]
			head = head.Next(entry.Origin, &entry.Chain)
			entry.Chain = head.Chain
		}
		leaves[i] = proof.Change{Index: int(run.Lane.Number), Leaf: head.Leaf(run.Lane)}
	}
}

// layOut returns a run for each lane that has events, and parts them into pieces.
func (a *appender) layOut(v *LaneView) []lane.Run {
	runs := make([]lane.Run, 0, a.lanes)
	var p piece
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
			runs = append(runs, lane.Run{Lane: lane.ID{Topic: topicID(i), Number: uint32(number)}, Before: v.topics[i].heads[number]})
			t.slots[number], p.endEvent, p.endRun = uint32(p.endEvent), p.endEvent+int(count), len(runs)
			if p.endEvent-p.event >= pieceEvents || p.endEvent == a.events {
				a.pieces, p.run, p.event = append(a.pieces, p), p.endRun, p.endEvent
			}
		}
	}
	return runs
}
