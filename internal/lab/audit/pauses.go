package audit

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyway/tallylog"
)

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
