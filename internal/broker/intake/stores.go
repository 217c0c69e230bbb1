package intake

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// store is what the intake knows of one connected store.
type store struct {
	id        payloads.ID
	address   string
	state     wire.StoreCondition_State
	unwritten []int   // bytes, by member
	handed    int64   // bytes of whole bundles, since any store last came
	load      float64 // of the streams placed on it
}

// fitness lists the states of a store that takes bundles, best first.
var fitness = []wire.StoreCondition_State{wire.StoreCondition_SERVING, wire.StoreCondition_SLOW, wire.StoreCondition_FULL}

// stores follows which of the member's stores are connected, and which take new bundles.
type stores struct {
	cfg       *Config
	connected []*store // Own is the first
}

func newStores(cfg *Config) *stores {
	st := &stores{cfg: cfg}
	st.add(payloads.Own)
	return st
}

// split reports whether the member lists stores, so that its voter takes no payloads itself.
func (cfg *Config) split() bool { return len(cfg.Trust.Cluster().Stores(cfg.Self)) > 0 }

func (st *stores) add(id payloads.ID) {
	if st.get(id) == nil {
		st.connected = append(st.connected, &store{id: id, unwritten: make([]int, st.cfg.Trust.Cluster().Size())})
	}
	for _, s := range st.connected {
		s.handed = 0
	}
	st.refresh()
}

func (st *stores) remove(id payloads.ID) {
	st.connected = slices.DeleteFunc(st.connected, func(s *store) bool { return s.id == id })
}

// get returns nil for a store that has gone.
func (st *stores) get(id payloads.ID) *store {
	if i := slices.IndexFunc(st.connected, func(s *store) bool { return s.id == id }); i >= 0 {
		return st.connected[i]
	}
	return nil
}

func (st *stores) refresh() {
	if st.connected[0].state = wire.StoreCondition_SERVING; st.cfg.split() {
		st.connected[0].state = wire.StoreCondition_UNLISTED
	}
	if len(st.connected) == 1 {
		return
	}
	for _, c := range st.cfg.Stores.Conditions() {
		if s := st.get(payloads.ID(c.Id)); s != nil && s.id != payloads.Own {
			s.address, s.state = c.Address, c.State
		}
	}
}

// takes reports whether new bundles may be sent to a store, which may be nil.
func (s *store) takes() bool { return s != nil && slices.Contains(fitness, s.state) }

// fittest returns the stores that are in the best state of any. There are none while all are down.
func (st *stores) fittest() (best []*store) {
	for _, state := range fitness {
		for _, s := range st.connected {
			if s.state == state {
				best = append(best, s)
			}
		}
		if best != nil {
			break
		}
	}
	return best
}

// forWhole returns the store for a bundle that the voter has whole, or nil.
func (st *stores) forWhole(size int) *store {
	best := st.fittest()
	if best == nil {
		return nil
	}
	s := slices.MinFunc(best, func(a, b *store) int { return cmp.Compare(a.handed, b.handed) })
	s.handed += int64(size)
	return s
}

// haveRoom reports whether a new bundle is likely to be kept.
func (st *stores) haveRoom() bool {
	best := st.fittest()
	return best != nil && best[0].state != wire.StoreCondition_FULL && !st.cfg.Low()
}
