package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/check"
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
			s.dismiss()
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
		ordered := ref.Number < r.witness.next[ref.Stream] && !r.witness.lostToTwin(ref)
		if _, err := kept.Bundles.Read(ref); err != nil && reported && !passed(ref) && ordered {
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

// FiledAfterCheckpoint says that a store files a chapter only once its voter would find that after a power loss.
const FiledAfterCheckpoint check.Promise = "filed-after-checkpoint"

func (s *storeNode) watchFiling(config *broker.Config) {
	b := s.of
	if b.character != sound {
		return
	}
	config.Disk = watchedDisk{config.Disk, func(_, to string) {
		var after, height uint64
		if !named(to, "places-%d-%d", &after, &height) || b.diskReplaced {
			return
		}
		// A chapter that a jump brings may come before its checkpoint, and an old one may have gone since.
		if !slices.ContainsFunc(b.Disk.SyncedNames(), func(name string) bool {
			var checkpoint uint64
			return named(name, "checkpoint-%d", &checkpoint) && checkpoint >= height || name == fmt.Sprintf("chapter-%d-%d", after, height)
		}) {
			s.run.violate(FiledAfterCheckpoint, "%s filed the chapter at height %d, which its voter has not synced", s.Address, height)
		}
	}}
}

// OwnKeyOnly says that what passes between a voter and its stores is closed to other members.
const OwnKeyOnly check.Promise = "own-key-only"

var innerChannels = []string{"tallylog/store-", "tallylog/pass/", "tallylog/home/", "tallylog/rows/"}

// liarsNetwork fails the run if another member answers a liar on an inner channel.
func (b *brokerNode) liarsNetwork(network transport.Network) transport.Network {
	return tapped(network, nil, func(name string, c transport.Conn, open transport.Opener) transport.Handler {
		handler := open(c)
		if c.Peer().Member != b.member && slices.ContainsFunc(innerChannels, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			handler.Receive = func(transport.Frame) (func(), error) {
				b.run.violate(OwnKeyOnly, "member %d has answered member %d on %s", c.Peer().Member, b.member, name)
				return nil, errInjected
			}
		}
		return handler
	})
}
