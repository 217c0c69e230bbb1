package sim

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const (
	// KeptUntilTold says that a store keeps a bundle that may yet be ordered, whatever becomes of its voter.
	KeptUntilTold check.Promise = "kept-until-told"
	// TakenBack says that a voter takes back its reports of what a lost store held.
	TakenBack check.Promise = "taken-back"
)

const strandOneIn = 8

// strand follows the calm of some seeds. A relay gives one bundle to a single member, so that it is
// reported and never ordered. The member's voter loses power, and then its store loses its disk.
// Every honest member is whole by now, so that is no more than they can bear.
func (r *run) strand() {
	fit := slices.DeleteFunc(r.soundBrokers(), func(b *brokerNode) bool { return len(b.keptStores()) == 0 })
	if r.failed() || !r.plan.strand || len(fit) == 0 {
		return
	}
	b := pick(r.rand, fit)
	r.log.Warn("stranding a bundle", "where", b.Address)
	r.result.Fired["stranded-bundle"]++
	earlier := r.witness.recovered
	holder, ref := b.takeStray()
	if r.failed() {
		return
	}

	// A recovery closes every older stream, so the bundle must be kept only until then. A leader may also propose
	// it as an eager one. Others then pull and report it, so it is ordered even if that block is not.
	w, keptUntilClosed := r.witness, false
	ordered := func() bool { return w.next[ref.Stream] > ref.Number }
	kept := func() bool { return keptUntilClosed || ordered() || holder.alive() && holder.store.Folder.Has(ref) }
	closed := func() bool { return w.recovered > earlier && uint64(ref.Stream) <= w.recovered }
	w.onRecovery = func() { keptUntilClosed = closed() && kept() }
	w.onRecovery()

	b.PowerLoss()
	r.runUntil(between(r.rand, time.Second, 5*time.Second), func() bool { return false })
	r.observer.finishAgain()
	if !holder.alive() || holder.gone {
		return // a late vote has drained it
	}
	if !kept() {
		r.violate(KeptUntilTold, "%s has dropped a bundle that its voter reported", holder.Address)
	}

	at := slot{ref.Stream, ref.Number}
	// A report that is older than the voter's last rejoin, or than a recovery, counts no more.
	counts := func() bool {
		return !closed() && !ordered() && w.lastReported[at][b.id] >= w.rejoinedAt[uint32(b.id)]
	}
	r.runUntil(time.Second, counts)
	holder.wipeUnnoticed(5 * time.Second)
	if !r.runUntil(calmLimit, func() bool { return !counts() }) {
		r.violate(TakenBack, "%s has lost a bundle, and its voter's report at height %d still counts", holder.Address, w.lastReported[at][b.id])
	}
	r.observer.finishAgain()
}

// wipeUnnoticed wipes the disk and lets time pass. For as long as the voter shows the
// connection from before the wipe, it may rightly report what the store had synced.
func (s *storeNode) wipeUnnoticed(wait time.Duration) {
	b := s.of
	connected := func(id uint32) bool {
		return b.alive() && slices.ContainsFunc(b.broker.Status().Stores, func(c *wire.StoreCondition) bool {
			return c.Id == id && c.Address == s.Address && c.State != wire.StoreCondition_UNREACHABLE
		})
	}
	var id uint32
	for _, c := range b.broker.Status().Stores {
		if c.Address == s.Address && connected(c.Id) {
			id, b.unnoticed = c.Id, map[*simhost.Disk]simhost.Snapshot{s.Disk: s.Disk.Synced()}
		}
	}
	s.Disk.Wipe()
	s.run.runUntil(wait, func() bool {
		if b.unnoticed != nil && !connected(id) {
			b.unnoticed = nil
		}
		return false
	})
	b.unnoticed = nil
}

// synced copies what a disk has synced, as far as the voter can know.
func (b *brokerNode) synced(d *simhost.Disk) simhost.Snapshot {
	if before, wiped := b.unnoticed[d]; wiped {
		return before
	}
	return d.Synced()
}

// takeStray returns once the member has reported a bundle that no other has. Its relay is then dead.
func (b *brokerNode) takeStray() (holder *storeNode, ref batch.Ref) {
	r := b.run
	c, process := r.steadyProcess("stray", r.exported.Cluster(), r.keys.Credential(b.member, identity.Clients|identity.Relay))
	defer process.Kill()
	f, sent := &flooder{Client: c, run: r, process: process, member: b.member, seat: b.id}, false
	stream := f.openStream("stray:1", []*brokerNode{b}, func() []*batch.Batch {
		if sent {
			return nil
		}
		sent = true
		return []*batch.Batch{f.batch(0, 1)}
	})
	reported := func() bool { return r.witness.holders[slot{stream.packer.Stream, 0}]&(1<<b.id) != 0 }
	if !r.runUntil(calmLimit, reported) {
		r.violate(Progress, "%s never reported a new stream's bundle", b.Address)
		return nil, ref
	}
	for _, s := range b.keptStores() {
		for _, ref := range s.store.Folder.Loose() {
			if ref.Stream == stream.packer.Stream {
				return s, ref
			}
		}
	}
	r.violate(SyncedFirst, "%s reported a bundle that none of its stores has", b.Address)
	return nil, ref
}

const (
	ordealOneIn = 8
	// ordealDeadlines is for how many of its requests' deadlines a client may go unanswered.
	ordealDeadlines = 12
)

// ordeal follows the calm of some seeds. Unlike a storm's faults it outlasts every timeout,
// and requests must be executed all the same.
type ordeal struct {
	name string
	play func(*run)
}

var ordeals = []ordeal{{"long-pause", (*run).pauseWithRequestOut}, {"slow-quorum", (*run).slowQuorum}}

func (r *run) ordeal() {
	if o := r.plan.ordeal; o != nil && !r.failed() {
		r.log.Warn("ordeal", "kind", o.name)
		r.result.Fired[o.name]++
		o.play(r)
	}
}

// pauseWithRequestOut freezes a client for longer than requests live, while replies are on their way.
func (r *run) pauseWithRequestOut() {
	c, process := r.steadyProcess("sleeper", r.exported.Cluster(), r.keys.Credential(0, identity.Clients))
	defer process.Kill()
	r.awaitRequest(c, requestDeadline, "a new client")
	c.Submit(pingRequest(), requestDeadline, func(*wire.Result, error) {})
	process.Freeze()
	r.wait(between(r.rand, 12*time.Second, 20*time.Second))
	process.Thaw()
	r.wait(time.Second)
	r.awaitRequest(c, requestDeadline, "a client that was paused")
}

// slowQuorum has f brokers answer pings and complain but cast no other vote, while one of the rest syncs slowly.
func (r *run) slowQuorum() {
	c, process := r.steadyProcess("waiter", r.exported.Cluster(), r.keys.Credential(0, identity.Clients))
	defer process.Kill()
	w, voters := r.witness, r.soundBrokers()
	r.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	voters = voters[:min(len(voters), r.keys.Cluster.Quorum())]
	w.spared = 0
	for _, b := range r.brokers {
		if !slices.Contains(voters, b) {
			w.abstaining |= 1 << b.id
		}
	}
	extra := between(r.rand, 300*time.Millisecond, time.Second)
	voters[0].SyncTime += extra
	r.wait(time.Second)
	r.awaitRequest(c, 6*requestDeadline, "a client beside a slow disk and brokers that do not vote")
	voters[0].SyncTime -= extra
	w.abstaining = 0
}

// awaitRequest has a client make one request after another, until one is executed.
func (r *run) awaitRequest(c *client.Client, deadline time.Duration, who string) {
	var try func()
	var last error
	executed := false
	try = func() {
		c.Submit(pingRequest(), deadline, func(_ *wire.Result, err error) {
			if last, executed = err, err == nil; !executed {
				c.Loop.After(observeCalmEvery, try)
			}
		})
	}
	c.Loop.Post(try)
	if !r.runUntil(ordealDeadlines*deadline, func() bool { return executed }) && !r.failed() {
		r.violate(Progress, "%s has no request executed: %v", who, last)
	}
}

func pingRequest() *wire.Request { return &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}} }
