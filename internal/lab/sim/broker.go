package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// ampleDisk is more room than any run needs.
const ampleDisk = 1 << 40

// brokerNode is a broker's machine.
type brokerNode struct {
	*node
	id        wire.MemberID
	character character
	notary    *identity.Notary
	stolen    *identity.Notary // the last of its keys that was
	broker    *broker.Broker   // nil until it has started
	backups   []simhost.Snapshot

	dieAfterVote, syncMayFail bool
	silent                    bool // toward other brokers, for good

	jumps   jumpFaults
	custody custody
}

func (r *run) addBrokers() {
	for id := range r.plan.characters {
		r.addBroker(wire.MemberID(id))
	}
	for id, c := range r.plan.characters {
		if c == twinned {
			r.addBroker(wire.MemberID(id))
		}
	}
}

func (r *run) addBroker(id wire.MemberID) {
	b := &brokerNode{id: id, character: r.plan.characters[id], notary: r.keys.Notary(id)}
	b.node = r.newNode(r.keys.Cluster.Member(id).Address, r.keys.Credential(id, identity.Broker), b.start)
	b.SyncTime = r.plan.syncTime
	if err := datadir.Create(b.Disk.Mount(), r.keys.Cluster.ID, id); err != nil {
		r.violate(StaysUp, "%s: %v", b.Address, err)
	}
	r.brokers = append(r.brokers, b)
	b.backUp()
	b.operate()
	if b.character == doomed {
		r.After(time.Duration(r.rand.Int64N(int64(r.plan.storm))), b.perish)
	}
}

func (b *brokerNode) perish() {
	r := b.run
	r.log.Warn("fault", "kind", "death", "where", b.Address)
	r.result.Fired["death"]++
	b.gone = true
	if b.alive() {
		pick(r.rand, []func(){b.kill, b.PowerLoss, b.process.Freeze})()
	}
}

func (b *brokerNode) backUp() {
	if b.character != sound && b.character != doomed && !b.run.calm {
		b.backups = append(b.backups, b.Disk.Snapshot())
		b.run.After(between(b.run.rand, 200*time.Millisecond, 2*time.Second), b.backUp)
	}
}

func (b *brokerNode) start(p *simhost.Process, trust *identity.Trust) {
	r := b.run
	r.upgrade.build(b, trust)
	config := broker.Config{
		Loop: p.Loop, Network: r.witness.watch(b, p.Network), Disk: p.Disk, Log: p.Log,
		Genesis: r.keys.Cluster, Trust: trust, Credential: b.credential, Notary: b.notary,
		CacheBytes: r.plan.cacheBytes, Fatal: func(err error) { b.stopped(p, err) },
	}
	if b.character == lying {
		config.Network, config.Disk = liar.Wrap(liar.Config{
			Loop: p.Loop, Network: config.Network, Disk: p.Disk, Trust: trust, Credential: b.credential, Notary: b.notary,
			Lies: r.plan.lies, Gang: r.plan.gang(), Tally: &r.lies,
			Active: func() bool { return r.Elapsed() >= r.plan.honestFor },
		})
	}
	b.exposeToTheft(&config)
	b.exposeToJumps(&config)
	var err error
	if b.broker, err = broker.Start(config); err != nil {
		b.stopped(p, err)
	}
}

// stopped judges why a broker gave up.
func (b *brokerNode) stopped(p *simhost.Process, err error) {
	if !p.Alive() {
		return // it saw its own power fail
	}
	p.Log.Warn("stopped", "error", err)
	p.Kill()
	b.keepDown(superviseEvery)
	switch {
	case b.syncMayFail && errors.Is(err, syscall.EIO):
	case b.run.upgrade.leftBehind(b, err):
	case b.character != lying:
		b.run.violate(StaysUp, "%s stopped: %v", b.Address, err)
	}
}

// resign is an orderly restart.
func (b *brokerNode) resign(lasts time.Duration) {
	if b.alive() {
		b.broker.Resign()
		b.run.undoAfter(lasts, b.process.Kill)
	}
}

func (b *brokerNode) failSync() {
	b.syncMayFail = true
	b.Disk.FailSyncAt(1 + b.run.rand.IntN(6))
}

func (b *brokerNode) fillDisk(lasts time.Duration) {
	free, total, err := b.Disk.Mount().Space()
	if err == nil && b.alive() {
		b.Disk.SetCapacity(total - free + b.run.rand.Int64N(1<<b.run.rand.IntN(22)))
		b.run.undoAfter(lasts, func() { b.Disk.SetCapacity(ampleDisk) })
	}
}

func (b *brokerNode) rot(time.Duration) {
	b.run.log.Info("flipped a bit", "file", b.Disk.Rot())
	if b.run.rand.IntN(2) == 0 {
		b.kill()
	}
}

// rollBack puts an old copy of the disk in place. An honest operator marks it.
func (b *brokerNode) rollBack(lasts time.Duration) {
	if backup := pick(b.run.rand, b.backups); b.character == forgetful {
		b.restoreMarked(backup)
	} else {
		b.Disk.Restore(backup)
	}
	b.keepDown(lasts)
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

func (b *brokerNode) open(folder disk.FS) (*datadir.Dir, error) {
	return datadir.Open(folder, b.run.keys.Cluster.ID, b.id)
}

// openCopy opens a snapshot of its disk, and leaves the disk alone.
func (b *brokerNode) openCopy(snapshot simhost.Snapshot) (*datadir.Dir, error) {
	scratch := simhost.NewDisk(0)
	scratch.Restore(snapshot)
	return b.open(scratch.Mount())
}

func drawLies(r *rand.Rand) []string {
	names := liar.Names()
	r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if names = names[:1+r.IntN(4)]; r.IntN(4) == 0 && !slices.Contains(names, "garble") {
		names[0] = "garble" // it has the most ways to go
	}
	return names
}
