package salvage

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const readBytes = 1 << 20

// piece is some events in one folder, whose running hash leads from one head to another.
// So if the later head is true, the events and the earlier head are too.
type piece struct {
	folder        *datadir.View
	before, after lane.Head
}

// Lane gives emit a lane's proven events in order, and adds the ranges that it leaves out to Doubts.
//
// Only a later hash proves an event, so it reads each twice: once to prove it, and once to emit it.
func (h *History) Lane(ctx context.Context, id lane.ID, emit func(lane.Run) error) error {
	end, _ := h.base.Head(id)
	if err := h.emitProven(ctx, id, h.base.Start(id), end, len(h.folders)+len(h.stores), emit); err != nil {
		return err
	}
	for _, run := range h.tail[id] {
		if err := emit(run); err != nil {
			return err
		}
	}
	return nil
}

// emitProven is Lane from an offset up to a proven head. A folder stops giving any event of a bundle once it has found
// that damaged, so a piece may be gone by its second reading. It is then proved anew, up to so many times.
func (h *History) emitProven(ctx context.Context, id lane.ID, from uint64, end lane.Head, retries int, emit func(lane.Run) error) error {
	proven := h.prove(ctx, id, from, end)
	if err := ctx.Err(); err != nil {
		return err
	}
	for _, p := range slices.Backward(proven) {
		h.doubtRange(id, from, p.before.End)
		var err error
		switch run := read(p.folder, id, p.before.End, p.after.End); {
		case run.Before == p.before && run.After() == p.after:
			err = emit(run)
		case retries > 0:
			err = h.emitProven(ctx, id, p.before.End, p.after, retries-1, emit)
		default:
			err = fmt.Errorf("lane %d changed on disk while it was read", id.Number)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		from = p.after.End
	}
	h.doubtRange(id, from, end.End)
	return nil
}

func (h *History) doubtRange(id lane.ID, from, to uint64) {
	if from < to {
		h.gaps = append(h.gaps, fmt.Sprintf("offsets %d to %d of lane %d are missing, or nothing proves them", from, to-1, id.Number))
		h.missing += to - from
		h.doubtStores()
	}
}

// prove returns the true pieces from a proven head back to an offset, last first. It reads a further folder
// only when those before have nothing that leads to the head, so their order does not change what is proven.
func (h *History) prove(ctx context.Context, id lane.ID, from uint64, head lane.Head) (proven []piece) {
	var scanned [][]piece
	for head.End > from && ctx.Err() == nil {
		if p, ok := leadingTo(scanned, id, head); ok {
			proven, head = append(proven, p), p.before
		} else if len(scanned) < len(h.folders) {
			scanned = append(scanned, scan(ctx, h.folders[len(scanned)], id, from, head.End))
		} else {
			head = h.witnessedBelow(scanned, id, head.End)
		}
	}
	return proven
}

// scan returns all that a folder has between two offsets, in order.
func scan(ctx context.Context, f *datadir.View, id lane.ID, from, to uint64) (pieces []piece) {
	for from < to && ctx.Err() == nil {
		run := read(f, id, from, to)
		if len(run.Entries) > 0 {
			pieces = append(pieces, piece{f, run.Before, run.After()})
		}
		from += uint64(max(len(run.Entries), 1))
	}
	return pieces
}

// reaching returns the index of the first piece that ends at or past an offset.
func reaching(pieces []piece, end uint64) int {
	i, _ := slices.BinarySearchFunc(pieces, end, func(p piece, end uint64) int { return cmp.Compare(p.after.End, end) })
	return i
}

// leadingTo returns a piece, or the first part of one, that ends at a head.
func leadingTo(scanned [][]piece, id lane.ID, head lane.Head) (piece, bool) {
	for _, pieces := range scanned {
		i := reaching(pieces, head.End)
		if i == len(pieces) || pieces[i].before.End >= head.End {
			continue
		}
		p := pieces[i]
		if p.after.End > head.End {
			run := read(p.folder, id, p.before.End, head.End)
			p.before, p.after = run.Before, run.After()
		}
		if p.after == head {
			return p, true
		}
	}
	return piece{}, false
}

// witnessedBelow returns the last head before a gap that f+1 witnesses have or a vote on lost events names, or that of an empty lane.
func (h *History) witnessedBelow(scanned [][]piece, id lane.ID, gap uint64) (last lane.Head) {
	for _, r := range h.Cluster.Lost().Ranges {
		if r.Lane == id && r.From < gap {
			last = lane.Head{End: r.From, Chain: r.Before}
		}
	}
	for _, pieces := range scanned {
		for _, p := range slices.Backward(pieces[:reaching(pieces, gap)]) {
			if p.after.End > last.End && quorum.Count(h.witnesses, func(f *datadir.View) bool {
				run := read(f, id, p.after.End-1, p.after.End)
				return run.After() == p.after
			}) >= h.known.Witnesses() {
				last = p.after
			}
		}
	}
	return last
}

// read returns some of a folder's events between two offsets, or none. The folder checks the hash within a run.
func read(f *datadir.View, id lane.ID, from, to uint64) lane.Run {
	run, err := f.History.ReadLane(id, from, readBytes)
	if err != nil || run.Before.End != from {
		return lane.Run{}
	}
	run.Entries = run.Entries[:min(uint64(len(run.Entries)), to-from)]
	return run
}
