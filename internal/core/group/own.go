package group

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// own reports whether one member made the group alone. Retention does not wait for such a one.
func (g *group) own() bool { return identity.OwnerOf(g.Name) != "" }

func (g *group) owner(env Env) wire.MemberID { return wire.MemberID(g.config(env).Members[0]) }

// overtaken refuses an own group that could go on only by skipping events.
func (g *group) overtaken(env Env) *wire.Refusal {
	if !g.own() {
		return nil
	}
	for l := range strands(g) {
		if start := env.Lanes.Start(l.id); l.Committed < start && !l.finished() && !g.mayBeArchived(env, l) {
			return wire.Refuse(wire.Refusal_TRIMMED,
				"retention overtook group %q, which is at offset %d of %s, where events are kept from %d: delete it, and create it again", g.Name, l.Committed, l.inWords(env), start)
		}
	}
	return nil
}

// mayBeArchived reports whether an archive may have a lane's oldest uncommitted event.
func (g *group) mayBeArchived(env Env, l strand) bool {
	topic := l.id.Topic
	age := env.Cluster.Topic(topic).GetArchiveAge()
	expired := env.sixthRules() && age > 0 && len(l.Marks) > 0 && env.Settled-l.Marks[0].Date > age
	return env.Cluster.Archived(topic) && !g.Overtaken && !expired
}

// noteOvertaken is for a change of the configuration, which may list an archive that begins after the group's place.
func (g *group) noteOvertaken(env Env) {
	if env.sixthRules() && env.Before != nil && slices.ContainsFunc(g.topics, func(topic wire.TopicID) bool { return !env.Before.Archived(topic) }) {
		env.Cluster = env.Before
		g.Overtaken = g.overtaken(env) != nil
	}
}

// closed says why an own group can have no workers, if so. Its commits free no room, so it gets none of the disks' reserve.
func (g *group) closed(env Env) *wire.Refusal {
	if g.own() && env.Reserve != nil {
		return wire.Refuse(wire.Refusal_LIMIT, "the brokers' disks are full, so members' own groups wait")
	}
	return cmp.Or(g.overtaken(env), g.ledgerFull(env))
}

func (g *group) ledgerFull(env Env) *wire.Refusal {
	if g.own() && g.overdrawn(env, g.owner(env), 1) {
		return wire.Refuse(wire.Refusal_LIMIT, "its member's ledgers have their part of the topic's size, so group %q waits for new events or a larger size", g.Name)
	}
	if g.own() && !env.sixthRules() && env.OwnLedgersFull != nil && env.OwnLedgersFull(env.Cluster, wire.TopicID(g.Topic)) {
		return wire.Refuse(wire.Refusal_LIMIT, "the ledgers of members' own groups have their part of the topic's size, so group %q waits for new events or a larger size", g.Name)
	}
	return nil
}

// endAll ends every session.
func (g *group) endAll(env Env, cause wire.Cause) {
	for _, s := range g.sessions() {
		g.end(env, s, cause)
	}
}
