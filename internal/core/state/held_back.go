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
	kept := r.kept()
	// Disks that are not half full ride out a group's outage, even if the sizes promise more than they have.
	if env.Cluster.Rules() < identity.FourthRules || len(r.topics) < 2 || room >= kept {
		return nil
	}
	limits := r.sizeLimits(env.Cluster)
	held := make(heldBack, len(r.topics))
	for i, limit := range limits {
		t := &r.topics[i]
		// One within its size takes only what is its own, unless the disks are too small for that.
		expired := t.pastSize(env, t.disk, limit) || room < kept/farShare && t.pastAge(env, topicID(i))
		held[i] = expired && !t.free(env, groups, topicID(i), wire.RetentionLimit_RETENTION_LIMIT_SIZE)
	}
	if room >= r.roomNeeded(env.Cluster, limits, held) {
		return nil
	}
	return held
}

// roomNeeded is what the topics may yet take within their sizes, beside some that are stuck. That
// includes the results without which an emitting group cannot commit, and so cannot free anything.
func (r *retention) roomNeeded(c *identity.Cluster, limits []uint64, stuck heldBack) uint64 {
	settings, fifth := c.Config.GetSettings(), c.Rules() >= identity.FifthRules
	unused, shared, sharing := settings.GetRetentionBytes(), settings.GetRetentionBytes(), uint64(0)
	for _, t := range c.Config.GetTopics() {
		if shared -= t.RetentionBytes; t.RetentionBytes == 0 && !t.Deleted {
			sharing++
		}
	}
	for i, limit := range limits {
		if fifth && stuck[i] && c.Topic(topicID(i)).GetRetentionBytes() == 0 {
			limit = shared / max(sharing, 1) // it cannot give back what it has of the others' shares
		}
		unused -= min(r.topics[i].kept(), limit, unused)
	}
	needed := unused + slack(c)
	if fifth {
		return max(needed, 2*uint64(batch.MaxBundleBytes)) // results come in whole batches
	}
	return needed
}

// slack is the room needed beyond the sizes. History goes in steps, and batches that are turned away stay until their chapters go.
func slack(c *identity.Cluster) uint64 {
	settings := c.Config.GetSettings()
	return settings.GetRetentionBytes()/farShare + 2*settings.GetCheckpointBytes()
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
