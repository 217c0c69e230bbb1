package state

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Under the first rules all topics have one floor, ages go by block time, and only the
// bytes of bundles and requests count. Those chapters have no seals, so after the switch
// they still go whole, once every topic can do without them.

func (m *Machine) retainByFirstRules(env group.Env, block *control.Block, out *Outcome) {
	r, leaving := &m.retention, env.Cluster.Rules() != identity.FirstRules
	if r.latest == nil {
		r.latest = &wire.RetentionMark{Time: env.Time}
	}
	out.Checkpoint = leaving || r.dueAfter(env, env.Time-r.latest.GetTime(), env.Cluster.Config.GetSettings().GetRetentionAge(), func() bool {
		return releasedByFirstRules(env, m.groups, r.chapters.above, r.latest.GetBytes())
	})
	if out.Checkpoint {
		for mark, _ := r.oldestFirstRulesMark(env); !leaving && mark != nil && allCommittedPast(env, m.groups, mark); mark, _ = r.oldestFirstRulesMark(env) {
			r.chapters = marks{withoutEnds(mark), slices.Delete(r.chapters.above, 0, 1)}
			for i, topic := range mark.GetTopics() {
				m.lanes.startAt(i, topic.GetEnds())
			}
		}
		r.markByFirstRules(env, &m.lanes)
	}
	if out.Floor = r.chapters.floor.GetHeight(); leaving {
		r.leaveFirstRules(env, r.uncountedByFirstRules(&m.lanes, block.BundleBytes(env.Cluster)))
	}
}

func (r *retention) markByFirstRules(env group.Env, lanes *LaneView) {
	mark := &wire.RetentionMark{Number: r.latest.GetNumber() + 1, Height: env.Height, Time: env.Time, Bytes: r.bytes}
	for _, topic := range lanes.topics {
		mark.Topics = append(mark.Topics, &wire.TopicEnds{Ends: topic.ends()})
	}
	all := r.chapters.above
	all = append(all, mark)
	if len(all) > maxMarks {
		closest, least := 0, all[1].GetNumber()-r.chapters.floor.GetNumber()
		for i := 1; i < len(all)-1; i++ {
			if gap := all[i+1].GetNumber() - all[i-1].GetNumber(); gap < least {
				closest, least = i, gap
			}
		}
		all = slices.Delete(all, closest, closest+1)
	}
	r.latest, r.chapters.above, r.entries = withoutEnds(mark), all, 0
}

// uncountedByFirstRules returns, for each mark, the disk that it and the later ones take beyond
// their bytes. The index is known. Padding is known only in sum, from what brokers say that their
// bundles take, so it is shared by how many writes each mark may have had.
func (r *retention) uncountedByFirstRules(lanes *LaneView, bundleBytes uint64) []uint64 {
	all, before := r.chapters.above, r.chapters.floor
	index, writes := make([]uint64, len(all)), make([]uint64, len(all))
	var kept, allWrites uint64
	for i, mark := range all {
		events, summary := uint64(0), uint64(2*pageDisk)
		for topic, ends := range mark.GetTopics() {
			for number, end := range ends.GetEnds() {
				events, summary = events+end-lanes.topics[topic].starts[number], summary+min(end, 1)*laneDisk
			}
		}
		index[i] = (events-kept)*rowDisk + (mark.GetNumber()-before.GetNumber())*summary
		writes[i] = min(events-kept, mark.GetHeight()-before.GetHeight())
		kept, allWrites, before = events, allWrites+writes[i], mark
	}
	padding := min(bundleBytes-min(bundleBytes, r.bytes-r.chapters.floor.GetBytes()), kept*pageDisk)
	uncounted := make([]uint64, len(all)+1)
	for i := range slices.Backward(all) {
		uncounted[i] = uncounted[i+1] + index[i] + padding/max(allWrites, 1)*writes[i]
	}
	return uncounted
}

// leaveFirstRules starts every mark's age again, since a wrong clock may have dated them.
func (r *retention) leaveFirstRules(env group.Env, uncounted []uint64) {
	for i, mark := range r.chapters.above {
		r.firstRulesMarks = append(r.firstRulesMarks, &wire.RetentionMark{
			Height: mark.Height, Time: env.Elapsed, BlockTime: mark.Time, Bytes: mark.Bytes, Disk: uncounted[i], Topics: mark.Topics,
		})
	}
	r.disk, r.latest = r.bytes, &wire.RetentionMark{Height: env.Height, Time: env.Elapsed, Bytes: r.bytes, Disk: r.bytes}
	r.addTopics(env.Cluster)
	r.chapters.above = nil
	r.passFirstRulesMark(r.floorByFirstRules())
	for i := range r.topics {
		r.topics[i].open.After, r.topics[i].open.Since = env.Height, env.Time
	}
}

// lookUpSteps lets events from the first rules be found by their own dates, for as long as any is kept.
func (m *Machine) lookUpSteps() control.Steps {
	if len(m.retention.firstRulesMarks) > 0 {
		return m.control.RealSteps()
	}
	return m.control.Steps()
}

// floorByFirstRules is that of every topic.
func (r *retention) floorByFirstRules() *wire.RetentionMark {
	floor := r.chapters.floor
	return &wire.RetentionMark{Height: floor.GetHeight(), BlockTime: floor.GetTime(), Bytes: floor.GetBytes()}
}

func (r *retention) passFirstRulesMark(mark *wire.RetentionMark) {
	r.chapters.floor = &wire.RetentionMark{Height: mark.GetHeight(), Disk: mark.GetBytes()}
	for i := range r.topics {
		if t := &r.topics[i]; t.floor.GetHeight() < mark.GetHeight() {
			t.floor = &wire.RetentionMark{Height: mark.GetHeight(), BlockTime: mark.GetBlockTime()}
		}
	}
}

// removeFirstRulesHistory is for after the switch.
func (m *Machine) removeFirstRulesHistory(env group.Env, out *Outcome) {
	r := &m.retention
	for mark, limit := r.oldestFirstRulesMark(env); mark != nil && allCommittedPast(env, m.groups, mark); mark, limit = r.oldestFirstRulesMark(env) {
		r.passFirstRulesMark(mark)
		r.firstRulesMarks = slices.Delete(r.firstRulesMarks, 0, 1)
		for i, topic := range mark.GetTopics() {
			m.startAt(env, i, topic.GetEnds(), limit, out)
		}
	}
}

// oldestFirstRulesMark returns that mark if it is past the size or the longest age, and else nil.
func (r *retention) oldestFirstRulesMark(env group.Env) (*wire.RetentionMark, wire.RetentionLimit) {
	settings := env.Cluster.Config.GetSettings()
	all, now, bytes, age := r.firstRulesMarks, env.Elapsed, r.disk, settings.GetRetentionAge()
	if env.Cluster.Rules() == identity.FirstRules {
		all, now, bytes = r.chapters.above, env.Time, r.bytes
	}
	for _, topic := range env.Cluster.Config.GetTopics() {
		age = max(age, topic.GetRetentionAge())
	}
	switch {
	case len(all) == 0:
	case now-all[0].GetTime() >= age:
		return all[0], wire.RetentionLimit_RETENTION_LIMIT_AGE
	case bytes-all[0].GetBytes() >= settings.GetRetentionBytes(), r.crowdedByFirstRules(env):
		return all[0], wire.RetentionLimit_RETENTION_LIMIT_SIZE
	}
	return nil, wire.RetentionLimit_RETENTION_LIMIT_NONE
}

// crowdedByFirstRules reports whether disks are full, and history is past the size once all that
// it takes is counted. With room to spare that waits, so that an upgrade by itself removes nothing.
func (r *retention) crowdedByFirstRules(env group.Env) bool {
	all, size := r.firstRulesMarks, env.Cluster.Config.GetSettings().GetRetentionBytes()
	if len(all) == 0 || env.Room < wire.Room_ROOM_LOW {
		return false
	}
	if env.Cluster.Rules() < identity.FourthRules {
		return r.disk-r.chapters.floor.GetDisk()+all[0].GetDisk() > size
	}
	// The whole size must follow the oldest mark.
	after := r.disk - all[0].GetBytes()
	if len(all) > 1 {
		after += all[1].GetDisk()
	}
	return after >= size
}

// expiredByFirstRules returns each topic's ends in that mark.
func (r *retention) expiredByFirstRules(env group.Env) [][]uint64 {
	ends := make([][]uint64, len(env.Cluster.Config.GetTopics()))
	mark, _ := r.oldestFirstRulesMark(env)
	for i, topic := range mark.GetTopics() {
		ends[i] = topic.GetEnds()
	}
	return ends
}

func releasedByFirstRules(env group.Env, groups *group.Groups, all []*wire.RetentionMark, bytes uint64) bool {
	return len(all) > 0 && bytes-all[0].GetBytes() >= env.Cluster.Config.GetSettings().GetRetentionBytes() && allCommittedPast(env, groups, all[0])
}

func allCommittedPast(env group.Env, groups *group.Groups, mark *wire.RetentionMark) bool {
	for i, topic := range mark.GetTopics() {
		if groups.HeldLane(env, wire.TopicID(env.Cluster.Config.Topics[i].Id), topic.GetEnds()) != nil {
			return false
		}
	}
	return !identity.RetentionPaused(env.Cluster) // a group's vote may be lost
}

func withoutEnds(mark *wire.RetentionMark) *wire.RetentionMark {
	return &wire.RetentionMark{Number: mark.GetNumber(), Height: mark.GetHeight(), Time: mark.GetTime(), Bytes: mark.GetBytes()}
}
