package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// interleaving is what the workers of a group of several topics were given. The order is judged
// only at the end, when the height of every row is known.
type interleaving struct {
	rows    map[int64]*matchedRow
	tenures []*matchedTenure
}

type matchedRow struct {
	row            int64
	strand         wire.Strand
	offset, height uint64
	// When a call first had it, and when one first succeeded with it.
	calledAt, finishedAt time.Duration
}

func inBlockOrder(a, b *matchedRow) int {
	return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.strand, b.strand), cmp.Compare(a.offset, b.offset))
}

// matchedTenure is one epoch of a lane.
type matchedTenure struct {
	number uint32
	epoch  uint64
	from   []uint64 // in each topic
	calls  []matchedCall
}

type matchedCall struct {
	rows      []*matchedRow
	succeeded bool
}

func (o *interleaving) begin(number uint32, epoch uint64) *matchedTenure {
	o.tenures = append(o.tenures, &matchedTenure{number: number, epoch: epoch})
	return o.tenures[len(o.tenures)-1]
}

// called leaves out the rows that are rejected, since no call succeeds with them.
func (o *interleaving) called(t *matchedTenure, strand wire.Strand, call worker.Call, now time.Duration) {
	var rows []*matchedRow
	for i, e := range call.Events {
		row := e.Event.Timestamp()
		if passedOver(row) {
			continue
		}
		if o.rows[row] == nil {
			o.rows[row] = &matchedRow{row: row, strand: strand, offset: call.Offset + uint64(i), height: e.Origin.Height, calledAt: now}
		}
		rows = append(rows, o.rows[row])
	}
	t.calls = append(t.calls, matchedCall{rows: rows})
}

func (o *interleaving) finished(t *matchedTenure, now time.Duration) {
	call := &t.calls[len(t.calls)-1]
	call.succeeded = true
	for _, row := range call.rows {
		row.finishedAt = cmp.Or(row.finishedAt, now)
	}
}

// judge follows the commit of so many rows.
func (o *interleaving) judge(r *run, rows int) {
	for row := range int64(rows) {
		if !passedOver(row) && (o.rows[row] == nil || o.rows[row].finishedAt == 0) {
			r.violate(check.SafeCommits, "row %d of the group of several topics is committed, and no call succeeded with it", row)
		}
	}
	byLane, lastOfKey := map[uint32][]*matchedRow{}, map[int64]*matchedRow{}
	for _, row := range slices.SortedFunc(maps.Values(o.rows), inBlockOrder) {
		number, last := lane.NumberOf(row.strand), lastOfKey[row.row%matchingKeys]
		if last != nil && lane.NumberOf(last.strand) != number {
			if r.result.Fired["key moved in several topics"]++; row.calledAt < last.finishedAt {
				r.violate(KeyOrder, "%+v came before its key's %+v was finished", *row, *last)
			}
		}
		byLane[number], lastOfKey[row.row%matchingKeys] = append(byLane[number], row), row
	}
	for _, t := range o.tenures {
		t.judge(r, byLane[t.number])
	}
}

// judge takes all the lane's rows in their order.
func (t *matchedTenure) judge(r *run, order []*matchedRow) {
	committed := func(row *matchedRow) bool { return row.offset < t.from[lane.PlaceOf(row.strand)] }
	for len(order) > 0 && committed(order[0]) {
		order = order[1:]
	}
	if i := slices.IndexFunc(order, committed); i >= 0 {
		r.violate(check.OneOrder, "lane %d begins epoch %d at %v, which is past %+v and not past %+v", t.number, t.epoch, t.from, *order[i], *order[0])
		return
	}
	for _, call := range t.calls {
		for i, row := range call.rows {
			if i >= len(order) || row != order[i] {
				r.violate(check.OneOrder, "lane %d is given %+v out of turn in epoch %d", t.number, *row, t.epoch)
				return
			}
		}
		if call.succeeded {
			order = order[len(call.rows):]
			r.result.Fired["call among several topics"]++
		}
	}
}

// judgeResults requires each row's result once, and those of a key in its order.
func (o *interleaving) judgeResults(r *run, results []int64, due func(row int64) bool) {
	seen, lastOfKey := map[int64]bool{}, map[int64]*matchedRow{}
	for _, row := range results {
		last := lastOfKey[row%matchingKeys]
		if r.result.Fired["result of several topics"]++; seen[row] || !due(row) || last != nil && inBlockOrder(last, o.rows[row]) > 0 {
			r.violate(check.EmittedOnce, "the result of row %d of several topics is doubled, out of order, or of no call", row)
			return
		}
		seen[row], lastOfKey[row%matchingKeys] = true, o.rows[row]
	}
	for _, row := range slices.Sorted(maps.Keys(o.rows)) {
		if due(row) && !seen[row] {
			r.violate(check.EmittedOnce, "row %d of several topics is committed, and has no result", row)
		}
	}
}
