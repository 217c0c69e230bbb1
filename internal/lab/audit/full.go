package audit

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// fillAndDrain has producers fill the disks while the group has no worker, and faults give
// brokers different gaps. Once workers come, everything must go on unaided.
func (r *run) fillAndDrain(ctx context.Context) error {
	return inTurn(ctx,
		toEach(r.all(broker, store, relay, producer), (*node).start),
		r.sabotage(map[role][]fault{broker: anyFaults, store: anyFaults, relay: anyFaults, producer: anyFaults}),
		r.awaitFull, r.catchUp, r.windDown, r.proveLies, r.keepHonest, r.readKept, r.readTrimmed, r.readHistory,
	)
}

func (r *run) awaitFull(ctx context.Context) error {
	return await(ctx, "full disks to stop appends", func(ctx context.Context) bool {
		before := r.describe(ctx)
		pause(ctx, sendPatience)
		after := r.describe(ctx)
		filled := Entry{Kind: Filled}
		for _, b := range r.honestStatus(ctx) {
			if b.DiskLow {
				filled.Brokers = append(filled.Brokers, b.ID)
			}
			if b.MissingBlocks > 0 {
				filled.Number++
			}
		}
		if before == nil || after == nil || filled.Brokers == nil ||
			!slices.EqualFunc(before.Lanes, after.Lanes, func(a, b tallylog.GroupLane) bool { return a.End == b.End }) {
			return false
		}
		r.note(filled)
		return true
	})
}

// readKept starts again if retention is seen to have overtaken it, since that waits for no reader.
func (r *run) readKept(ctx context.Context) error {
	for {
		before, unanswered := r.client.DescribeTopic(ctx, devnet.Topic)
		err := errors.Join(unanswered, r.readFromEveryHonest(ctx, Kept))
		if !errors.Is(err, tallylog.ErrTrimmed) {
			return err
		}
		if after, unanswered := r.client.DescribeTopic(ctx, devnet.Topic); unanswered != nil || slices.Equal(before, after) {
			return errors.Join(err, unanswered)
		}
	}
}

// readTrimmed asks for events that retention must have removed, since there is room again.
func (r *run) readTrimmed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	records, err := collect(r.client.Read(ctx, tallylog.Span{Topic: devnet.Topic, Lanes: []int{0}, From: map[int]uint64{0: 0}, UntilEnd: true}))
	e := Entry{Kind: Trimmed, Events: received(records), Outcome: Failed}
	if errors.Is(err, tallylog.ErrTrimmed) {
		e.Outcome = Refused
	}
	r.note(e)
	return nil
}

// fullDisksDrain: the group got every acknowledged event, at the position given. What every honest broker
// keeps of a lane is the end of that, and a read of what is gone is refused, and never jumps.
func (j *judge) fullDisksDrain() {
	for _, a := range j.of[Answered] {
		if a.Outcome == Done {
			j.require(j.placed(a, j.log), "the group never got send %d of %s at %v", a.Number, a.Session, a.Events)
		}
	}
	for _, kept := range j.of[Kept] {
		next := map[int]uint64{}
		for _, e := range kept.Events {
			want, begun := next[e.Lane]
			j.require(j.log[e.position()] == e.Sum && (!begun || e.Offset == want), "brokers %v keep another event at %v than the group got", kept.Brokers, e.position())
			next[e.Lane] = e.Offset + 1
		}
		for lane, end := range next {
			j.require(end == j.ends[lane], "brokers %v keep lane %d up to %d, not %d", kept.Brokers, lane, end, j.ends[lane])
		}
	}
	for _, e := range j.of[Trimmed] {
		j.require(e.Outcome == Refused && len(e.Events) == 0, "a read of removed events gave %d, and ended as %s", len(e.Events), e.Outcome)
	}
}
