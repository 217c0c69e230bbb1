package state

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// heldBack is, for each topic, whether it takes no events in the block in hand. It is nil if all do.
type heldBack []bool

// holdBack picks the topics that keep expired events for a group or an archive, once the disks have no more room
// than the other topics may yet need. Full disks could not tell one topic's bundles from another's.
func (r *retention) holdBack(env group.Env, groups *group.Groups, room uint64) heldBack {
	var kept uint64
	for i := range r.topics {
		kept += r.topics[i].kept()
	}
	// Disks that are not half full ride out a group's outage, even if the sizes promise more than they have.
	if env.Cluster.Rules() < identity.FourthRules || len(r.topics) < 2 || room >= kept {
		return nil
	}
	settings, limits := env.Cluster.Config.GetSettings(), r.sizeLimits(env.Cluster)
	unused := settings.GetRetentionBytes()
	for i, limit := range limits {
		unused -= min(r.topics[i].kept(), limit, unused)
	}
	// History goes in steps, and batches that are turned away stay until their chapters go.
	if room-min(room, unused) >= settings.GetRetentionBytes()/farShare+2*settings.GetCheckpointBytes() {
		return nil
	}
	held := make(heldBack, len(r.topics))
	for i, limit := range limits {
		t := &r.topics[i]
		// One within its size takes only what is its own, unless the disks are too small for that.
		expired := t.pastSize(env, t.disk, limit) || room < kept/farShare && t.pastAge(env, topicID(i))
		held[i] = expired && !t.free(env, groups, topicID(i), wire.RetentionLimit_RETENTION_LIMIT_SIZE)
	}
	return held
}

// stops reports whether a batch that passed CheckLanes must wait.
func (held heldBack) stops(b *batch.Batch) bool {
	return len(held) > 0 && slices.ContainsFunc(b.Events, func(item batch.Item) bool {
		return int(item.Lane.Topic) <= len(held) && held[item.Lane.Topic-1]
	})
}

// heldBackResult leaves the batch's sequence unused, so its producer sends it again.
func heldBackResult(b *batch.Batch) []byte {
	return wire.Encode(&wire.BatchResult{Batch: b.Hash[:], Status: wire.BatchResult_SKIPPED, Refusal: &wire.Refusal{Code: wire.Refusal_LIMIT}})
}
