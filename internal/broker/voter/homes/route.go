package homes

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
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
	v.routes++
	for _, h := range v.homes {
		h.kept = h.kept[:0]
		for i := 0; len(v.kept) > 0 && i < len(h.owned); i++ {
			v.ownedIn.Set(h.owned[i], v.routes)
		}
	}
	// While homes are away, the others do not take on their parts, which might be more than they can gather.
	parts := max(len(v.homes), len(v.latest.Cluster.Stores(v.cfg.Self)))
	moved := map[lane.ID]*served{}
	for _, id := range v.kept {
		if part := int(id.Number) % parts; part < len(v.homes) && v.ownedIn.Get(id) != v.routes {
			h := v.keeper(id, part)
			if h.kept = append(h.kept, id); h != v.homes[part] {
				moved[id] = h
			}
		}
	}
	v.movedTo = moved
	for _, h := range v.homes {
		h.lanes, h.gathered = merge(h.lanes[:0], h.owned, h.kept), merge(h.gathered[:0], h.near, h.kept)
	}
}

// keeper returns the home that should keep a lane. One that has moved does not go back while it is
// kept, since each move leaves its events in one more spool.
func (v *Homes) keeper(id lane.ID, part int) *served {
	takes := func(i int) bool { return i >= 0 && homelink.Takes(v.homes[i].cut, uint64(i), uint64(id.Number)) }
	if h := v.movedTo[id]; h != nil && takes(slices.Index(v.homes, h)) {
		return h
	}
	if takes(part) {
		return v.homes[part]
	}
	for _, i := range rand.New(rand.NewPCG(uint64(id.Topic), uint64(id.Number))).Perm(len(v.homes)) {
		if takes(i) {
			return v.homes[i]
		}
	}
	return v.homes[part]
}

// merge adds the lanes of two lists that are in order, in order.
func merge(to, a, b []lane.ID) []lane.ID {
	for len(a) > 0 && len(b) > 0 {
		if a[0].Compare(b[0]) < 0 {
			to, a = append(to, a[0]), a[1:]
		} else {
			to, b = append(to, b[0]), b[1:]
		}
	}
	return append(append(to, a...), b...)
}

// findOwned finds the lanes that a home wants for their owner, unless a later home wants that worker.
func (v *Homes) findOwned(h *served) {
	h.stale, h.owned, h.near, h.elsewhere = false, h.owned[:0], h.near[:0], h.elsewhere[:0]
	for _, id := range slices.Sorted(maps.Keys(h.wants)) {
		w, live := v.latest.Workers.Get(id)
		if homes := v.claims[id]; homes[len(homes)-1] != h {
			h.elsewhere = append(h.elsewhere, uint64(id))
		} else if live {
			h.addOwned(h.wants[id], w.Topics, w.Assignment.GetGrants())
		}
	}
	slices.SortFunc(h.owned, lane.ID.Compare)
	slices.SortFunc(h.near, lane.ID.Compare)
}

func (h *served) addOwned(want *wire.HomeWant, topics lane.Topics, grants []*wire.Grant) {
	for _, strand := range want.Lanes {
		if _, owned := slices.BinarySearchFunc(grants, strand, func(g *wire.Grant, n uint32) int { return cmp.Compare(g.Lane, n) }); owned {
			id := topics.Lane(wire.Strand(strand))
			h.owned = append(h.owned, id)
			if _, far := slices.BinarySearch(want.FarBehind, strand); !far {
				h.near = append(h.near, id)
			}
		}
	}
}
