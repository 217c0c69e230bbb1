package salvage

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

const readBytes = 1 << 20

// Lane gives emit a lane's proven events in order, and adds the ranges that it leaves out to Doubts.
//
// Only the hash at the end of a stretch of events proves them, so it reads each stretch twice:
// once to prove it, and once to emit it.
func (h *History) Lane(ctx context.Context, id lane.ID, emit func(lane.Run) error) error {
	end, _ := h.base.Head(id)
	from := h.base.Start(id)
	for next := from; next < end.End; {
		source, reached := h.provenStretch(ctx, id, next, end)
		if err := ctx.Err(); err != nil {
			return err
		}
		if source == nil {
			next = max(next+1, reached.End)
			continue
		}
		h.doubtRange(id, from, next)
		again, err := walk(ctx, source, id, next, reached.End, emit)
		if err != nil {
			return err
		} else if again != reached {
			return fmt.Errorf("lane %d changed on disk while it was read", id.Number)
		}
		from, next = reached.End, reached.End
	}
	h.doubtRange(id, from, end.End)
	for _, run := range h.tail[id] {
		if err := emit(run); err != nil {
			return err
		}
	}
	return nil
}

func (h *History) doubtRange(id lane.ID, from, to uint64) {
	if from < to {
		h.gaps = append(h.gaps, fmt.Sprintf("offsets %d to %d of lane %d are missing, or nothing proves them", from, to-1, id.Number))
		h.missing += to - from
		h.doubtStores()
	}
}

// provenStretch looks for an order of the folders in which the events from an offset lead to a proven
// head: the checkpoint's or, before a gap, one that f+1 folders have. If there is none, it returns nil
// and the nearest head that any order led to, since no later start before that can do better.
func (h *History) provenStretch(ctx context.Context, id lane.ID, from uint64, end lane.Head) ([]*datadir.View, lane.Head) {
	nearest := end
	for first := range h.folders {
		source := slices.Concat(h.folders[first:], h.folders[:first])
		reached, _ := walk(ctx, source, id, from, end.End, func(lane.Run) error { return nil })
		if reached.End > from && (reached == end || h.witnessed(id, reached)) {
			return source, reached
		}
		if reached.End < nearest.End {
			nearest = reached
		}
	}
	return nil, nearest
}

func (h *History) witnessed(id lane.ID, head lane.Head) bool {
	return quorum.Count(h.folders, func(f *datadir.View) bool {
		run, err := f.History.ReadLane(id, head.End-1, 1)
		return err == nil && len(run.Entries) > 0 && run.Head(1) == head
	}) >= h.genesis.Witnesses()
}

// walk reads consecutive events, each run from the first folder that can continue the running
// hash, and returns the head that it reached. The store checks the hash within a run.
func walk(ctx context.Context, folders []*datadir.View, id lane.ID, from, to uint64, emit func(lane.Run) error) (lane.Head, error) {
	head := lane.Head{End: from}
	for i := 0; i < len(folders) && head.End < to && ctx.Err() == nil; i++ {
		run, err := folders[i].History.ReadLane(id, head.End, readBytes)
		if err != nil || len(run.Entries) == 0 || run.Before.End != head.End || head.End > from && run.Before != head {
			continue
		}
		run.Entries = run.Entries[:min(uint64(len(run.Entries)), to-head.End)]
		if err := emit(run); err != nil {
			return head, err
		}
		head, i = run.After(), -1
	}
	return head, ctx.Err()
}
