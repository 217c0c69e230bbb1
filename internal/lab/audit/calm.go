package audit

import (
	"context"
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
		for _, role := range []role{admin, broker, store, relay, producer, worker, reader} {
			r.turns[role].Lock()
			defer r.turns[role].Unlock()
		}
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
		for _, s := range j.of[Sent] {
			for _, e := range s.Events {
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
}
