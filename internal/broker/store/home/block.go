package home

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/feed"
	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// block is an executed block as it comes from the voter.
type block struct {
	feed.Block
	wanted   []wantedRun     // until they are in Runs or Unread
	names    []payloads.Name // of the rows' bundles
	gathered *wire.LaneList  // nil unless it has changed
}

// wantedRun has a row and an entry for each event. Neither has a running hash until it is checked, which must end at after.
type wantedRun struct {
	feed.Growth
	before  lane.Head
	after   proof.Hash
	rows    []lane.Row
	entries []lane.Entry
}

// blockDecoder follows one connection's blocks, off the loop.
type blockDecoder struct {
	cluster *identity.Cluster // in the blocks' era
	lanes   state.Bounds
	workers group.Workers
	chains  lane.Table[proof.Hash] // after each lane's last rows
}

func (d *blockDecoder) decode(f transport.Frame) (*block, error) {
	m, changes := &wire.HomeBlock{}, &wire.HomeChanges{}
	if wire.Decode(f.Head, m) != nil || wire.Decode(f.Body, changes) != nil {
		return nil, homelink.ErrMalformed
	}
	if m.Complete {
		cluster, err := d.cluster.Opened(changes.Opening)
		if err != nil {
			return nil, err
		}
		*d = blockDecoder{cluster: cluster, chains: lane.Table[proof.Hash]{}}
	} else if d.chains == nil {
		return nil, homelink.ErrMalformed
	}
	before := d.lanes
	var err error
	if d.lanes, err = before.With(changes.Topics); err != nil {
		return nil, err
	}
	if d.workers, err = d.workers.With(changes.Workers); err != nil {
		return nil, err
	}
	b := &block{gathered: m.Gathered, Block: feed.Block{
		Height: changes.Height, Time: changes.Time, Era: d.cluster.Era(), Recoveries: changes.Recoveries, Lanes: d.lanes, Workers: d.workers, Moves: m.Moves,
	}}
	for _, id := range m.Elsewhere {
		b.Elsewhere = append(b.Elsewhere, wire.WorkerID(id))
	}
	if m.Complete {
		return b, nil // the feed sees the jump, and no lane is owed anything
	}
	if b.names, err = homelink.DecodeNames(m.Rows); err != nil {
		return nil, err
	}
	return b, d.sortGrowth(b, changes.Topics, m, before)
}

func decodeRows(m *wire.EventRows, time int64, height uint64) ([]lane.Row, []lane.Entry) {
	rows, entries := make([]lane.Row, len(m.GetAt())), make([]lane.Entry, len(m.GetAt()))
	for i := range rows {
		row := &rows[i]
		row.Bundle, row.At, row.Size, row.Member, row.Producer = m.Bundle[i], m.At[i], m.Length[i], wire.MemberID(m.Member[i]), wire.SessionID(m.Producer[i])
		entries[i].Event, entries[i].Origin = homelink.LocalIn(m, i), lane.Origin{Member: row.Member, Producer: row.Producer, Time: time, Height: height}
	}
	return rows, entries
}

// sortGrowth parts the lanes that grew into those that have rows and the rest.
func (d *blockDecoder) sortGrowth(b *block, changes []*wire.TopicChanges, m *wire.HomeBlock, old state.Bounds) error {
	runs := m.Runs
	rows, entries := decodeRows(m.Rows, b.Time, m.Height)
	b.wanted = make([]wantedRun, 0, len(runs))
	for _, topic := range changes {
		if len(topic.Lanes)+len(topic.Starts) == 0 { // it is forgotten
			delete(d.chains, wire.TopicID(topic.Topic))
		}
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
				return homelink.ErrMalformed
			default:
				w := wantedRun{g, lane.Head{End: from, Chain: d.chains.Get(id)}, proof.Hash{}, rows[:events], entries[:events]}
				copy(w.before.Chain[:], run.Before)
				copy(w.after[:], run.After)
				d.chains.Set(id, w.after)
				b.wanted, rows, entries = append(b.wanted, w), rows[events:], entries[events:]
			}
		}
	}
	if len(rows) > 0 {
		return homelink.ErrMalformed
	}
	return nil
}
