package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/grow"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

const (
	dripPause   = 500 * time.Millisecond
	roguePrefix = "rogue-"
)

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
				if n++; p.hosts(spec.Member) && p.Workers.has(n) {
					name := fmt.Sprint(roguePrefix, n)
					stagger := spec.Stay.Duration * time.Duration(i) / time.Duration(spec.Workers)
					start(name, spec.At.Duration+stagger, func() error { return p.playRogue(ctx, name, &g, spec) })
				}
			}
		}
	}
}

// playRogue makes trouble until the load ends, and then lets the group drain.
func (p *process) playRogue(ctx context.Context, name string, g *scenario.Group, spec scenario.Rogues) error {
	for life, end := 1, p.Scenario.Length.Duration; p.Clock.Now() < end && ctx.Err() == nil; life++ {
		until := end
		if spec.Stay.Duration > 0 {
			until = min(end, p.Clock.Now()+spec.Stay.Duration)
		}
		r := &rogue{p.newWorker(scenario.Worker{Stay: check.Stay{Worker: fmt.Sprint(name, ".", life), Member: spec.Member, Hostile: true}, Group: g}), spec}
		if err := r.stay(ctx, until); err != nil {
			return err
		}
	}
	return nil
}

// stay works under one session, and is killed at a time.
func (r *rogue) stay(ctx context.Context, until time.Duration) error {
	client, err := r.dial(ctx, r.Member, r.atSite(r.Member))
	if err != nil {
		return err
	}
	r.mu.Lock()
	stay := r.record.History.Join(r.spec.Worker, r.Clock.Now())
	stay.Member, stay.To, stay.Ending, stay.Hostile = r.Member, until, check.Killed, true
	r.mu.Unlock()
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
	now := r.Clock.Now()
	r.note(now, now, b, r.appendSeen(nil, b.Events))
	return nil
}

// harm is the lanes that a rogue holds, or has held since they were last on time.
type harm map[int]bool

// follow takes a group's next description, and returns how many of those lanes are late. While most others are too,
// they must be a second later than nearly all of those, since an outage makes every lane late, whoever has it.
func (h harm) follow(before []tallylog.GroupLane, info *tallylog.GroupInfo) (late int) {
	rogues := map[uint64]bool{}
	for _, w := range info.Workers {
		rogues[w.ID] = strings.HasPrefix(w.Name, roguePrefix)
	}
	others := []time.Duration{0}
	for i, l := range info.Lanes {
		unseenOwner := i < len(before) && l.Epoch > before[i].Epoch+1
		if h[i] = rogues[l.Owner] || unseenOwner || h[i] && l.Lag >= lateAfter; !h[i] {
			others = append(others, l.Lag)
		}
	}
	slices.Sort(others)
	var shared time.Duration
	if others[len(others)/2] >= lateAfter {
		shared = others[len(others)*95/100]
	}
	for i, l := range info.Lanes {
		if h[i] && l.Lag >= shared+lateAfter {
			late++
		}
	}
	return late
}

// lateLanes counts the lanes whose commits are late. One that no rogue has harmed is allowed the longer wait of a large group.
func (h harm) lateLanes(info *tallylog.GroupInfo) (late int) {
	for i, l := range info.Lanes {
		if l.Lag >= lateAfter+extraCommitWait(len(info.Workers)) || h[i] && l.Lag >= lateAfter {
			late++
		}
	}
	return late
}

// extraCommitWait is how much longer than in a small group a worker may wait to commit. It is not taken
// from the product, so that slower commits there would fail the check.
func extraCommitWait(workers int) time.Duration {
	const usual, longest, perWorker = 500 * time.Millisecond, 1250 * time.Millisecond, 2500 * time.Microsecond
	interval := min(max(time.Duration(workers)*perWorker, usual), longest)
	return (interval - usual) * 5 / 4 // with its jitter
}
