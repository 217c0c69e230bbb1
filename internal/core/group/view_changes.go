package group

import (
	"errors"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Changed lists, in order, the sessions that have begun, changed or ended since an older view.
// It touches no session, so it takes a small part of the time of a visit to each.
func (ws Workers) Changed(old Workers) (ids []wire.WorkerID) {
	if ws.Same(old) {
		return nil
	}
	live, before := ws.sessions().live, old.sessions().live
	for id, w := range live {
		if w != before[id] {
			ids = append(ids, id)
		}
	}
	for id := range before {
		if live[id] == nil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// ChangesSince returns what With needs to make this view of an older one, or nil if they are the same.
func (ws Workers) ChangesSince(old Workers) *wire.WorkerChanges {
	if ws.Same(old) {
		return nil
	}
	changes := &wire.WorkerChanges{}
	for _, id := range ws.Changed(old) {
		if w, live := ws.Get(id); live {
			changes.Changed = append(changes.Changed, &wire.LiveWorker{
				Group: w.Group, Topic: uint32(w.Topic), Copies: w.Copies, Member: uint32(w.Member), Key: w.Key[:], Assignment: w.Assignment,
			})
		} else {
			changes.Ended = append(changes.Ended, uint64(id))
		}
	}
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
