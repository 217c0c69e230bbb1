package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const (
	// One seed in unsplitOneIn starts with no store at any member.
	unsplitOneIn = 3
	maxStores    = 3
)

// storeNode is a store's machine. It is gone once it has died for good, or has been drained.
type storeNode struct {
	*server
	store *broker.Store // the last that started, or nil: its voter may still show it after a restart has failed
}

// drawStores must follow all that settles the plan's rules, members and faults.
func (p *plan) drawStores(r *rand.Rand) {
	p.stores = make([]int, len(p.characters))
	if r.IntN(unsplitOneIn) > 0 {
		for id := range p.stores {
			if p.flood == nil {
				p.stores[id] = r.IntN(maxStores + 1)
			} else if p.flood.atStore {
				p.stores[id] = 1
			}
		}
		if len(p.faults) > 0 && !p.jumps && r.IntN(storeStormOneIn) == 0 {
			p.aimAtStores(r)
		}
	}
}

func (b *brokerNode) addStore(address string) {
	s := &storeNode{}
	s.server = b.run.newServer(b, address, b.credential, s.start)
	if s.cluster, s.chain = b.cluster, b.chain; b.run.plan.topics != nil {
		s.Disk.SetCapacity(smallDisk)
	}
	b.stores = append(b.stores, s)
	s.backUp()
}

func (s *storeNode) start(p *simhost.Process, trust *identity.Trust) {
	config := s.config(p, trust)
	s.corrupt(&config)
	s.exposeToJumps(&config)
	s.watchFiling(&config)
	store, err := broker.StartStore(config, s.Address)
	if err != nil {
		s.stopped(p, err)
		return
	}
	s.store = store
}

func (b *brokerNode) keptStores() []*storeNode {
	return slices.DeleteFunc(slices.Clone(b.stores), func(s *storeNode) bool { return s.gone })
}

// servers returns the voter, and then the stores that are not gone.
func (b *brokerNode) servers() []*server {
	servers := []*server{b.server}
	for _, s := range b.keptStores() {
		servers = append(servers, s.server)
	}
	return servers
}

func (r *run) servers() (servers []*server) {
	for _, b := range r.brokers {
		servers = append(servers, b.servers()...)
	}
	return servers
}

// front is the server that answers a channel, if the member has at most one store.
func (b *brokerNode) front(ch transport.Channel) *server {
	if ch.AtStores && len(b.stores) > 0 {
		return b.stores[0].server
	}
	return b.server
}

func (b *brokerNode) listed() []string { return b.run.exported.Cluster().Stores(b.member) }

// lost reports whether the voter has died for good, or all its listed stores have.
func (b *brokerNode) lost() bool {
	dead := func(address string) bool {
		return slices.ContainsFunc(b.stores, func(s *storeNode) bool { return s.Address == address && s.gone })
	}
	listed := b.listed()
	return b.gone || len(listed) > 0 && !slices.ContainsFunc(listed, func(address string) bool { return !dead(address) })
}

// restock has the members vote for another list of stores for one of them. Each new address is used once.
func restock(r *run, _ time.Duration) string {
	b := r.brokers[r.rand.IntN(len(r.plan.characters))]
	stores := some(r.rand, b.listed(), pick(r.rand, []float64{0, 0.6, 0.6, 1}))
	for range min(r.rand.IntN(3), maxStores-len(stores)) {
		stores = append(stores, identitytest.StoreAddress(b.member, maxStores+b.restocked))
		b.restocked++
	}
	next := r.nextConfig()
	identity.SetStores(next.Members[b.member], stores...)
	r.propose(next)
	return fmt.Sprint(b.Address, " to ", stores)
}

// tendStores plays the operator, who starts each store that is listed, and throws one away as soon as the manual allows.
func (b *brokerNode) tendStores() {
	for _, address := range b.listed() {
		if !slices.ContainsFunc(b.stores, func(s *storeNode) bool { return s.Address == address }) {
			b.addStore(address)
			b.run.result.Fired["store-added"]++
		}
	}
	for _, s := range b.keptStores() {
		if slices.Contains(b.listed(), s.Address) || !b.alive() || b.process.Frozen() {
			continue
		}
		if status := b.broker.Status(); s.shownAs(status, wire.StoreCondition_UNLISTED) && status.MissingBlocks == 0 && status.State == wire.BrokerStatus_VOTING {
			b.run.log.Warn("drained", "where", s.Address)
			b.run.result.Fired["store-drained"]++
			s.gone = true
			s.kill()
			s.checkDrained()
		}
	}
}

// checkDrained fails the run if a sound member has lost anything with the store.
func (s *storeNode) checkDrained() {
	b, r := s.of, s.run
	if b.character != sound || b.jumps.damaged || b.diskReplaced || b.refilling {
		return
	}
	if r.plan.retention == ampleRetention {
		b.checkWhole()
	}
	kept, err := b.openKept()
	if err != nil {
		r.violate(StaysUp, "%s could not start again: %v", b.Address, err)
		return
	}
	passed := b.passedBy(kept.Dir)
	for _, ref := range s.store.Folder.Loose() {
		reported := r.witness.holders[slot{ref.Stream, ref.Number}]&(1<<b.id) != 0
		if _, err := kept.Bundles.Read(ref); err != nil && reported && !passed(ref) && ref.Number < r.witness.next[ref.Stream] {
			r.violate(KnowsItsGaps, "%s was said to be drained, and had its member's only copy of bundle %d of stream %d", s.Address, ref.Number, ref.Stream)
		}
	}
}

func (s *storeNode) shownAs(status *wire.BrokerStatus, state wire.StoreCondition_State) bool {
	return slices.ContainsFunc(status.Stores, func(c *wire.StoreCondition) bool { return c.Address == s.Address && c.State == state })
}

// storesUnsettled says what an honest member's stores have yet to do in the calm.
func (b *brokerNode) storesUnsettled(status *wire.BrokerStatus) error {
	for _, s := range b.keptStores() {
		shown := s.shownAs(status, wire.StoreCondition_SERVING) || s.staysFull && s.shownAs(status, wire.StoreCondition_FULL)
		if !s.alive() || !shown || !s.store.Serving() {
			return fmt.Errorf("%s neither serves nor has been drained: its voter lacks %d blocks, and has %v", s.Address, status.MissingBlocks, status.Stores)
		}
	}
	return nil
}

// uncounted reports whether a store is away, set aside or unlisted.
func uncounted(c *wire.StoreCondition) bool {
	return c.State == wire.StoreCondition_UNREACHABLE || c.State == wire.StoreCondition_UNLISTED
}

// connections is the same for as long as the same stores count.
func connections(status *wire.BrokerStatus) (text string) {
	for _, c := range status.GetStores() {
		text += fmt.Sprint(c.Id, uncounted(c))
	}
	return text
}

// cutStore parts one store from its voter, its siblings, or all outside its member.
func cutStore(r *run, lasts time.Duration) string {
	b := pick(r.rand, r.brokers)
	own := b.servers()
	if len(own) == 1 {
		return ""
	}
	s, from := pick(r.rand, own[1:]), pick(r.rand, []string{"its voter", "its siblings", "all others"})
	for _, n := range r.nodes() {
		i := slices.IndexFunc(own, func(s *server) bool { return s.node == n })
		if from == "its voter" && i == 0 || from == "its siblings" && i > 0 || from == "all others" && i < 0 {
			r.Cut(s.Machine, n.Machine)
			r.Cut(n.Machine, s.Machine)
		}
	}
	r.undoAfter(lasts, r.Heal)
	return s.Address + " from " + from
}
