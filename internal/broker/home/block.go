package home

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/feed"
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// block is an executed block whose events have yet to be gathered.
type block struct {
	feed.Block
	wanted []wantedRun
	rows   []payloads.Row // of all those, in order
}

type wantedRun struct {
	feed.Growth
	before lane.Head
}

// blockDecoder follows one connection's blocks, off the loop.
type blockDecoder struct {
	lanes   *state.LaneView
	workers group.Workers
}

func newBlockDecoder() *blockDecoder { return &blockDecoder{lanes: &state.LaneView{}} }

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
	if d.lanes, err = before.With(changes.Lanes); err != nil {
		return nil, err
	}
	if d.workers, err = d.workers.With(changes.Workers); err != nil {
		return nil, err
	}
	b := &block{Block: feed.Block{
		Height: changes.Height, Time: changes.Time, Root: changes.Root, Recoveries: changes.Recoveries, Lanes: d.lanes, Workers: d.workers,
	}}
	for _, id := range m.Elsewhere {
		b.Elsewhere = append(b.Elsewhere, wire.WorkerID(id))
	}
	if m.Complete {
		return b, nil // the feed sees the jump, and no lane is owed anything
	}
	if b.rows, err = decodeRows(m.Rows); err != nil {
		return nil, err
	}
	return b, b.sortGrowth(changes.Lanes, m.Runs, before)
}

// sortGrowth parts the lanes that grew into those that have rows and the rest.
func (b *block) sortGrowth(changes *wire.LaneChanges, runs []*wire.HomeRun, old *state.LaneView) error {
	var rows uint64
	for _, topic := range changes.GetTopics() {
		b.Unread = slices.Grow(b.Unread, len(topic.Lanes))
		for i, number := range topic.Lanes {
			id := lane.ID{Topic: wire.TopicID(topic.Topic), Number: number}
			before, _ := old.Head(id)
			g, hasRows := feed.Growth{Lane: id, From: before.End, To: topic.Ends[i]}, false
			if len(runs) > 0 && runs[0].Topic == topic.Topic && runs[0].Lane == number {
				g.Cost, hasRows, runs = runs[0].Cost, runs[0].HasRows, runs[1:]
			}
			switch {
			case g.To <= g.From:
			case hasRows:
				b.wanted, rows = append(b.wanted, wantedRun{g, before}), rows+g.To-g.From
			default:
				b.Unread = append(b.Unread, g)
			}
		}
	}
	if rows != uint64(len(b.rows)) {
		return errMalformed
	}
	return nil
}

// check makes runs of the lanes whose bytes have all come, and are true. It runs off the loop.
func (b *block) check() {
	rows := b.rows
	b.Runs = make([]lane.Run, 0, len(b.wanted))
	for _, w := range b.wanted {
		events := w.To - w.From
		if run := payloads.Check(w.Lane, w.before, rows[:events]); run.After().End == w.To {
			b.Runs, b.Bytes = append(b.Runs, run), b.Bytes+int64(w.Cost)
		} else {
			b.Unread = append(b.Unread, w.Growth)
		}
		rows = rows[events:]
	}
}

// limit gives up the runs that would cost more than so much together, and returns what the rest cost.
func (b *block) limit(most uint64) (cost uint64) {
	rows := 0
	for i, w := range b.wanted {
		if cost+w.Cost > most {
			for _, late := range b.wanted[i:] {
				b.Unread = append(b.Unread, late.Growth)
			}
			b.wanted, b.rows = b.wanted[:i], b.rows[:rows]
			break
		}
		cost, rows = cost+w.Cost, rows+int(w.To-w.From)
	}
	return cost
}
