package state

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// checkTrailer refuses what the format has a place for, and the rules do not.
func (m *Machine) checkTrailer(env group.Env, b *batch.Batch) *wire.Refusal {
	t, events := b.Trailer, b.Events
	if t == nil {
		return nil
	}
	if !b.KnownUnder(env.Cluster) || len(t.Commit) > 0 && len(t.Runs) > 0 {
		return wire.Refuse(wire.Refusal_INVALID, "the batch's trailer asks for what the rules do not have")
	}
	if int(t.Dictionary) > len(m.control.Versions().Dictionaries) {
		return wire.Refuse(wire.Refusal_INVALID, "the batch names dictionary %d, which the cluster does not have", t.Dictionary)
	}
	for _, r := range t.Runs {
		if slices.ContainsFunc(events[:r.Events], func(item batch.Item) bool { return !r.MayHave(&item) }) {
			return wire.Refuse(wire.Refusal_INVALID, "a run has an event of another lane")
		}
		events = events[r.Events:]
	}
	return nil
}

// commitWith runs the commit of a batch that nothing else stops. The request is nil unless it is authentic.
func (m *Machine) commitWith(env group.Env, s *session, b *batch.Batch, r *identity.Request) (_ *wire.GroupResult, accepted bool) {
	if r == nil || r.Unknown || r.Peer.Member != s.holder.Member || r.Peer.Key != b.Key || env.Cluster.Admits(r.Peer, env.Time) != nil {
		return nil, false
	}
	// The reserve is shared out only after the batches. Such disks take no new ones anyway.
	if env.Room >= wire.Room_ROOM_RESERVE {
		return nil, false
	}
	return m.groups.Emit(env, r, b.Session, len(b.Events))
}

// openCommits returns the authentic commits in a block's batches. Most were opened when
// their bundles came, but not those that were pulled or read from disk.
func openCommits(spread Spread, c *identity.Cluster, bundles []*batch.Bundle) map[*batch.Batch]*identity.Request {
	commits := map[*batch.Batch]*identity.Request{}
	var unopened []*batch.Batch
	for _, bundle := range bundles {
		for i := range bundle.Batches {
			if b := &bundle.Batches[i]; b.CommitOpened(c) {
				commits[b] = b.OpenCommit(c)
			} else if b.HasCommit() {
				unopened = append(unopened, b)
			}
		}
	}
	if len(unopened) > 0 {
		opened := make([]*identity.Request, len(unopened))
		spread(len(unopened), func(i int) { opened[i] = unopened[i].OpenCommit(c) })
		for i, b := range unopened {
			commits[b] = opened[i]
		}
	}
	return commits
}
