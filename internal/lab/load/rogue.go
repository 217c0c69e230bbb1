package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/grow"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

const dripPause = 500 * time.Millisecond

// rogue is a hostile worker.
type rogue struct {
	*worker
	scenario.Rogues
}

// startRogues starts this process's part of every group's rogues.
func (p *process) startRogues(ctx context.Context, start func(name string, at time.Duration, play func() error)) {
	n := 0
	for _, g := range p.Scenario.Groups {
		for _, spec := range g.Rogues {
			for i := range spec.Workers {
				if n++; p.Workers.has(n) {
					name := fmt.Sprint("rogue-", n)
					r := &rogue{p.newWorker(scenario.Worker{Stay: check.Stay{Worker: name}, Group: &g}), spec}
					stagger := spec.Stay.Duration * time.Duration(i) / time.Duration(spec.Workers)
					start(name, spec.At.Duration+stagger, func() error { return r.play(ctx) })
				}
			}
		}
	}
}

// play makes trouble until the load ends, and then lets the group drain.
func (r *rogue) play(ctx context.Context) error {
	for end := r.Scenario.Length.Duration; r.Clock.Now() < end && ctx.Err() == nil; {
		until := end
		if r.Stay.Duration > 0 {
			until = min(end, r.Clock.Now()+r.Stay.Duration)
		}
		if err := r.stay(ctx, until); err != nil {
			return err
		}
	}
	return nil
}

// stay works under one session, and is killed at a time.
func (r *rogue) stay(ctx context.Context, until time.Duration) error {
	client, err := r.dial(ctx, r.Member)
	if err != nil {
		return err
	}
	ctx, cancel := r.Clock.Deadline(ctx, until)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	w, err := client.NewWorker(tallylog.WorkerConfig{Group: r.spec.Group.Name, Name: r.spec.Worker, MaxBatch: 1, OnGrant: r.granted}, r.handle)
	if err != nil {
		return err
	}
	if err := w.Run(context.WithoutCancel(ctx)); !errors.Is(err, tallylog.ErrClosed) && !errors.Is(err, tallylog.ErrLimit) {
		return err
	}
	<-ctx.Done()
	return nil
}

func (r *rogue) granted(fence tallylog.Fence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*grow.At(&r.totals.RogueGrants, fence.Lane)++
}

func (r *rogue) handle(ctx context.Context, b tallylog.Batch) error {
	if r.Habit == scenario.Idle {
		<-ctx.Done()
	}
	if ctx.Err() != nil || !r.Clock.Until(ctx, r.Clock.Now()+dripPause) {
		return ctx.Err()
	}
	r.note(r.Clock.Now(), b, r.appendSeen(nil, b.Events))
	return nil
}
