package home

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/feed"
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// block is an executed block as it comes from the voter.
type block struct {
	feed.Block
	wanted   []wantedRun    // until they are in Runs or Unread
	gathered *wire.LaneList // nil unless it has changed
}

type wantedRun struct {
	feed.Growth
	before lane.Head
	rows   []payloads.Row
}

// blockDecoder follows one connection's blocks, off the loop.
type blockDecoder struct {
	lanes   laneView
	workers group.Workers
}

// laneView has the paths only of the lanes that the voter knows to be open here. It is immutable.
type laneView struct {
	*state.LaneView
	open map[lane.ID]bool
}

func (v laneView) Path(id lane.ID) *wire.Path {
	if !v.open[id] {
		return nil
	}
	return v.LaneView.Path(id)
}

func (v laneView) with(m *wire.HomeBlock, changes *wire.LaneChanges) (_ laneView, err error) {
	if m.Watch != nil {
		v.open = maps.Clone(v.open)
		for _, id := range lane.Listed(m.Watch.Opened) {
			v.open[id] = true
		}
		for _, id := range lane.Listed(m.Watch.Closed) {
			delete(v.open, id)
		}
	}
	v.LaneView, err = v.With(changes, m.Paths)
	return v, err
}

func newBlockDecoder() *blockDecoder {
	return &blockDecoder{lanes: laneView{&state.LaneView{}, map[lane.ID]bool{}}}
}

func (d *blockDecoder) decode(f transport.Frame) (*block, error) {
	m, changes := &wire.HomeBlock{}, &wire.HomeChanges{}
	if wire.Decode(f.Head, m) != nil || wire.Decode(f.Body, changes) != nil {
		return nil, errMalformed
	}
	if m.Complete {
		*d = *newBlockDecoder()
	}
	before := d.lanes
	var err error
	if d.lanes, err = before.with(m, changes.Lanes); err != nil {
		return nil, err
	}
	if d.workers, err = d.workers.With(changes.Workers); err != nil {
		return nil, err
	}
	b := &block{gathered: m.Gathered, Block: feed.Block{
		Height: changes.Height, Time: changes.Time, Root: changes.Root, Recoveries: changes.Recoveries, Lanes: d.lanes, Workers: d.workers,
	}}
	for _, id := range m.Elsewhere {
		b.Elsewhere = append(b.Elsewhere, wire.WorkerID(id))
	}
	if m.Complete {
		return b, nil // the feed sees the jump, and no lane is owed anything
	}
	rows, err := decodeRows(m.Rows, changes.Time)
	if err != nil {
		return nil, err
	}
	return b, b.sortGrowth(changes.Lanes, m.Runs, rows, before.LaneView)
}

// sortGrowth parts the lanes that grew into those that have rows and the rest.
func (b *block) sortGrowth(changes *wire.LaneChanges, runs []*wire.HomeRun, rows []payloads.Row, old *state.LaneView) error {
	b.wanted = make([]wantedRun, 0, len(runs))
	for _, topic := range changes.GetTopics() {
		b.Unread = slices.Grow(b.Unread, len(topic.Lanes))
		for i, number := range topic.Lanes {
			id := lane.ID{Topic: wire.TopicID(topic.Topic), Number: number}
			from, events := old.End(id), topic.Grown[i]
			g := feed.Growth{Lane: id, From: from, To: from + events}
			var run *wire.HomeRun
			if len(runs) > 0 && runs[0].Topic == topic.Topic && runs[0].Lane == number {
				run, g.Cost, runs = runs[0], runs[0].Cost, runs[1:]
			}
			switch {
			case events == 0:
			case !run.GetHasRows():
				b.Unread = append(b.Unread, g)
			case events > uint64(len(rows)):
				return errMalformed
			default:
				w := wantedRun{g, lane.Head{End: from}, rows[:events]}
				copy(w.before.Chain[:], run.Before)
				copy(w.rows[events-1].Chain[:], run.After)
				b.wanted, rows = append(b.wanted, w), rows[events:]
			}
		}
	}
	if len(rows) > 0 {
		return errMalformed
	}
	return nil
}
