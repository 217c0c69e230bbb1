package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const (
	// NeverReused says that no worker id, and no epoch of a lane, is given out twice.
	NeverReused check.Promise = "never-reused"
	// LossIsTold says that a client that saw blocks which a recovery gave up stops with
	// ErrHistoryLost, and is given no event of the new history.
	LossIsTold check.Promise = "loss-is-told"
)

// One seed in outliveEvery is of a recovery that loses blocks, which most other checks cannot allow.
const outliveEvery = 50

// outliving is what the consumers of such a seed have been told.
type outliving struct {
	*run
	workers map[wire.WorkerID]bool
	epochs  map[check.Owner]bool
	// old is the consumers' processes that ran at the loss, and have yet to say so.
	old      map[*simhost.Process]bool
	lostRows int            // those from this one on are in no block from before the loss
	handled  map[rowID]bool // by workers that started after it
	// The rows from backedUp on are in no backup, so what the sessions before a loss wrote of them is given up.
	backedUp     int
	lostSessions map[wire.SessionID]bool
}

func (r *run) planLoss() {
	r.plan = drawPlan(r.rand)
	p := &r.plan
	for id, c := range p.characters {
		if c != lying {
			p.characters[id] = sound
		}
	}
	p.faults, p.flood, p.topics, p.jumps, p.storm, p.rowsAtOnce, p.sizeBits = nil, nil, nil, false, time.Hour, 6, 12
	p.retention = ampleRetention
	p.drawStores(r.rand)
	if r.result.Seed/outliveEvery%2 == 1 {
		p.spoolBytes, p.absent = pick(r.rand, []int64{8 << 10, 1 << 20}), true
	}
	r.upgrade, r.result.Plan = &upgrade{run: r, done: true}, "a recovery from old backups: "+p.String()
}

// addAbsentGroup adds one that never has a worker, so that spools keep all of the topic.
func (p *plan) addAbsentGroup(c *wire.Cluster) {
	if p.absent {
		c.Groups = append(c.Groups, &wire.Group{Name: "absent", Topic: c.Groups[0].Topic, Members: c.Groups[0].Members})
	}
}

// outliveLoss puts every broker back on an old backup, twice, while all clients go on running. Beside an
// absent group the stores do too, with the lost events in their spools.
func (r *run) outliveLoss() {
	r.buildServers(r.plan.keys())
	r.addOutbox(0)
	o := &outliving{run: r, workers: map[wire.WorkerID]bool{}, epochs: map[check.Owner]bool{}, handled: map[rowID]bool{}, lostSessions: map[wire.SessionID]bool{}}
	consumers := o.addConsumers()

	o.await("the first rows", func() bool { return r.outboxes[0].stored > 0 })
	var backups []simhost.Snapshot
	for _, s := range r.servers() {
		backups = append(backups, s.Disk.Snapshot())
	}
	o.backedUp = len(r.outboxes[0].rows)
	// A worker is replaced, so that the lost blocks give out ids and epochs.
	consumers[0].kill()
	joined, stored := len(o.workers), r.outboxes[0].stored
	o.await("blocks to lose", func() bool { return len(o.workers) > joined && r.outboxes[0].stored > stored })
	r.wait(between(r.rand, 3*time.Second, 6*time.Second))

	r.witness.retired = true
	(&rescuer{run: r, admin: r.steadyClient("rescuer", r.keys.Credential(0, identity.Admin))}).watch()
	o.lose(backups, consumers)
	// The same backups again, which know nothing of the first recovery or of what it gave out.
	r.wait(3 * time.Second)
	o.lose(backups, consumers)
}

// lose restores the backups, and waits until the clients that were running have given way to new ones.
func (o *outliving) lose(backups []simhost.Snapshot, consumers []*node) {
	r, outbox := o.run, o.outboxes[0]
	o.old, o.lostRows = map[*simhost.Process]bool{}, len(outbox.rows)
	session := outbox.sessions[len(outbox.sessions)-1]
	r.result.Fired["lossy-recovery"]++
	for _, n := range consumers {
		if o.old[n.process] = true; r.plan.absent {
			n.keepDown(time.Hour)
		}
	}
	for _, s := range outbox.sessions {
		o.lostSessions[s.producer.Session()] = true
	}
	for i, s := range r.servers() {
		if s.of.diskReplaced = true; s == s.of.server {
			s.of.restoreMarked(backups[i])
		} else if !r.plan.absent {
			s.Disk.Restore(backups[i])
		}
	}
	o.await("every consumer to say that its history is lost", func() bool { return len(o.old) == 0 })
	if r.plan.absent && !r.calm { // so that the new consumers are late for the offsets that were lost
		o.await("the lost rows to be appended again", func() bool { return outbox.sessions[len(outbox.sessions)-1] != session && outbox.stored > o.lostRows })
		r.wait(spoolsEmptyIn)
	}

	r.endFaults()
	outbox.grow()
	last := rowID{row: len(outbox.rows) - 1}
	o.await("a new worker to get the last row", func() bool { return o.handled[last] })
	if err := session.err; !errors.Is(err, client.ErrHistoryLost) {
		r.violate(LossIsTold, "the producer that ran at the loss ended with %v", err)
	}
}

func (o *outliving) await(what string, done func() bool) {
	if !o.runUntil(2*calmLimit, done) {
		o.violate(Progress, "still waiting for %s", what)
	}
}

func (o *outliving) addConsumers() []*node {
	first := len(o.clients)
	for i := range o.plan.workers {
		o.addClient(fmt.Sprint("worker-", i), identity.Worker, o.work)
	}
	o.addClient("reader", identity.Reader, o.read)
	return slices.Clone(o.clients[first:])
}

func (o *outliving) work(n *node, c *client.Client) {
	process := n.process
	observer := worker.Observer{
		Joined: func(id wire.WorkerID) {
			if o.workers[id] {
				o.violate(NeverReused, "a second worker has the id %d", id)
			}
			o.workers[id] = true
		},
		Granted: func(l *worker.Lane) {
			epoch := check.Owner{Lane: l.Number, Epoch: l.Epoch}
			if o.epochs[epoch] {
				o.violate(NeverReused, "lane %d has a second owner in epoch %d", l.Number, l.Epoch)
			}
			o.epochs[epoch] = true
		},
		Stopped: func(err error) { o.stopped(process, err) },
	}
	config := worker.Config{Client: c, Group: identitytest.Group, Name: n.Address, Observer: observer}
	worker.Run(config, 1, func(call worker.Call, done func(error)) func(wire.Cause) {
		for _, id := range o.given(process, call.Events) {
			o.handled[id] = o.old != nil
		}
		c.Loop.Post(func() { done(nil) })
		return nil
	})
}

func (o *outliving) read(n *node, c *client.Client) {
	process := n.process
	take := func(_ uint32, _ uint64, events []fetch.Event) { o.given(process, events) }
	o.follow(c, identitytest.TopicID, take, func(err error) { o.stopped(process, err) }).Open(fetch.SoleStrand(o.rand.Uint32N(o.plan.lanes)), 0, 0)
}

func (o *outliving) given(process *simhost.Process, events []fetch.Event) (rows []rowID) {
	for _, e := range events {
		key, _ := e.Event.KeyValue()
		id := parseRowID(key)
		if rows = append(rows, id); o.old[process] && id.row >= o.lostRows {
			o.violate(LossIsTold, "a consumer that saw lost blocks was given row %d, of the new history", id.row)
		}
		if !o.old[process] && o.lostSessions[e.Origin.Producer] && id.row >= o.backedUp {
			o.violate(OnlyACache, "a consumer that began after a recovery was given row %d, of the history that it gave up", id.row)
		}
	}
	return rows
}

func (o *outliving) stopped(process *simhost.Process, err error) {
	if o.old[process] != errors.Is(err, client.ErrHistoryLost) {
		o.violate(LossIsTold, "a consumer stopped with %v; it ran at the loss: %v", err, o.old[process])
	}
	delete(o.old, process)
	process.Kill()
}
