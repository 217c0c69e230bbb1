package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

// work is consume as a worker of a group.
func (r *consumption) work(ctx context.Context, topics []string) error {
	if err := r.openGroup(ctx, topics); err != nil {
		return r.ended(ctx, err)
	}
	if r.command == "" {
		if err := cmp.Or(lineio.CheckOpen(os.Stdout, os.Stdin, os.Stderr), lineio.CheckEndsInWholeLine(os.Stdout)); err != nil {
			return badInput(err)
		}
	}
	working, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// Batches wait in the worker, not in calls, since only it knows whether a call may still start.
	config := tallylog.WorkerConfig{Group: r.group, Topics: topics, Name: "consume", MaxCalls: 1, LeaveTimeout: min(r.app.timeout, r.handoffDeadline)}
	if r.untilEnd {
		var ends [][]uint64
		for _, topic := range topics {
			ends = append(ends, r.ends[topic])
		}
		config.Until = lane.Joined(ends)
		go func() { stop(cmp.Or(r.awaitCommitted(working), io.EOF)) }()
	}
	worker, err := r.client.NewWorker(config, r.handler(working, stop))
	if err != nil {
		return err
	}
	err = worker.Run(working)
	// A command that was cut short must not outlive the worker.
	r.executing.Lock()
	defer r.executing.Unlock()
	if err != nil && !errors.Is(err, context.Canceled) {
		return exitWith(exitCode(err), err)
	}
	if failure := r.failure.Load(); failure != nil {
		return *failure
	}
	if errors.Is(context.Cause(working), io.EOF) {
		return nil
	}
	return r.ended(ctx, context.Cause(working))
}

// openGroup checks the topics, and finds where the run is to end in each.
func (r *consumption) openGroup(ctx context.Context, topics []string) error {
	r.topics, r.ends = topics, map[string][]uint64{}
	for _, topic := range topics {
		if err := r.openUntil(ctx, topic); err != nil {
			return err
		}
		for _, l := range r.ranges {
			r.ends[topic] = append(r.ends[topic], l.End)
		}
	}
	if len(topics) == 1 || !r.untilEnd || !r.until.IsZero() {
		return nil
	}
	// Those were of different blocks, so an event within them could wait for ever for one that is not.
	asking, cancel := context.WithTimeout(ctx, r.app.timeout)
	defer cancel()
	group, err := r.client.DescribeGroup(asking, r.group)
	if err != nil {
		return err
	}
	clear(r.ends)
	for _, l := range group.Lanes {
		r.ends[l.Topic] = append(r.ends[l.Topic], l.End)
	}
	return nil
}

// handler passes a batch on, and stops the worker if that fails.
func (r *consumption) handler(working context.Context, stop context.CancelCauseFunc) tallylog.Handler {
	return func(owning context.Context, b tallylog.Batch) error {
		if r.command != "" {
			r.executing.Lock()
			defer r.executing.Unlock()
		}
		if err := cmp.Or(owning.Err(), working.Err()); err != nil {
			return err
		}
		err := r.deliver(owning, b)
		if errors.Is(err, tallylog.ErrLimit) && len(b.Events) > 1 {
			return err // it comes again with fewer events
		}
		// A command that was ended for its lane's loss has not failed, unless an interruption left it undone.
		if err != nil && (r.command == "" || owning.Err() == nil || working.Err() != nil && !errors.Is(context.Cause(working), io.EOF)) {
			r.failure.CompareAndSwap(nil, &err)
			stop(err)
		}
		return err
	}
}

// deliver returns nil, which commits, only once another program has the lines.
func (r *consumption) deliver(owning context.Context, b tallylog.Batch) error {
	if r.command != "" {
		return r.executeBatch(owning, b)
	}
	lines, err := r.format(b.Events, &b.Fence)
	if err != nil {
		return err
	}
	_, err = r.out.Write(lines)
	return cmp.Or(err, r.out.Flush())
}

// awaitCommitted returns once the group, with whatever workers, has passed the ends.
func (r *consumption) awaitCommitted(ctx context.Context) error {
	return poll(ctx, func() (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, r.app.timeout)
		defer cancel()
		group, err := r.client.DescribeGroup(ctx, r.group)
		// Under the first rules a group that is made again has the same id.
		if err == nil && (group.ID != r.groupID || len(group.In(r.topics[0]).Lanes)%len(r.ends[r.topics[0]]) != 0) {
			err = fmt.Errorf("%w: group %q %w: it was deleted and made again", tallylog.ErrRefused, r.group, tallylog.ErrNotFound)
		}
		end := func(l tallylog.GroupLane) uint64 { return lane.At(r.ends[l.Topic], l.Lane) }
		done := err == nil && !slices.ContainsFunc(group.Lanes, func(l tallylog.GroupLane) bool { return l.Committed < min(l.End, end(l)) })
		if done && !r.until.IsZero() && slices.ContainsFunc(group.Lanes, func(l tallylog.GroupLane) bool { return l.End < end(l) }) {
			return false, badInputf("group %s has reached its end, which is before --until", r.group)
		}
		return done, err
	})
}
