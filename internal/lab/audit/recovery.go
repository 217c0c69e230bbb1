package audit

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// wayBack is how a state of the cluster is saved, how its servers are stopped later, and how they start on that state.
type wayBack struct{ save, lose, restore step }

// fromCopies takes each voter back to a marked copy of its own folder, and leaves the stores running.
func (r *run) fromCopies() wayBack {
	voters := r.nodes[broker]
	return wayBack{
		save:    steps(toEach(voters, (*node).kill), toEach(voters, func(n *node) error { return n.withConfig(backUp) }), toEach(voters, (*node).start), r.awaitWhole),
		lose:    toEach(voters, (*node).kill),
		restore: toEach(voters, func(n *node) error { return errors.Join(n.withConfig(restore(true)), n.start()) }),
	}
}

func lossBy(way func(*run) wayBack) func(*run, context.Context) error {
	return inCalm(asErrand(Loss, func(e *errand, ctx context.Context) error { return e.loseHistory(ctx, way(e.run)) }))
}

// loseHistory takes every voter back, so that a recovery must give up acknowledged events. Relays and the errand's
// clients are left running. The audit's own topic is at rest meanwhile, so it loses nothing.
func (e *errand) loseHistory(ctx context.Context, back wayBack) error {
	if err := errors.Join(e.setUp(ctx, 2), e.windDown(ctx), await(ctx, "the workers to have left", func(ctx context.Context) bool {
		group := e.describe(ctx)
		return group != nil && len(group.Workers) == 0
	})); err != nil {
		return err
	}
	var users []user
	for m, name := range []string{"busy", "idle", "worker", "reader"} {
		users = append(users, e.hire(name, m))
	}
	var outboxes []*outbox
	open := func(ctx context.Context) error {
		busy, unopened := users[0].openOutbox(ctx)
		idle, err := users[1].openOutbox(ctx)
		outboxes = []*outbox{busy, idle}
		e.employ(ctx, users[2])
		return errors.Join(unopened, err)
	}
	flow := func(ctx context.Context) error {
		return errors.Join(outboxes[0].send(ctx, rowsEachTime, 0), outboxes[1].send(ctx, rowsEachTime, 0), e.awaitCommitted(ctx, users[2].client, e.topic))
	}
	e.begin(ctx, users[3], user.read)
	var proofs [][]byte
	proveLast := func(ctx context.Context) error {
		proof, err := prove(ctx, e.client, e.topic, outboxes[0].last[0].Lane, outboxes[0].last[0].Offset)
		proofs = append(proofs, proof)
		return err
	}
	if err := inTurn(ctx, open, flow, proveLast, back.save); err != nil {
		return err
	}
	doomed := Entry{Kind: GivenUp, Began: now()}
	if err := inTurn(ctx, flow, proveLast, func(ctx context.Context) error {
		return await(ctx, "the reader to get an event that will be lost", func(context.Context) bool {
			return e.hasNoted(func(n Entry) bool { return n.Kind == Read && n.At > doomed.Began })
		})
	}, back.lose); err != nil {
		return err
	}
	began := now()
	if err := errors.Join(back.restore(ctx), e.recoverFrom(ctx, e.nodes[broker], began)); err != nil {
		return err
	}
	if said, _ := os.ReadFile(part{Dir: e.Dir, Role: admin}.flag(".log")); bytes.Contains(bytes.ToLower(said), []byte("acknowledged events may be lost")) {
		doomed.Outcome = Done
	}
	e.note(doomed)
	if err := e.awaitWhole(ctx); err != nil {
		return err
	}
	e.askWitnesses(ctx, outboxes[0], outboxes[1])
	exported := filepath.Join(e.Dir, "recovered.toml")
	if err := persist(e.govern, "cluster", "export", "--out", exported)(ctx); err != nil {
		return err
	}
	for i, proof := range proofs {
		_, err := tallylog.Verify(exported, proof)
		e.expect((err == nil) == (i == 0), "a kept event's proof outlasts a recovery, and a lost one's does not", err)
	}
	// Programs that are started again go on from their cursors.
	for m, u := range users[:3] {
		users[m] = e.hire(string(u.Role), m)
		users[m].who += " again"
	}
	return inTurn(ctx, open, flow, toEach(e.all(producer, worker), (*node).start), e.awaitFlow, func(ctx context.Context) error {
		return e.noteAll(ctx, users[2].client, received)
	})
}

// askWitnesses has one producer send again and the other only close, and gives the worker and the reader time to stop.
func (e *errand) askWitnesses(ctx context.Context, busy, idle *outbox) {
	patient, cancel := context.WithTimeout(ctx, patience/3)
	defer cancel()
	e.working.Go(func() { idle.noteEnd(ctx, idle.producer.Close(patient)) })
	busy.noteEnd(ctx, busy.send(patient, 1, 0))
	for _, who := range []string{"idle", "worker", "reader"} {
		for !e.hasNoted(func(n Entry) bool { return n.Kind == Ended && n.Who == who }) && pause(patient, time.Second) {
			continue
		}
	}
}

// lossIsTold: the plan warns, every client that saw an event that was given up stops with ErrHistoryLost, and no worker id or epoch
// is used again. Producers that go on from their cursors leave each row in the log once, and nothing else is lost.
func (j *judge) lossIsTold() {
	for _, loss := range j.of[GivenUp] {
		j.require(loss.Outcome == Done, "the plan did not warn of a loss")
		witnesses := map[string]bool{}
		for _, a := range j.of[Answered] {
			if a.Outcome == Done && !j.placed(a, j.log) {
				witnesses[a.Who] = true
				j.require(loss.Began < a.At && a.At < loss.At, "send %d of %s is lost, and was in no block that was given up", a.Number, a.Session)
			}
		}
		for _, d := range slices.Concat(j.of[Handled], j.of[Read]) {
			if slices.ContainsFunc(d.Events, func(e Event) bool { return j.log[e.position()] != e.Sum }) {
				witnesses[d.process()] = true
			}
		}
		j.require(len(witnesses) > 0, "nothing was lost, so nothing was tried")
		for who := range witnesses {
			j.require(slices.ContainsFunc(j.of[Ended], func(e Entry) bool { return e.Who == who && e.Outcome == Bereft }), "%s saw events that were given up, and was not told", who)
		}
	}
	j.storedOnceInOrder()
	ids, epochs := map[uint64]bool{}, map[int]uint64{}
	for _, e := range j.of[Joined] {
		j.require(!ids[e.Worker], "the worker id %d was used again", e.Worker)
		ids[e.Worker] = true
	}
	for _, g := range j.of[Granted] {
		j.require(g.Fence.Epoch > epochs[g.Fence.Lane], "%+v was granted after epoch %d", g.Fence, epochs[g.Fence.Lane])
		epochs[g.Fence.Lane] = g.Fence.Epoch
	}
}

// noteEnd notes why a client stopped, unless it was asked to.
func (u user) noteEnd(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	e := Entry{Kind: Ended, Producer: string(u.Role), Outcome: Done}
	switch {
	case errors.Is(err, tallylog.ErrHistoryLost):
		e.Outcome = Bereft
	case errors.Is(err, tallylog.ErrDenied), errors.Is(err, tallylog.ErrLimit):
		e.Outcome = Refused
	case err != nil:
		e.Outcome = Failed
	}
	if err != nil {
		e.Note = err.Error()
	}
	u.note(e)
}

// readGivenUpBlocks reports whether a reader that has ended was reading when every voter was taken back. It then
// saw blocks that were given up, even if they had no event of its topic. One that began later saw none.
func (j *judge) readGivenUpBlocks(end Entry) bool {
	return end.Producer == string(reader) && slices.ContainsFunc(j.of[Recovered], func(r Entry) bool {
		return len(r.Brokers) > 2*faulty && r.Began < end.At &&
			slices.ContainsFunc(j.of[Read], func(e Entry) bool { return e.process() == end.process() && e.At < r.At })
	})
}

// clientsGoOn: a worker stops only if it is refused, and no client is told of a loss that it never saw. No grant is lost twice.
func (j *judge) clientsGoOn() {
	for _, e := range j.of[Ended] {
		j.require((e.Outcome != Bereft || j.readGivenUpBlocks(e)) && (e.Producer != string(worker) || e.Outcome == Refused), "%s stopped: %s", e.Who, e.Note)
	}
	held := map[tenure]bool{}
	for _, e := range j.record {
		if e.Kind == Lost {
			j.require(held[tenureOf(e.Fence)], "%s was told of the loss of %+v, which it did not hold", e.Who, e.Fence)
		}
		if e.Kind == Lost || e.Kind == Granted {
			held[tenureOf(e.Fence)] = e.Kind == Granted
		}
	}
}

// loseAndRecover wipes f+1 disks at once, and follows docs/recovery.md. One is a liar's, so every
// quorum had an honest broker that is still whole, and nothing that was acknowledged may be lost.
func (r *run) loseAndRecover(ctx context.Context) error {
	defer r.takeTurns(broker, store)()
	lost := slices.Concat(r.liars[:1], r.honest[len(r.honest)-faulty:])
	wiped := slices.Concat(lost, r.storesOf(lost[:faulty]...)) // the last member keeps its stores
	if err := inTurn(ctx, r.awaitWhole, toEach(wiped, (*node).kill)); err != nil {
		return err
	}
	began := now()
	if err := each(wiped, func(n *node) error { return errors.Join(n.withConfig(removeData), n.start()) }); err != nil {
		return err
	}
	if err := r.recoverFrom(ctx, lost, began); err != nil {
		return err
	}
	return inTurn(ctx, r.awaitWhole, r.awaitFlow)
}

// recoverFrom brings back a cluster that has been stopped since some brokers lost their disks.
func (r *run) recoverFrom(ctx context.Context, lost []*node, began int64) error {
	status, err := r.statusOnceStarted(ctx)
	if err != nil {
		return err
	}
	r.note(Entry{Kind: Outage, Began: began, Note: "lost disks"})
	plan := filepath.Join(r.Dir, "recovery.plan")
	if err := await(ctx, "the cluster to be recovered", func(ctx context.Context) bool {
		if r.govern("recover", "plan", "--out", plan) == nil && r.govern("recover", "sign", plan) == nil && r.govern("recover", "apply", plan) == nil {
			return true
		}
		// A plan may take effect after its command has given up. If not, there must be time for another.
		ctx, cancel := context.WithTimeout(ctx, longestFault)
		defer cancel()
		return r.describe(ctx) != nil
	}); err != nil {
		return err
	}
	r.note(Entry{Kind: Recovered, Began: began, Brokers: indexes(lost), Status: &status})
	return r.reopen(ctx)
}

// reopen follows a recovery, which loses none of the audit's votes. Until then, no producer may open.
func (r *run) reopen(ctx context.Context) error {
	var tried bool
	var breach error
	err := await(ctx, "the cluster to be reopened", func(ctx context.Context) bool {
		if _, err := r.client.DescribeCluster(ctx); err != nil {
			return false
		} else if !identity.AwaitsReopening(blocking.Of(r.client).Cluster()) {
			return true
		}
		if !tried { // later, a vote whose command gave up may be applied at any moment
			_, err := r.client.OpenProducer(ctx, "")
			if err == nil {
				breach = errors.New("a producer opened before the cluster was reopened")
			} else if !errors.Is(err, tallylog.ErrAwaitsReopening) {
				return false
			}
			tried = true
		}
		return r.govern("cluster", "reopen") == nil
	})
	return errors.Join(breach, err)
}

// statusOnceStarted gives the brokers longestFault to find what they have lost, from when all listen. One
// that its own stores lie to may have stopped.
func (r *run) statusOnceStarted(ctx context.Context) (tallylog.Status, error) {
	if err := awaitListening(ctx, slices.DeleteFunc(slices.Clone(r.nodes[broker]), (*node).misled)); err != nil {
		return tallylog.Status{}, err
	}
	pause(ctx, longestFault)
	return obtain(ctx, "the status", r.client.Status)
}

func awaitListening(ctx context.Context, servers []*node) error {
	return each(servers, func(n *node) error {
		return await(ctx, n.name()+" to listen", func(ctx context.Context) bool {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.address)
			return err == nil && conn.Close() == nil
		})
	})
}

// recoveryIsCalledFor: with more than f disks lost, the status asks for a recovery, and appends are acknowledged
// again after it. The other checks show that nothing was acknowledged meanwhile, and nothing lost.
func (j *judge) recoveryIsCalledFor() {
	for _, e := range j.of[Recovered] {
		j.require(slices.ContainsFunc(e.Status.Problems, func(p tallylog.Problem) bool { return p.Kind == tallylog.ProblemRecovery }),
			"brokers %v had lost their disks, and the status showed only %v", e.Brokers, e.Status.Problems)
		j.require(slices.ContainsFunc(j.of[Answered], func(a Entry) bool { return a.Outcome == Done && j.sends[send{a.Session, a.Number}].At > e.At }),
			"nothing was acknowledged after the recovery")
	}
}
