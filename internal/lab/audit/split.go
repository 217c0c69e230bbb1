package audit

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/tallyway/tallylog"
)

const unsplitLanes = 2

// splitTopic takes a topic from unsplitLanes to as many as the audit's own has, in two steps, and restarts none of its clients.
// One lane is paused across the first step and a while after, so that its keys are far behind.
func (e *errand) splitTopic(ctx context.Context) error {
	u := e.hire("splitting-3", 3)
	o, err := e.setUpFor(ctx, u, unsplitLanes)
	if err != nil {
		return err
	}
	for member, do := range []func(user, context.Context) error{user.work, user.work, user.read} {
		e.begin(ctx, e.hire("splitting-"+strconv.Itoa(member), member), do)
	}
	stopSending := meanwhile(ctx, func(context.Context) { _ = o.send(ctx, 100, 0) }) // the record tells
	split := func(to int) step {
		return e.proposal(func(c *tallylog.ClusterInfo) bool { return int(topicOf(c, e.topic).Lanes) == to }, "topic", "split", e.topic, "--lanes", strconv.Itoa(to))
	}
	look := func(paused ...int) step {
		return func(ctx context.Context) error {
			group, err := describe(ctx, u.client.DescribeGroup, e.topic)
			e.note(Entry{Kind: Halted, Group: group, Lanes: paused})
			pause(ctx, 2*time.Second)
			return err
		}
	}
	err = inTurn(ctx, look(), persist(e.govern, "group", "pause", e.topic, "--lanes", "1"), look(1), split(4), look(1, 3), split(lanes), look(1, 3, 15),
		persist(e.govern, "group", "resume", e.topic), look())
	stopSending()
	if err := errors.Join(err, o.send(ctx, 100, 0), e.awaitCommitted(ctx, u.client, e.topic)); err != nil {
		return err
	}
	return errors.Join(e.noteAll(ctx, u.client, received), await(ctx, "the reader to reach the last lane", func(context.Context) bool {
		return e.hasNoted(func(n Entry) bool { return n.Kind == Read && n.Events[0].Lane == lanes-1 })
	}))
}

// keysKeepOrder: across splits, the keys that end up in one lane are stored in the lanes that they then had. They are read in the
// order that they were sent, and a handler gets one in a new lane only after the last in the old is done, and in a higher epoch.
func (j *judge) keysKeepOrder() {
	j.appendsHold()
	j.commitWasHandled()
	j.oneOwner()
	j.resumeAtCommit()
	done, epochs := map[uint64]int64{}, map[uint64]uint64{}
	for call, e := range eventsOf(j.of[Handled]) {
		if epochs[e.Sum] = max(epochs[e.Sum], call.Fence.Epoch); call.Outcome == Done && done[e.Sum] == 0 {
			done[e.Sum] = call.At
		}
	}
	before, last := map[uint64]Event{}, map[int]Event{}
	for _, e := range eventsOf(j.of[Sent]) {
		for _, at := range j.places[e.Sum] {
			j.require(slices.Contains([]int{e.Lane % unsplitLanes, e.Lane % 4, e.Lane}, at.lane) && at.lane >= last[e.Lane].Lane, "a key of lane %d is at %v, after %v", e.Lane, at, last[e.Lane])
			before[e.Sum], last[e.Lane] = last[e.Lane], Event{at.lane, at.offset, e.Sum}
		}
	}
	got := map[send]bool{}
	for d, e := range eventsOf(j.deliveries()) {
		b := before[e.Sum]
		switch got[send{d.Who, e.Sum}] = true; {
		case b.Sum == 0 || b.Lane == e.Lane:
		case d.Kind == Handled:
			j.require(done[b.Sum] != 0 && done[b.Sum] < d.Began && epochs[b.Sum] < d.Fence.Epoch, "%v is handled at %+v, before %v is done in epoch %d", e, d.Fence, b, epochs[b.Sum])
		default:
			j.require(got[send{d.Who, b.Sum}], "%s reads %v before %v", d.Who, e, b)
		}
	}
}

// pausedLanesStand: a paused lane and its children have no owner and no commit.
func (j *judge) pausedLanesStand() {
	first := map[int]tallylog.GroupLane{}
	for _, e := range j.of[Halted] {
		for _, number := range e.Lanes {
			l := e.Group.Lanes[number]
			if _, seen := first[number]; !seen {
				first[number] = l
			}
			j.require(l.Paused && l.Owner == 0 && l.Committed == first[number].Committed, "a paused lane went from %+v to %+v", first[number], l)
		}
	}
}
