package audit

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tallyway/tallylog"
)

const (
	// longPause is past a request's life, and the four session timeouts that a slow worker may get.
	longPause = 15 * time.Second
	// flowBound is how long an event may take from its send to a handler where the promise is no delay, or about a second.
	flowBound = 2500 * time.Millisecond
)

// inCalm does an operation while no other fault is in force but the liars, once the group is at rest.
func inCalm(do func(*run, context.Context) error) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) error {
		defer r.takeTurns(admin, broker, store, relay, producer, worker, reader)()
		if err := inTurn(ctx, r.awaitWhole, r.awaitFlow, r.awaitRest); err != nil {
			return err
		}
		return do(r, ctx)
	}
}

// awaitRest waits until the group has just the workers that run, and every lane has been with one of them and on time for a while.
func (r *run) awaitRest(ctx context.Context) error {
	unsettled := func(w tallylog.GroupWorker) bool {
		return w.Unheard || w.Leaving || !slices.ContainsFunc(r.nodes[worker], func(n *node) bool { return n.who() == w.Name })
	}
	var version uint64
	since := time.Now()
	return await(ctx, "the group to be on time and at rest", func(ctx context.Context) bool {
		g := r.describe(ctx)
		if g != nil && g.Version != version {
			version, since = g.Version, time.Now()
		}
		if g == nil || len(g.Workers) < workers || slices.ContainsFunc(g.Workers, unsettled) ||
			slices.ContainsFunc(g.Lanes, func(l tallylog.GroupLane) bool { return l.Owner == 0 || l.Moving != "" || l.Lag > lateAfter }) {
			since = time.Now()
		}
		return time.Since(since) > time.Second
	})
}

func (r *run) awaitDescription(ctx context.Context) (group *tallylog.GroupInfo, err error) {
	err = await(ctx, "the group to be described", func(ctx context.Context) bool {
		group = r.describe(ctx)
		return group != nil
	})
	return group, err
}

func (n *node) freeze() error { return n.signal(syscall.SIGSTOP) }
func (n *node) thaw() error   { return n.signal(syscall.SIGCONT) }

// signal spares a node that a failed operation has left stopped, so that the run ends with that failure.
func (n *node) signal(s syscall.Signal) error {
	if n.process == nil {
		return nil
	}
	return n.process.Signal(s)
}

// who is the name under which the node's present process writes.
func (n *node) who() string { return fmt.Sprint(n.name(), ".", n.process.PID()) }

// atWork reports whether an entry shows that a client works again. What comes at once may have waited in its sockets.
func atWork(e Entry, since int64) bool {
	return e.At > since+int64(sendPatience) && (e.Kind == Committed || e.Kind == Read || e.Kind == Answered && e.Outcome == Done)
}

// awaitWork gives clients time to get to work after something, and leaves it to the judge whether they did.
func (r *run) awaitWork(ctx context.Context, clients []*node, after string) error {
	since := now()
	return each(clients, func(n *node) error {
		_ = await(ctx, "", func(ctx context.Context) bool {
			pause(ctx, time.Second)
			entries, _ := loadDiary(filepath.Join(r.Dir, n.who()+recordSuffix)) // then it has not
			return slices.ContainsFunc(entries, func(e Entry) bool { return atWork(e, since) })
		})
		r.note(Entry{Kind: Awaited, Began: since, Producer: n.who(), Note: after})
		return ctx.Err()
	})
}

// clientsComeBack: a client that was paused, or whose member's broker is dead, gets to work again unaided.
func (j *judge) clientsComeBack() {
	for _, a := range j.of[Awaited] {
		j.require(slices.ContainsFunc(j.record, func(e Entry) bool {
			return e.process() == a.Producer && atWork(e, a.Began) && e.At < a.At
		}), "%s did no work in %v after %s", a.Producer, time.Duration(a.At-a.Began).Round(time.Second), a.Note)
	}
}

// lanesKeepFlowing: lanes that a fault should not touch get their events to a handler without a wait.
func (j *judge) lanesKeepFlowing() {
	handled := map[uint64]int64{}
	for _, h := range slices.Backward(j.of[Handled]) {
		for _, e := range h.Events {
			handled[e.Sum] = h.Began
		}
	}
	for _, f := range j.of[Flowed] {
		for s, e := range eventsOf(j.of[Sent]) {
			if f.Began < s.At && s.At < f.At && slices.Contains(f.Lanes, e.Lane) {
				at, ever := handled[e.Sum]
				if !ever { // its session was given up, or will be
					at = max(s.At, j.answers[send{s.Session, s.Number}].At)
				}
				took := time.Duration(at - s.At)
				j.require(took <= flowBound, "an event of lane %d took %v while %s", e.Lane, took.Round(time.Millisecond), f.Note)
			}
		}
	}
}

// weatherOutages freezes f+1 honest voters for a long while, and then freezes and kills every voter and store. The workers are left alone.
func (r *run) weatherOutages(ctx context.Context) error {
	for _, o := range []struct {
		what     string
		nodes    []*node
		do, undo func(*node) error
		lasts    time.Duration
	}{
		{"frozen voters", r.honest[:faulty+1], (*node).freeze, (*node).thaw, longPause},
		{"frozen servers", r.all(broker, store), (*node).freeze, (*node).thaw, longestFault},
		{"dead servers", r.all(broker, store), (*node).kill, (*node).start, longestFault},
	} {
		weathered := Entry{Kind: Weathered, Height: r.height(ctx), Note: o.what}
		if err := each(o.nodes, o.do); err != nil {
			return err
		}
		began := now()
		pause(ctx, o.lasts)
		r.note(Entry{Kind: Outage, Began: began, Note: o.what})
		if err := inTurn(ctx, toEach(o.nodes, o.undo), r.awaitFlow, r.awaitWhole); err != nil {
			return err
		}
		pause(ctx, longestFault) // the stall age
		if err := r.awaitRest(ctx); err != nil {
			return err
		}
		weathered.Number = r.height(ctx)
		r.note(weathered)
	}
	return nil
}

// height is the greatest that an honest broker has decided.
func (r *run) height(ctx context.Context) (height uint64) {
	for _, b := range r.honestStatus(ctx) {
		height = max(height, b.Height)
	}
	return height
}

// outagesCostNoLane: no lane is taken from a live worker during or after an outage.
func (j *judge) outagesCostNoLane() {
	for _, w := range j.of[Weathered] {
		j.require(0 < w.Height && w.Height < w.Number, "the outage by %s lies between the heights %d and %d", w.Note, w.Height, w.Number)
		for _, m := range j.history.Moves {
			if w.Height < m.Height && m.Height <= w.Number {
				j.require(m.Cause == tallylog.CauseBalance, "an outage by %s cost worker %d lane %d, for %s", w.Note, m.Previous, m.Lane, m.Cause)
			}
		}
	}
}

// pauseClients freezes every client but one producer and one worker for longer than a request lives.
// Agreement is held up for a moment first, so that they have requests out, and the answers wait in their sockets.
func (r *run) pauseClients(ctx context.Context) error {
	paused := slices.Concat(r.nodes[producer][1:producers], r.nodes[worker][1:], r.nodes[reader])
	voters := r.honest[:faulty+1]
	before, err := r.awaitDescription(ctx)
	if err := errors.Join(err, each(voters, (*node).freeze)); err != nil {
		return err
	}
	pause(ctx, retryPause)
	if err := errors.Join(each(paused, (*node).freeze), each(voters, (*node).thaw), r.awaitFlow(ctx)); err != nil {
		return err
	}
	flowed := Entry{Kind: Flowed, Began: now(), Note: "the other workers' lanes moved"}
	pause(ctx, longPause)
	after, err := r.awaitDescription(ctx)
	if err != nil {
		return errors.Join(err, each(paused, (*node).thaw))
	}
	for i, l := range after.Lanes {
		if l.Epoch == before.Lanes[i].Epoch {
			flowed.Lanes = append(flowed.Lanes, l.Lane)
		}
	}
	r.note(flowed)
	r.note(Entry{Kind: Paused, Group: after, Note: r.nodes[worker][0].who()})
	if err := each(paused, (*node).thaw); err != nil {
		return err
	}
	isThief := func(n *node) bool { return n.Profile != "" }
	return r.awaitWork(ctx, slices.DeleteFunc(paused, isThief), "its pause")
}

// silentOwnersLoseLanes: after a long pause, the one worker that was spared has the only session, and every lane.
func (j *judge) silentOwnersLoseLanes() {
	for _, e := range j.of[Paused] {
		j.require(len(e.Group.Workers) == 1, "after all but one were silent for %v, the workers were %+v", longPause, e.Group.Workers)
		for _, l := range e.Group.Lanes {
			j.require(slices.ContainsFunc(e.Group.Workers, func(w tallylog.GroupWorker) bool { return w.ID == l.Owner && w.Name == e.Note }),
				"%+v is not with the only worker that was heard for %v", l, longPause)
		}
	}
}
