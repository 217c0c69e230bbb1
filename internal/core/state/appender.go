package state

import (
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// appender turns one block's accepted batches into runs. It first counts each lane's
// events, so that all entries share one allocation and no lane's list ever grows.
type appender struct {
	topics   []topicCounts // as in LaneView
	accepted []acceptedBatch
	events   int
	lanes    int // that have any
}

type topicCounts struct {
	any bool
	// slots holds each lane's count of events, and then the place of its next entry.
	slots []uint32
}

type acceptedBatch struct {
	*batch.Batch
	bundle uint32
	member wire.MemberID
}

// begin readies the appender for a block.
func (a *appender) begin(v *LaneView) {
	for _, t := range v.topics[len(a.topics):] {
		a.topics = append(a.topics, topicCounts{slots: make([]uint32, len(t.heads))})
	}
}

// accept takes a batch that passed CheckLanes, and appends its events' offsets to a list.
func (a *appender) accept(v *LaneView, b acceptedBatch, offsets []uint64) []uint64 {
	for i := range b.Events {
		id := b.Events[i].Lane
		t := &a.topics[id.Topic-1]
		earlier := t.slots[id.Number]
		if earlier == 0 {
			t.any = true
			a.lanes++
		}
		t.slots[id.Number]++
		offsets = append(offsets, v.topics[id.Topic-1].heads[id.Number].End+uint64(earlier))
	}
	a.accepted, a.events = append(a.accepted, b), a.events+len(b.Events)
	return offsets
}

// finish returns the block's runs, and leaves the appender empty.
func (a *appender) finish(v *LaneView, now int64) []lane.Run {
	entries := make([]lane.Entry, a.events)
	runs := a.layOut(v, entries)
	for _, b := range a.accepted {
		origin := lane.Origin{Member: b.member, Producer: b.Session, Time: now}
		for i := range b.Events {
			item := &b.Events[i]
			id := item.Lane
			slot := &a.topics[id.Topic-1].slots[id.Number]
			// Chain holds the event's leaf until the lane's turn comes below.
			entries[*slot] = lane.Entry{Event: item.Event, Origin: origin, Digest: item.Digest, Chain: item.Leaf, Bundle: b.bundle, At: item.At, Size: item.Size}
			*slot++
		}
	}
	for i := range runs {
		run := &runs[i]
		head := run.Before
		for j := range run.Entries {
			entry := &run.Entries[j]
			head = head.Next(entry.Origin, &entry.Chain)
			entry.Chain = head.Chain
		}
		a.topics[run.Lane.Topic-1].slots[run.Lane.Number] = 0
	}
	clear(a.accepted)
	a.accepted, a.events, a.lanes = a.accepted[:0], 0, 0
	return runs
}

// layOut gives each lane that has events its part of entries.
func (a *appender) layOut(v *LaneView, entries []lane.Entry) []lane.Run {
	runs := make([]lane.Run, 0, a.lanes)
	var at uint32
	for i := range a.topics {
		t := &a.topics[i]
		if !t.any {
			continue
		}
		t.any = false
		for number, count := range t.slots {
			if count > 0 {
				id := lane.ID{Topic: topicID(i), Number: uint32(number)}
				runs = append(runs, lane.Run{Lane: id, Before: v.topics[i].heads[number], Entries: entries[at : at+count : at+count]})
				t.slots[number], at = at, at+count
			}
		}
	}
	return runs
}
