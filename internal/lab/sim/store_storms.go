package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// storeStormOneIn is how rarely a seed with stores is mostly about them.
const storeStormOneIn = 3

// aimAtStores turns a plan into one in which faults strike stores in quick succession, under more load.
func (p *plan) aimAtStores(r *rand.Rand) {
	for id := range p.stores {
		p.stores[id] = max(p.stores[id], r.IntN(2))
	}
	aimed := []fault{
		{"store-kill", onStore(func(s *server, lasts time.Duration) { s.kill(); s.keepDown(lasts) })},
		{"store-power-loss", onStore(func(s *server, _ time.Duration) { s.Disk.PowerLossAt(1 + s.run.rand.IntN(12)) })},
		{"store-freeze", onStore(func(s *server, lasts time.Duration) { freeze(s.node, lasts) })},
		{"store-reset", onStore(func(s *server, _ time.Duration) { s.Reset(s.run.rand.Float64()) })},
		{"store-failed-sync", onStore((*server).failSync)},
		{"store-slow-disk", onStore((*server).slowDisk)},
		{"store-full-disk", onStore((*server).fillDisk)},
		{"store-wipe", onStore((*server).wipe, forgetful)},
		{"store-rot", onStore((*server).rot, forgetful)},
		{"store-rot-events", onStore((*server).rotEvents, forgetful)},
		{"store-old-disk", onStore((*server).rollBack, forgetful, rolledBack)},
		{"voter-power-loss", onBroker(func(b *brokerNode, _ time.Duration) { b.Disk.PowerLossAt(1 + b.run.rand.IntN(24)) })},
		{"cut-store", cutStore},
		{"restock", restock},
		{"restock", restock},
		{"blackout", blackout},
	}
	// The survivors of a disaster must be whole.
	if !p.has("disaster") {
		aimed = append(aimed, fault{"stores-wiped-in-turn", wipeInTurn})
	}
	p.faults = append(some(r, p.faults, 0.3), some(r, aimed, 0.4)...)
	if i := slices.IndexFunc(p.characters, func(c character) bool { return c != sound }); i >= 0 && p.has("stores-wiped-in-turn") && r.IntN(2) == 0 {
		p.characters[i] = sound // to leave room among the f
	}
	// No other fault may take the store's sibling, or another sound member's copy.
	if !p.has("disaster") && !p.has("restock") && !p.has("stores-wiped-in-turn") {
		p.faults = append(p.faults, fault{"store-fails-for-good", failForGood})
	}
	p.storm, p.faultGap, p.rowGap = max(p.storm, 5*time.Second), p.faultGap/3, p.rowGap/2
}

// onStore is onBroker for one of its stores, or for a voter that has none.
func onStore(strike func(*server, time.Duration), characters ...character) func(*run, time.Duration) string {
	return aim(func(b *brokerNode) *server {
		servers := b.servers()
		return pick(b.run.rand, servers[min(1, len(servers)-1):])
	}, strike, characters)
}

// failForGood has one store of a sound member die, freeze or stay full, once a run. All history has f+1
// honest copies, so that may come on top of f faulty members, and the quorum may then rest on its sibling.
func failForGood(r *run, _ time.Duration) string {
	stores := pick(r.rand, r.soundBrokers()).keptStores()
	if r.result.Fired["store-fails-for-good"] > 0 || len(stores) < 2 {
		return ""
	}
	s := pick(r.rand, stores)
	if r.rand.IntN(2) == 0 || !s.alive() {
		s.perish()
		return s.Address
	}
	s.staysFull = true
	s.fillDisk(0)
	return s.Address + ", which is full"
}

// wipeInTurn makes a sound member one of the f, if there is room for one, until it says that it is whole
// again. So in the end more than f may have lost what they once had.
func wipeInTurn(r *run, lasts time.Duration) string {
	sound := r.soundBrokers()
	b := pick(r.rand, sound)
	full := len(r.plan.characters)-len(sound) >= r.keys.Cluster.Faulty()
	if full || len(b.keptStores()) == 0 || slices.ContainsFunc(sound, func(b *brokerNode) bool { return b.refilling }) {
		return ""
	}
	s, wiped := pick(r.rand, b.keptStores()), r.Elapsed()
	s.wipe(min(lasts, time.Second))
	b.refilling = true
	var watch func()
	watch = func() {
		// A store that has started since, and serves, has shown its voter the empty disk.
		back := s.gone || s.alive() && s.restarted >= wiped && s.store.Serving()
		if b.refilling = !back || b.unsettled(0) != nil || b.process.Frozen(); b.refilling {
			r.After(superviseEvery, watch)
		}
	}
	watch()
	return s.Address
}
