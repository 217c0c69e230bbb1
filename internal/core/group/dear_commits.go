package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Dues has what each member's commits have added to a topic ahead of new events, while the disks lack room for such bytes.
// Nobody is overspent at other times, or before the seventh rules.
type Dues interface {
	Overspent(c *identity.Cluster, topic wire.TopicID, member wire.MemberID) bool
	// Dear reports whether a commit of so many bytes may take more room than its events did.
	Dear(topic wire.TopicID, bytes, events uint64) bool
	Commit(topic wire.TopicID, member wire.MemberID, bytes, events uint64)
}

// chargeDues refuses an overspent member's small commits, unless no other member could take its lanes. Then appends wait instead.
func (g *group) chargeDues(env Env, member wire.MemberID, request *identity.Request, verdicts []*wire.LaneVerdict) *wire.Refusal {
	if g.own() || env.Accounts == nil {
		return nil
	}
	type charge struct {
		topic         wire.TopicID
		bytes, events uint64
	}
	charges := make([]charge, 0, lane.MaxGroupTopics)
	for topic, own := range credited(g, request.Body.GetGroup().GetCommit(), verdicts) {
		c := charge{topic: topic, bytes: uint64(keptBytes(request, own))}
		for _, v := range own {
			c.events += v.To - v.From
		}
		if env.Accounts.Overspent(env.Cluster, topic, member) && env.Accounts.Dear(topic, c.bytes, c.events) && g.anyWithinDues(env) {
			return wire.Refuse(wire.Refusal_LIMIT, "the brokers' disks are short, and the commits of member %d take far more room than their events: commit more events at a time, or give the disks more", member)
		}
		charges = append(charges, c)
	}
	for _, c := range charges {
		env.Accounts.Commit(c.topic, member, c.bytes, c.events)
	}
	return nil
}

// anyWithinDues reports whether some worker's member may commit in all the group's topics.
func (g *group) anyWithinDues(env Env) bool {
	return slices.ContainsFunc(g.Workers, func(w *wire.GroupWorkerState) bool {
		return !slices.ContainsFunc(g.topics, func(topic wire.TopicID) bool {
			return env.Accounts.Overspent(env.Cluster, topic, wire.MemberID(w.Peer.Member))
		})
	})
}

// Overspent reports whether one of a topic's groups has only overspent members to commit new events.
func (gs *Groups) Overspent(env Env, topic wire.TopicID) bool {
	overspent := func(member uint32) bool { return env.Accounts.Overspent(env.Cluster, topic, wire.MemberID(member)) }
	return slices.ContainsFunc(gs.groups, func(g *group) bool {
		return g.topics.Has(topic) && !g.own() && slices.ContainsFunc(env.Cluster.Group(g.Name).GetMembers(), overspent) && !g.anyWithinDues(env)
	})
}
