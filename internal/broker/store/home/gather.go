package home

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/feed"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// maxGathering bounds the cost of the events that are being waited for. Those past it are read as
	// old ones, at the pace of their owners' credit.
	maxGathering = 64 << 20
	// slowGathering is several round trips within a site, so a block that takes longer met a queue.
	slowGathering = 10 * time.Millisecond
)

// gatherer gives blocks their events. A block goes on at once with those that are here, and each
// other lane follows when its own have come.
type gatherer struct {
	loop      loop.Loop
	stores    payloads.Live
	publish   func(feed.Block)
	supply    func(ended []feed.Growth, runs []lane.Run, bytes int64)
	published bool
	cost      uint64 // of the runs that are being waited for
	counted   int64  // of the bytes that were pushed
	excess    int    // of slow blocks over quick ones, since delayed was called
}

// take checks the runs of a block whose bytes are here, and returns the step that goes on. It runs off the loop.
func (g *gatherer) take(b *block, arrived time.Time) (step func()) {
	measure.BlockTold.OfBlock(b.Height, 0).At(arrived)
	refs, finders := make([]batch.Ref, len(b.names)), make([]func(at, length uint32) *payloads.Hashed, len(b.names))
	for i := range b.names {
		refs[i], finders[i] = b.names[i].Ref, g.stores.Peek(b.names[i].Ref)
	}
	for _, w := range b.wanted {
		for i := range w.rows {
			row, e := &w.rows[i], &w.entries[i]
			if e.Event != nil {
				e.Digest = e.Event.Digest()
			} else if found := finders[row.Bundle](row.At, row.Size); found != nil {
				e.Event, e.Digest = found.Event, found.Digest
			}
		}
	}
	whole, late := partWhole(b.wanted)
	if len(late) == 0 { // or else a sibling may leave out of its answer what has come meanwhile
		g.stores.Forget(refs...)
	}
	var damaged []feed.Growth
	b.Runs, b.Bytes, damaged = check(whole)
	b.Unread = append(b.Unread, damaged...)
	return func() {
		if b.gathered != nil {
			g.stores.Expect(lane.Listed(b.gathered))
		}
		late = slices.DeleteFunc(late, func(w wantedRun) bool {
			if g.cost+w.Cost > maxGathering {
				b.Unread = append(b.Unread, w.Growth)
				return true
			}
			b.Coming, g.cost = append(b.Coming, w.Growth), g.cost+w.Cost
			return false
		})
		b.Bytes = g.buffers(b.Bytes)
		g.publish(b.Block)
		if g.time(b.Height, whole, arrived); len(late) > 0 {
			g.await(b.Height, b.names, late, arrived)
		} else if len(whole) > 0 {
			g.judge(arrived)
		}
	}
}

func (g *gatherer) await(height uint64, names []payloads.Name, late []wantedRun, arrived time.Time) {
	var lacking []*lane.Entry
	var parts []payloads.Part
	for _, w := range late {
		for i, row := range w.rows {
			if e := &w.entries[i]; e.Event == nil {
				lacking, parts = append(lacking, e), append(parts, payloads.Part{Name: names[row.Bundle], At: row.At, Length: row.Size})
			}
		}
	}
	g.stores.Await(g.loop, parts, func(found [][]byte, over bool) {
		for i, e := range lacking {
			if e.Event == nil {
				e.Event = found[i]
			}
		}
		ended := late
		if over {
			g.judge(arrived)
		} else {
			ended, late = partWhole(late)
		}
		if len(ended) > 0 {
			g.finish(height, ended, arrived)
		}
	})
}

func (g *gatherer) finish(height uint64, ended []wantedRun, arrived time.Time) {
	var runs []lane.Run
	var bytes int64
	g.loop.Go(func() { runs, bytes, _ = check(ended) }, func() {
		growth := make([]feed.Growth, len(ended))
		for i, w := range ended {
			growth[i], g.cost = w.Growth, g.cost-w.Cost
		}
		g.supply(growth, runs, g.buffers(bytes))
		g.time(height, ended, arrived)
	})
}

// buffers returns the memory to count for runs of some cost. That is all that was pushed since the last
// runs, if it is more, because their frames may be full of events that were never appended.
func (g *gatherer) buffers(cost int64) int64 {
	if cost == 0 {
		return 0
	}
	before := g.counted
	g.counted = g.stores.Pushed()
	return max(cost, g.counted-before)
}

// partWhole parts runs into those that have all their bytes, and the rest.
func partWhole(runs []wantedRun) (whole, rest []wantedRun) {
	whole = make([]wantedRun, 0, len(runs))
	for _, w := range runs {
		if slices.ContainsFunc(w.entries, func(e lane.Entry) bool { return e.Event == nil }) {
			rest = append(rest, w)
		} else {
			whole = append(whole, w)
		}
	}
	return whole, rest
}

// check returns the runs whose bytes are all true, what those cost, and the others. It runs off the loop.
func check(wanted []wantedRun) (runs []lane.Run, cost int64, others []feed.Growth) {
	runs = make([]lane.Run, 0, len(wanted))
	for _, w := range wanted {
		head := w.before
		for j := range w.entries {
			e := &w.entries[j]
			if e.Digest == (proof.Hash{}) { // it was asked for
				e.Digest = e.Event.Digest()
			}
			head = head.Next(e.Origin, new(lane.Leaf(&e.Digest)))
			e.Chain = head.Chain
		}
		if head.Chain == w.after {
			runs, cost = append(runs, lane.Run{Lane: w.Lane, Before: w.before, Entries: w.entries}), cost+int64(w.Cost)
		} else {
			others = append(others, w.Growth)
		}
	}
	return runs, cost, others
}

func (g *gatherer) time(height uint64, runs []wantedRun, arrived time.Time) {
	events := measure.Cohort{Since: arrived}
	for _, w := range runs {
		events.Events += len(w.rows)
	}
	g.loop.Measures().Observe(measure.Gathering, events, g.loop.Now())
	measure.BlockGathered.OfBlock(height, events.Events).At(g.loop.Now())
}

// judge counts a block that waits for no more.
func (g *gatherer) judge(arrived time.Time) {
	if g.loop.Now().Sub(arrived) > slowGathering {
		g.excess++
	} else {
		g.excess--
	}
}

// delayed reports whether most blocks were slow since the last call. The voter cannot see that
// readers crowd the links between its stores.
func (g *gatherer) delayed() bool {
	slow := g.excess > 0
	g.excess = 0
	return slow
}
