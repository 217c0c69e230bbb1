package state

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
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
		expired := t.pastSize(env, t.disk, limit) || room < kept/farShare && t.pastAge(env, r.ids[i])
		held[i] = expired && !t.free(env, groups, r.ids[i], wire.RetentionLimit_RETENTION_LIMIT_SIZE)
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
		if fifth && stuck[i] && c.Topic(r.ids[i]).GetRetentionBytes() == 0 {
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
func (held heldBack) stops(ids wire.TopicIDs, b *batch.Batch) bool {
	return len(held) > 0 && slices.ContainsFunc(b.Events, func(item batch.Item) bool { return held.has(ids, item.Lane.Topic) })
}

func (held heldBack) has(ids wire.TopicIDs, id wire.TopicID) bool {
	i, ok := ids.Find(id)
	return ok && i < len(held) && held[i]
}

func (m *Machine) isHeldBack(id wire.TopicID) bool { return m.heldBack.has(m.retention.ids, id) }

func (r *retention) noteHeld(c *identity.Cluster, held heldBack) {
	for i := range r.topics {
		t := &r.topics[i]
		if t.letIn = 0; !held.has(r.ids, r.ids[i]) || c.Rules() < identity.SixthRules {
			t.heldAt = 0
		} else if t.heldAt == 0 {
			t.heldAt = t.kept()
		}
	}
}

// letsDrain reports whether a batch goes in all the same, since it has the results without which a held topic's group cannot commit.
// A hostile worker can make those huge, so they may add to a held topic only what the disks have to spare for it.
func (m *Machine) letsDrain(c *identity.Cluster, b *batch.Batch, commit *identity.Request) bool {
	if c.Rules() < identity.SixthRules || commit == nil {
		return false
	}
	e := commit.Body.GetGroup().GetCommit().OpenEmission()
	if !slices.ContainsFunc(emittingTopics(c, e), m.isHeldBack) || identity.OwnerOf(e.GetGroup()) != "" {
		return false
	}
	r := &m.retention
	limits, share := r.sizeLimits(c), c.Config.GetSettings().GetRetentionBytes()/uint64(len(r.topics))
	full := slices.Clone(m.heldBack)
	for i := range full {
		t := &r.topics[i]
		full[i] = full[i] && t.kept()+t.letIn >= t.heldAt+max(limits[i], share)/farShare
	}
	if full.stops(r.ids, b) {
		return false
	}
	for _, item := range b.Events {
		if m.isHeldBack(item.Lane.Topic) {
			r.of(item.Lane.Topic).letIn += uint64(item.Size) + rowDisk
		}
	}
	return true
}

// emittingTopics returns those of an emission's group. The group refuses one that names another.
func emittingTopics(c *identity.Cluster, e *wire.Emission) lane.Topics {
	if topics := lane.TopicsOf(c.Group(e.GetGroup())); topics.Several() {
		return topics
	}
	return lane.Topics{wire.TopicID(e.GetTopic())}
}

// heldBackResult leaves the batch's sequence unused, so its producer sends it again.
func heldBackResult(b *batch.Batch) []byte {
	return wire.Encode(&wire.BatchResult{Batch: b.Hash[:], Status: wire.BatchResult_SKIPPED, Refusal: &wire.Refusal{Code: wire.Refusal_LIMIT}})
}
