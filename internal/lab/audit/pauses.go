package audit

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyway/tallylog"
)

// pauseClients freezes every client but one producer and one worker for longer than a request lives.
func (r *run) pauseClients(ctx context.Context) error {
	paused := slices.Concat(r.nodes[producer][1:producers], r.nodes[worker][1:workers], r.nodes[reader])
	before, err := r.awaitDescription(ctx)
	if err := errors.Join(err, each(paused, (*node).freeze)); err != nil {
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
	return r.awaitWork(ctx, paused, "its pause")
}

// silentOwnersLoseLanes: after a long pause, the one worker that was spared has every lane.
func (j *judge) silentOwnersLoseLanes() {
	for _, e := range j.of[Paused] {
		for _, l := range e.Group.Lanes {
			j.require(slices.ContainsFunc(e.Group.Workers, func(w tallylog.GroupWorker) bool { return w.ID == l.Owner && w.Name == e.Note }),
				"%+v is not with the only worker that was heard for %v", l, longPause)
		}
	}
}
