package group

import (
	"errors"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ChangesSince returns what With needs to make this view of an older one, or nil if they are the same.
func (ws Workers) ChangesSince(old Workers) *wire.WorkerChanges {
	if ws.Same(old) {
		return nil
	}
	changes := &wire.WorkerChanges{}
	live, before := ws.sessions().live, old.sessions().live
	for _, id := range slices.Sorted(maps.Keys(live)) {
		if w := live[id]; w != before[id] {
			changes.Changed = append(changes.Changed, &wire.LiveWorker{
				Group: w.Group, Topic: uint32(w.Topic), Copies: w.Copies, Member: uint32(w.Member), Key: w.Key[:], Assignment: w.Assignment,
			})
		}
	}
	for id := range before {
		if live[id] == nil {
			changes.Ended = append(changes.Ended, uint64(id))
		}
	}
	slices.Sort(changes.Ended)
	return changes
}

// With returns the view after some changes. It knows only the live sessions.
func (ws Workers) With(changes *wire.WorkerChanges) (Workers, error) {
	if changes == nil {
		return ws, nil
	}
	live := make(map[wire.WorkerID]*Worker, len(ws.sessions().live))
	maps.Copy(live, ws.sessions().live)
	for _, id := range changes.Ended {
		delete(live, wire.WorkerID(id))
	}
	for _, w := range changes.Changed {
		if len(w.Key) != len(identity.PublicKey{}) {
			return Workers{}, errors.New("a worker's key is malformed")
		}
		id := wire.WorkerID(w.Assignment.GetWorker())
		live[id] = &Worker{
			ID: id, Group: w.Group, Topic: wire.TopicID(w.Topic), Copies: w.Copies,
			Member: wire.MemberID(w.Member), Key: identity.PublicKey(w.Key), Assignment: w.Assignment,
		}
	}
	return Workers{&roster{live: live}}, nil
}
