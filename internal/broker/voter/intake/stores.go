package intake

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// A store that has been full, or has gone, is given no stream for a time that doubles with each
// relapse. It may look as good as any while it has nothing to write.
const minRest, maxRest = 2 * time.Second, time.Minute

type rest struct {
	until time.Time
	span  time.Duration
}

// store is what the intake knows of one connected store.
type store struct {
	id        payloads.ID
	address   string
	state     wire.StoreCondition_State
	silent    bool                // as its condition says
	stalled   bool                // likewise
	crowded   bool                // likewise
	cut       uint32              // likewise, in percent
	refused   bool                // a bundle since it began to rest, and has kept none since
	unlisted  time.Time           // since when; zero while it is listed
	recalled  []*held             // unordered bundles that it has, while their reports are being taken back
	unwritten wire.PerMember[int] // bytes, by member
	load      float64             // of the streams placed on it
}

// stores follows which of the member's stores are connected, and which take new bundles.
type stores struct {
	cfg       *Config
	connected []*store        // Own is the first
	rests     map[string]rest // by address
	turns     int
}

func newStores(cfg *Config) *stores {
	st := &stores{cfg: cfg, rests: map[string]rest{}}
	st.add(payloads.Own)
	return st
}

// split reports whether the member lists stores, so that its voter takes no payloads itself.
func (cfg *Config) split() bool { return len(cfg.Trust.Cluster().Stores(cfg.Self)) > 0 }

// any reports whether a store other than the voter's own is listed or connected.
func (st *stores) any() bool { return st.cfg.split() || len(st.connected) > 1 }

func (st *stores) add(id payloads.ID) {
	if st.get(id) == nil {
		st.connected = append(st.connected, &store{id: id})
	}
	st.refresh()
}

func (st *stores) remove(id payloads.ID) {
	if s := st.get(id); s.takes() {
		st.rest(s)
	}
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
			s.address, s.state, s.silent, s.stalled, s.crowded, s.cut = c.Address, c.State, c.Silent, c.Stalled, c.Crowded, c.CutPercent
			s.refused = s.refused && st.resting(s)
		}
	}
	// With nowhere better to write, taking a store for full would only leave gaps once it has room again.
	if st.anyAccepts() {
		for _, s := range st.connected {
			if s.refused && s.takes() {
				s.state = wire.StoreCondition_FULL
			}
		}
	}
}

// anyAccepts reports whether some store shows room, and has not refused a bundle since it last kept one.
func (st *stores) anyAccepts() bool {
	return slices.ContainsFunc(st.connected, func(s *store) bool { return s.takes() && s.state != wire.StoreCondition_FULL && !s.refused })
}

// noteFull takes a store for full while it rests and another accepts bundles. It may show room that is too little for a new segment.
func (st *stores) noteFull(s *store) {
	if s.id != payloads.Own && !s.refused && !st.cfg.Low() {
		s.refused = true
		st.rest(s)
	}
}

func (st *stores) rest(s *store) {
	now := st.cfg.Loop.Now()
	maps.DeleteFunc(st.rests, func(_ string, r rest) bool { return now.Sub(r.until) > maxRest })
	r := st.rests[s.address]
	if !st.resting(s) {
		r.span = loop.Backoff(r.span, minRest, maxRest)
	}
	st.rests[s.address] = rest{now.Add(r.span), r.span}
}

func (st *stores) resting(s *store) bool { return st.cfg.Loop.Now().Before(st.rests[s.address].until) }

// takes reports whether new bundles may be sent to a store, which may be nil.
func (s *store) takes() bool {
	return s != nil && s.state != wire.StoreCondition_UNLISTED && s.state != wire.StoreCondition_UNREACHABLE
}

func (st *stores) in(state wire.StoreCondition_State) []*store {
	return slices.DeleteFunc(slices.Clone(st.connected), func(s *store) bool { return s.state != state })
}

// fit returns the stores that streams may stay on. There are none while all are down.
func (st *stores) fit() []*store {
	serving, slow := st.in(wire.StoreCondition_SERVING), st.in(wire.StoreCondition_SLOW)
	switch {
	case len(slow) > len(serving): // the few could not carry the streams of the many
		return append(serving, slow...)
	case len(serving) > 0:
		return serving
	}
	return st.in(wire.StoreCondition_FULL)
}

// shuns reports whether streams are being moved off a store, which may be nil, because it is slow.
func (st *stores) shuns(s *store) bool {
	return s != nil && s.state == wire.StoreCondition_SLOW && !slices.Contains(st.fit(), s)
}

// share is the part of a well store's load that it should have. It is never quite none.
func (s *store) share() float64 { return max(1-float64(s.cut)/100, 1e-3) }

// level is how full it would be with some more load.
func (s *store) level(more float64) float64 { return (s.load + more) / s.share() }

// rested returns those of some stores that should be given more, which is all if all are resting.
func (st *stores) rested(some []*store) []*store {
	if rested := slices.DeleteFunc(slices.Clone(some), st.resting); len(rested) > 0 {
		return rested
	}
	return some
}

// next returns the store whose turn it is to take a bundle that no relay brought to it, or nil.
// It picks a busy one only if all are.
func (st *stores) next(busy []*store) *store {
	if !st.cfg.split() {
		return st.connected[0]
	}
	best := st.rested(st.fit())
	if due := slices.DeleteFunc(slices.Clone(best), func(s *store) bool { return !homelink.Takes(s.cut, uint64(s.id), uint64(st.turns)) }); len(due) > 0 {
		best = due
	}
	if idle := slices.DeleteFunc(slices.Clone(best), func(s *store) bool { return slices.Contains(busy, s) }); len(idle) > 0 {
		best = idle
	}
	if len(best) == 0 {
		return nil
	}
	st.turns++
	return best[st.turns%len(best)]
}

// haveRoom reports whether a new bundle is likely to be kept.
func (st *stores) haveRoom() bool {
	best := st.fit()
	return len(best) > 0 && best[0].state != wire.StoreCondition_FULL && !st.cfg.Low()
}
