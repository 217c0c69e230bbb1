package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// brokerNode is a voter's machine, and its stores'.
type brokerNode struct {
	*server
	stores    []*storeNode // gone ones too
	restocked int          // addresses that have been proposed
	id        wire.Seat
	member    wire.MemberID
	character character
	notary    *identity.Notary
	stolen    *identity.Notary // the last of its keys that was
	broker    *broker.Broker   // nil until it has started

	dieAfterVote bool
	diskReplaced bool   // by a disaster
	leftOut      bool   // by the last plan, and still on the folder that it had then
	refilling    bool   // since one of its stores was wiped in its turn
	silent       bool   // toward other brokers, for good
	sealing      string // one of sealLies, or empty

	jumps     jumpFaults
	custody   custody
	unnoticed map[*simhost.Disk]simhost.Snapshot // what a wiped store had synced, until the voter sees it go
}

func (r *run) addBrokers() {
	for id := range r.plan.characters {
		r.addBroker(wire.Seat(id))
	}
	for id, c := range r.plan.characters {
		if c == twinned {
			r.addBroker(wire.Seat(id))
		}
	}
}

func (r *run) addBroker(id wire.Seat) {
	member := r.plan.member(int(id))
	b := &brokerNode{id: id, member: member, character: r.plan.characters[id], notary: r.keys.Notary(id)}
	b.server = r.newServer(b, r.keys.Cluster.Member(member).Address, r.keys.Credential(member, identity.Broker), b.start)
	if err := datadir.Create(b.Disk.Mount(), r.keys.Cluster.ID, member); err != nil {
		r.violate(StaysUp, "%s: %v", b.Address, err)
	}
	r.brokers = append(r.brokers, b)
	b.backUp()
	for _, address := range r.keys.Cluster.Stores(member) {
		b.addStore(address)
	}
	b.operate()
	if r.keys.Cluster.Broker(id) == nil {
		for _, s := range b.servers() {
			s.perish()
		}
	} else if b.character == doomed {
		r.After(time.Duration(r.rand.Int64N(int64(r.plan.storm))), b.perish)
	}
}

// addBrokerOf starts a newcomer's, on empty disks and with the last export.
func (r *run) addBrokerOf(member wire.MemberID, c character) *brokerNode {
	cluster := r.exported.Cluster()
	seat, _ := cluster.Roster().PlaceOf(member)
	b := &brokerNode{id: seat, member: member, character: c, notary: r.keys.NotaryIn(cluster, seat)}
	b.server = r.newServer(b, cluster.Member(member).Address, r.keys.In(cluster).Credential(member, identity.Broker), b.start)
	if r.brokers = append(r.brokers, b); c == lying {
		r.witness.hostile |= 1 << seat
	}
	for _, address := range cluster.Stores(member) {
		b.addStore(address)
	}
	for _, s := range b.servers() {
		s.takeFile()
	}
	return b
}

// perish takes for good the voter, some of its stores, or all.
func (b *brokerNode) perish() {
	doomed := some(b.run.rand, b.servers(), pick(b.run.rand, []float64{0, 0.5, 1}))
	if len(doomed) == 0 {
		doomed = []*server{pick(b.run.rand, b.servers())}
	}
	for _, s := range doomed {
		s.perish()
	}
}

func (b *brokerNode) start(p *simhost.Process, trust *identity.Trust) {
	r := b.run
	r.upgrade.build(b, trust)
	config := b.config(p, trust)
	config.Network = r.witness.watch(b, p.Network)
	b.corrupt(&config)
	b.exposeToTheft(&config)
	b.exposeToJumps(&config)
	b.watchCustody(p)
	var err error
	if b.broker, err = broker.Start(config); err != nil {
		b.stopped(p, err)
	}
}

// resign is an orderly restart.
func (b *brokerNode) resign(lasts time.Duration) {
	if b.alive() {
		b.broker.Resign()
		b.run.undoAfter(lasts, b.process.Kill)
	}
}

func (b *brokerNode) restoreMarked(backup simhost.Snapshot) {
	b.Disk.Restore(backup)
	s, err := b.open(b.Disk.Mount())
	if err == nil {
		err = s.Votes.SetMustRejoin(true)
	}
	if err != nil {
		b.Disk.Wipe() // the other way that the operator has
	}
}

func drawLies(r *rand.Rand) []string {
	names := liar.Names()
	r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if names = names[:1+r.IntN(4)]; r.IntN(4) == 0 && !slices.Contains(names, "garble") {
		names[0] = "garble" // it has the most ways to go
	}
	return names
}

// restartUnderLiar ends a storm in which liars have lies to tell as leaders. Leaders are killed until a liar leads, and
// then a sound broker restarts. No later fault can do the honest brokers' work of replacing that liar.
func (r *run) restartUnderLiar() {
	leaders := func(lie string) bool {
		return slices.Contains([]string{"deny-voting", "censor", "pad-blocks", "replay-reports"}, lie)
	}
	if len(r.plan.gang()) == 0 || !slices.ContainsFunc(r.plan.lies, leaders) {
		return
	}
	for _, b := range r.brokers {
		b.keepDown(0)
	}
	for range r.keys.Cluster.Seats() {
		r.wait(time.Second)
		if leader := r.leader(); leader.character != lying {
			leader.kill()
			continue
		}
		pick(r.rand, r.soundBrokers()).kill()
		r.result.Fired["restart-under-liar"]++
		return
	}
}
