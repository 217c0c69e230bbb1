package feed

import (
	"container/heap"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
)

// watchers are one lane's subscriptions. Nobody pays for a visit that sends nothing, so a block
// visits only the lane's owners, of which each group has one, and those that it has an event for.
type watchers struct {
	owners []*subscription
	// waiting have credit, and lack only their next event. Whoever leaves it is served, and pays, or is parked.
	waiting byNext
	open    int // subscriptions
	shelf
}

func (f *Feed) watchersOf(id lane.ID) *watchers {
	w := f.watchers.Get(id)
	if w == nil {
		w = &watchers{}
		f.watchers.Set(id, w)
	}
	return w
}

// forgetUnwatched saves each block a visit to the lanes that are of no concern here, which at a home are most.
func (f *Feed) forgetUnwatched() {
	for _, lanes := range f.watchers {
		for i, w := range lanes {
			if w != nil && w.open+len(w.runs)+len(w.coming) == 0 {
				lanes[i] = nil
			}
		}
	}
}

// wakeBelow wakes those that wait for an event below end, after showing each to visit.
func (w *watchers) wakeBelow(end uint64, visit func(*subscription)) {
	for w.waiting.anyBelow(end) {
		s := heap.Pop(&w.waiting).(*subscription)
		visit(s)
		s.wake()
	}
}

// setOwner says whether the subscription is that of the lane's owner, which earns by its growth.
func (s *subscription) setOwner(owner bool) {
	if s == nil || s.owner == owner {
		return
	}
	w, f := s.watchers, s.consumer.feed
	if s.owner, s.hole = owner, (hole{}); !owner {
		s.noteReach()
		w.owners = slices.DeleteFunc(w.owners, func(other *subscription) bool { return other == s })
		return
	}
	w.owners = append(w.owners, s)
	s.allowance = allowance{opened: f.cfg.Loop.Now(), from: f.block.Lanes.End(s.lane), end: f.block.Lanes.End(s.lane)}
}

// byNext is a heap of subscriptions, with the lowest next offset first.
type byNext struct{ subscriptions []*subscription }

func (h *byNext) anyBelow(end uint64) bool { return h.Len() > 0 && h.subscriptions[0].next < end }

// place puts s where its offset now belongs.
func (h *byNext) place(s *subscription) {
	if at := s.place; at > 0 {
		heap.Fix(h, at-1)
	} else {
		heap.Push(h, s)
	}
}

func (h *byNext) remove(s *subscription) {
	if at := s.place; at > 0 {
		heap.Remove(h, at-1)
	}
}

func (h *byNext) Len() int { return len(h.subscriptions) }

func (h *byNext) Less(i, j int) bool { return h.subscriptions[i].next < h.subscriptions[j].next }

func (h *byNext) Swap(i, j int) {
	all := h.subscriptions
	all[i], all[j] = all[j], all[i]
	all[i].place, all[j].place = i+1, j+1
}

func (h *byNext) Push(x any) {
	s := x.(*subscription)
	h.subscriptions = append(h.subscriptions, s)
	s.place = h.Len()
}

func (h *byNext) Pop() any {
	last := h.Len() - 1
	s := h.subscriptions[last]
	h.subscriptions, s.place = slices.Delete(h.subscriptions, last, last+1), 0
	return s
}
