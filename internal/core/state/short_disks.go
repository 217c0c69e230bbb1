package state

import (
	"encoding/binary"
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxHeadroom is some ten seconds of the heaviest load, which can be under way when a topic is held back.
const maxHeadroom = 4 << 30

// guardDisks decides whose sends wait in the block in hand, given the room that the disks report.
func (m *Machine) guardDisks(env group.Env, room uint64) {
	r := &m.retention
	r.limitUnmatched(env.Cluster, room)
	if env.Cluster.Rules() < identity.SeventhRules {
		m.heldBack = r.holdBack(env, m.groups, room)
	} else {
		r.followCrowding(env.Cluster, room)
		m.heldBack = r.holdBackEarly(env, m.groups, room)
	}
	r.noteHeld(env.Cluster, m.heldBack)
}

// holdBackEarly picks the topics that would fill the disks. Full ones differ in what they have refused, which
// slows the very groups that could free them, and they cannot tell one topic's bundles from another's.
func (r *retention) holdBackEarly(env group.Env, groups *group.Groups, room uint64) heldBack {
	stuck, kept := make(heldBack, len(r.topics)), r.kept()
	var needed uint64
	// Disks that are not half full ride out a group's outage, even if the sizes promise more than they have.
	if room < kept {
		limits := r.sizeLimits(env.Cluster)
		for i, limit := range limits {
			t := &r.topics[i]
			// One within its size takes only what is its own, unless the disks are too small for that.
			stuck[i] = t.keepsExpired(env, groups, r.ids[i], limit, room < t.margin(kept/farShare))
		}
		needed = max(r.roomNeeded(env.Cluster, limits, stuck), min(kept/farShare, maxHeadroom))
	}
	held := make(heldBack, len(r.topics))
	for i := range r.topics {
		t := &r.topics[i]
		if t.hold = wire.Hold_HOLD_NONE; stuck[i] && room < t.margin(needed) {
			t.hold = wire.Hold_HOLD_EXPIRED
		} else if t.dues != nil && groups.Overspent(env, r.ids[i]) {
			t.hold = wire.Hold_HOLD_COMMITS
		}
		held[i] = t.hold != wire.Hold_HOLD_NONE
	}
	if !slices.Contains(held, true) {
		return nil
	}
	return held
}

// margin is wider for a topic that is held back already, since each new hold wastes all that producers have in flight.
func (t *topicHistory) margin(room uint64) uint64 {
	if t.heldAt > 0 {
		return room + room/2
	}
	return room
}

// keepsExpired reports whether a group or an archive needs history that is past the topic's size, or with byAge its age.
// It goes by the newest such mark. A group that has passed only the oldest has yet to give any room back.
func (t *topicHistory) keepsExpired(env group.Env, groups *group.Groups, id wire.TopicID, size uint64, byAge bool) bool {
	for i := range slices.Backward(t.above) {
		later := *t
		if later.above = t.above[i:]; later.pastSize(env, t.disk, size) || byAge && later.pastAge(env, id) {
			return !later.free(env, groups, id, wire.RetentionLimit_RETENTION_LIMIT_SIZE)
		}
	}
	return false
}

// drained reports whether a topic that is held back has history past its age that only waits for a checkpoint.
func (r *retention) drained(env group.Env, groups *group.Groups) bool {
	for i := range r.topics {
		if t := &r.topics[i]; t.hold != wire.Hold_HOLD_NONE && t.pastAge(env, r.ids[i]) && t.free(env, groups, r.ids[i], wire.RetentionLimit_RETENTION_LIMIT_AGE) {
			return true
		}
	}
	return false
}

// awaited answers a producer that asks whether its sends must still wait. To send them again would take more of the disks.
// Earlier rules take a list of any length, so it is read only if some topic waits.
func (m *Machine) awaited(c *identity.Cluster, member wire.MemberID, topics []byte) *wire.Refusal {
	if _, size := binary.Uvarint(topics); size <= 0 {
		return nil
	} else if identity.AwaitsReopening(c) {
		return identity.Closure(c)
	}
	r := &m.retention
	waiting := slices.DeleteFunc(slices.Clone(r.ids), func(id wire.TopicID) bool {
		return !c.MayWrite(member, id) || !m.isHeldBack(id) && !r.duesOf(id).overspent(c, sendsOf(member)) // if it may not, its batch will be told
	})
	if len(waiting) == 0 {
		return nil
	}
	for number := range wire.EachID(topics) {
		switch id := wire.TopicID(number); {
		case !waiting.Has(id):
		case m.isHeldBack(id) && r.of(id).hold == wire.Hold_HOLD_EXPIRED:
			return wire.Refuse(wire.Refusal_LIMIT, "the disks are nearly full, and topic %s takes no events until its groups and archives have taken the expired ones", c.Topic(id).GetName())
		default:
			return wire.Refuse(wire.Refusal_LIMIT, "the disks have no room for more of what topic %s keeps beside its size: see tallylog topic describe", c.Topic(id).GetName())
		}
	}
	return nil
}
