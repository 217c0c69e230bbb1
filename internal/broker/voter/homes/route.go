package homes

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// route finds the lanes that each home is told of, and those that it gathers.
func (v *Homes) route() {
	for _, h := range v.homes {
		if h.stale {
			v.findOwned(h)
			v.stale = true
		}
	}
	if !v.stale || len(v.homes) == 0 {
		return
	}
	v.stale = false
	for _, h := range v.homes {
		h.lanes, h.gathered = append(h.lanes[:0], h.owned...), append(h.gathered[:0], h.near...)
	}
	// While homes are away, the others do not take on their parts, which might be more than they can gather.
	parts := max(len(v.homes), len(v.latest.Cluster.Stores(v.cfg.Self)))
	for _, id := range v.kept {
		if part := int(id.Number) % parts; part < len(v.homes) && !slices.ContainsFunc(v.homes, func(h *served) bool { return has(h.owned, id) }) {
			h := v.homes[part]
			h.lanes, h.gathered = append(h.lanes, id), append(h.gathered, id)
		}
	}
	for _, h := range v.homes {
		slices.SortFunc(h.lanes, lane.ID.Compare)
		slices.SortFunc(h.gathered, lane.ID.Compare)
	}
}

func has(sorted []lane.ID, id lane.ID) bool {
	_, found := slices.BinarySearchFunc(sorted, id, lane.ID.Compare)
	return found
}

// findOwned finds the lanes that a home wants for their owner, unless a later home wants that worker.
func (v *Homes) findOwned(h *served) {
	h.stale, h.owned, h.near, h.elsewhere = false, h.owned[:0], h.near[:0], h.elsewhere[:0]
	for _, id := range slices.Sorted(maps.Keys(h.wants)) {
		w, live := v.latest.Workers.Get(id)
		if homes := v.claims[id]; homes[len(homes)-1] != h {
			h.elsewhere = append(h.elsewhere, uint64(id))
		} else if live {
			h.addOwned(h.wants[id], w.Assignment.GetGrants())
		}
	}
	slices.SortFunc(h.owned, lane.ID.Compare)
	slices.SortFunc(h.near, lane.ID.Compare)
}

func (h *served) addOwned(want *wire.HomeWant, grants []*wire.Grant) {
	for _, number := range want.Lanes {
		if _, owned := slices.BinarySearchFunc(grants, number, func(g *wire.Grant, n uint32) int { return cmp.Compare(g.Lane, n) }); owned {
			id := lane.ID{Topic: wire.TopicID(want.Topic), Number: number}
			h.owned = append(h.owned, id)
			if _, far := slices.BinarySearch(want.FarBehind, number); !far {
				h.near = append(h.near, id)
			}
		}
	}
}
