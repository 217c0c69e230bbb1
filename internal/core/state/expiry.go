package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A topic is far past its size by this share of that size, or of an equal share of the
// cluster's if that is more. Until then all fit in the quarter that disks have to spare.
const farShare = 8

// topicHistory is what retention knows of one topic. It has a mark only for a checkpoint
// before which it got something, and inside large steps.
type topicHistory struct {
	marks
	disk      uint64            // that all its history so far has counted for
	leaves    uint64            // that other topics' events in its batches would add to extracts of all that
	extracted uint64            // those of the leaves that lie at or below the floor of chapters; derived
	open      *wire.ExtractSeal // of what it has got since the latest checkpoint
	removedBy wire.RetentionLimit
	inner     []*wire.RetentionMark // inside the open step; they have no time yet
	records   uint64                // what that step's group records count for
	ownPaidAt uint64                // before the sixth rules, the value of disk at which other history has matched all records of members' own groups
	archives  archives
	arrivals  []*wire.RetentionMark // oldest first

	ledgers       ledgers
	dues          *dues
	hold          wire.Hold // in the block in hand, from the seventh rules
	heldAt        uint64    // what it kept when it was held back, while it is
	letIn         uint64    // all the same, in the block in hand
	mostUnmatched uint64    // for the block in hand
	mostOwed      uint64    // likewise; debts get a share of it
}

// Removal is events that one checkpoint took from a topic.
type Removal struct {
	Topic  string
	Events uint64
	Limit  wire.RetentionLimit
}

func (t *topicHistory) kept() uint64 { return t.after(t.floor, t.disk) }

func (r *retention) kept() (all uint64) {
	for i := range r.topics {
		all += r.topics[i].kept()
	}
	return all
}

// after returns what the disks hold of the topic after a mark, of so much history.
func (t *topicHistory) after(mark *wire.RetentionMark, disk uint64) uint64 {
	return disk - mark.GetDisk() + t.leavesAfter(mark)
}

func (t *topicHistory) leavesAfter(mark *wire.RetentionMark) uint64 {
	return t.extracted - min(t.extracted, mark.GetLeaves())
}

func (t *topicHistory) snapshot() *wire.TopicHistory {
	return &wire.TopicHistory{
		Disk: t.disk, Leaves: t.leaves, Floor: t.floor, Marks: slices.Clone(t.above), Open: proto.CloneOf(t.open), RemovedBy: t.removedBy,
		Inner: slices.Clone(t.inner), Records: t.records, Archives: t.archives, OwnPaidAt: t.ownPaidAt,
		Ledgers: t.ledgers.added, Matched: t.ledgers.matched, Events: t.ledgers.events, Debts: slices.Clone(t.ledgers.debts),
		Churn: t.ledgers.churn.added, MatchedChurn: t.ledgers.churn.matched, HeldAt: t.heldAt, Dues: proto.CloneOf((*wire.Dues)(t.dues)), Arrivals: slices.Clone(t.arrivals),
	}
}

// addTopics starts the history of each topic that has none. From the fifth rules, each step that is yet to begin gets trees.
func (r *retention) addTopics(c *identity.Cluster) {
	for _, topic := range c.Config.GetTopics()[len(r.topics):] {
		r.ids = append(r.ids, wire.TopicID(topic.GetId()))
		r.topics = append(r.topics, topicHistory{open: &wire.ExtractSeal{Topic: topic.GetId()}})
	}
	for i := range r.topics {
		if open := r.topics[i].open; c.Rules() >= identity.FifthRules && open.Disk == 0 {
			open.Number = max(open.Number, 1)
		}
	}
}

// sizeLimits returns the bytes that each topic may keep. Those with no size of their own
// share the rest of the cluster's. If they need more, only the largest are cut, all to one size.
func (r *retention) sizeLimits(c *identity.Cluster) []uint64 {
	limits, left := make([]uint64, len(r.topics)), c.Config.GetSettings().GetRetentionBytes()
	var sharing []uint64
	for i := range r.topics {
		if limits[i] = c.Topic(r.ids[i]).GetRetentionBytes(); limits[i] == 0 {
			t := &r.topics[i]
			sharing = append(sharing, t.counted(t.floor, t.disk))
		}
		left -= limits[i]
	}
	slices.Sort(sharing)
	for len(sharing) > 1 && sharing[0] < left/uint64(len(sharing)) {
		left, sharing = left-sharing[0], sharing[1:]
	}
	for i := range limits {
		if limits[i] == 0 {
			limits[i] = max(left/uint64(len(sharing)), 1)
		}
	}
	return limits
}

// ownLedgersFull reports whether members' own groups have added a quarter of a topic's size more than all else has.
// It is the only bound on those under the fifth rules.
func (r *retention) ownLedgersFull(c *identity.Cluster, id wire.TopicID) bool {
	i, ok := r.ids.Find(id)
	if !ok {
		return false
	}
	t := &r.topics[i]
	ahead := min(max(t.ownPaidAt, t.disk)-t.disk, t.kept())
	return ahead > minOverheadBytes && ahead > r.sizeLimits(c)[i]/4
}

func (t *topicHistory) pastAge(env group.Env, id wire.TopicID) bool {
	return len(t.above) > 0 && (env.Elapsed-t.above[0].GetTime() >= env.Cluster.RetentionAge(id) || env.Cluster.Topic(id).GetDeleted())
}

// pastSize reports whether the oldest mark has the limit after it, of so much history. Before
// the fourth rules it is enough, while disks are full, to be far past the limit.
func (t *topicHistory) pastSize(env group.Env, disk, limit uint64) bool {
	if len(t.above) == 0 {
		return false
	}
	if past := t.counted(t.above[0], disk) >= limit; past || env.Cluster.Rules() >= identity.FourthRules {
		return past
	}
	share := env.Cluster.Config.GetSettings().GetRetentionBytes() / uint64(len(env.Cluster.Config.GetTopics()))
	kept := t.after(t.floor, disk)
	return env.Room >= wire.Room_ROOM_LOW && kept > limit && kept-limit > max(limit, share)/farShare
}

// expiry returns the more pressing of the limits that the oldest mark is past, given the topic's size.
func (t *topicHistory) expiry(env group.Env, id wire.TopicID, size uint64) wire.RetentionLimit {
	switch {
	case t.pastSize(env, t.disk, size):
		return wire.RetentionLimit_RETENTION_LIMIT_SIZE
	case t.pastAge(env, id):
		return wire.RetentionLimit_RETENTION_LIMIT_AGE
	}
	return wire.RetentionLimit_RETENTION_LIMIT_NONE
}

// free reports whether no group or archive holds the events before the oldest mark, which is past a limit.
// After a recovery, one whose vote was lost may.
func (t *topicHistory) free(env group.Env, groups *group.Groups, id wire.TopicID, limit wire.RetentionLimit) bool {
	if identity.RetentionPaused(env.Cluster) {
		return false
	}
	if env.Cluster.Rules() < identity.SixthRules && len(t.archives) > 0 && reach(t.above[0]) <= t.archives.reachedBy(env.Cluster.Witnesses(), claimed) {
		groups = groups.WithinKept(env, id)
	}
	return t.archived(env, limit) && groups.HeldLane(env, id, t.above[0].GetEnds()) == nil
}

// removeExpired moves each topic's floor to its last mark that is past its age or its size,
// and that is free. Age comes first, since that may leave room for all.
func (m *Machine) removeExpired(env group.Env, out *Outcome) {
	r := &m.retention
	remove := func(i int, limit wire.RetentionLimit, expired func(*topicHistory) bool) {
		var ends []uint64
		for t := &r.topics[i]; expired(t) && t.free(env, m.groups, r.ids[i], limit); t.raise(0) {
			ends = t.above[0].GetEnds()
		}
		m.startAt(env, i, ends, limit, out)
	}
	for i := range r.topics {
		remove(i, wire.RetentionLimit_RETENTION_LIMIT_AGE, func(t *topicHistory) bool { return t.pastAge(env, r.ids[i]) })
	}
	bySize := func(env group.Env) {
		for i, limit := range r.sizeLimits(env.Cluster) {
			remove(i, wire.RetentionLimit_RETENTION_LIMIT_SIZE, func(t *topicHistory) bool { return t.pastSize(env, t.disk, limit) })
		}
	}
	// Before the fourth rules, full disks cut below a size, but only if nothing else goes, which may give them room.
	ample := env
	ample.Room = wire.Room_ROOM_AMPLE
	if bySize(ample); len(out.Removed) == 0 && env.Room >= wire.Room_ROOM_LOW {
		bySize(env)
	}
}

// startAt removes a topic's events below some offsets, if it still has any, and says so.
func (m *Machine) startAt(env group.Env, index int, offsets []uint64, limit wire.RetentionLimit, out *Outcome) {
	var events uint64
	for number, offset := range offsets {
		events += offset - min(offset, m.lanes.topics[index].starts[number])
	}
	if events > 0 {
		m.lanes.startAt(index, offsets)
		m.retention.topics[index].removedBy = limit
		out.Removed = append(out.Removed, Removal{env.Cluster.Topic(m.retention.ids[index]).GetName(), events, limit})
	}
}

// released reports whether history past a size is kept only for want of a checkpoint.
// A full cluster takes no bytes, so it would otherwise stay full for a whole period.
func (r *retention) released(env group.Env, groups *group.Groups) bool {
	for i, limit := range r.sizeLimits(env.Cluster) {
		if t := &r.topics[i]; t.pastSize(env, t.newest().GetDisk(), limit) && t.free(env, groups, r.ids[i], wire.RetentionLimit_RETENTION_LIMIT_SIZE) {
			return true
		}
	}
	return pressed(env) && r.lastChapterToGo(env) >= 0 || releasedByFirstRules(env, groups, r.firstRulesMarks, r.latest.GetDisk()) ||
		r.crowdedByFirstRules(env) && allCommittedPast(env, groups, r.firstRulesMarks[0])
}

// expiredEnds returns, for each topic, the offsets below which events would go next if
// its groups had committed them. They are nil if none would.
func (r *retention) expiredEnds(env group.Env) [][]uint64 {
	ends := r.expiredByFirstRules(env)
	for i, limit := range r.sizeLimits(env.Cluster) {
		if t := &r.topics[i]; t.pastAge(env, r.ids[i]) || t.pastSize(env, t.disk, limit) {
			ends[i] = t.above[0].GetEnds()
		}
	}
	return ends
}

// describe says how a topic stands against its limits.
func (r *retention) describe(env group.Env, groups *group.Groups, id wire.TopicID) *wire.TopicRetention {
	i, ok := r.ids.Find(id)
	if !ok {
		return nil
	}
	t := &r.topics[i]
	d := &wire.TopicRetention{
		KeptBytes: t.kept(), LimitBytes: r.sizeLimits(env.Cluster)[i], Age: env.Cluster.RetentionAge(id),
		RemovedBy: t.removedBy, HeldLane: groups.HeldLane(env, id, r.expiredEnds(env)[i]), Archives: r.standings(env, id),
		ReplayedFrom: groups.ReplayedFrom(env, id),
	}
	if o := t.open; env.Cluster.Rules() >= identity.FifthRules {
		d.Next, d.Checkpoint = &wire.ExtractSeal{After: o.After, Previous: o.Previous, Number: o.Number, Disk: o.Disk}, r.stepStart(t)
	}
	if len(t.archives) > 0 && env.Cluster.Rules() >= identity.SixthRules {
		d.Due = new(t.dueHeight(env, groups, id, d.LimitBytes))
	}
	if env.Cluster.Rules() >= identity.SeventhRules {
		d.BesideBytes, d.Hold, d.HeldWriters = t.beside(), t.hold, t.dues.heldWriters(env.Cluster)
		d.Paused = identity.RetentionPaused(env.Cluster)
	}
	return d
}

// removedSince reports whether a topic's floor is at or after a moment.
func (r *retention) removedSince(env group.Env, steps control.Steps, id wire.TopicID, moment int64) bool {
	var floor *wire.RetentionMark
	if env.Cluster.Rules() == identity.FirstRules {
		floor = r.floorByFirstRules()
	} else if t := r.of(id); t != nil {
		floor = t.floor
	}
	height := max(floor.GetHeight(), floor.GetInside())
	return moment > 0 && height > 0 && steps.Since(moment)(height, floor.GetBlockTime())
}
