package group

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A group may have an end, and the members may vote to reject an event. A grant names the first such offset, and
// its owner handles nothing from there on. So no handler is given a rejected event, which may crash it.

// followBounds copies them from the configuration.
func (g *group) followBounds(env Env) {
	bounds := identity.BoundsOf(g.config(env))
	for number, l := range g.Lanes {
		if l.Voted = nil; len(bounds.Until) > 0 {
			l.Until = new(lane.At(bounds.Until, number))
		}
	}
	slices.SortStableFunc(bounds.Rejections, func(a, b *wire.VotedRejection) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, r := range bounds.Rejections {
		if int(r.Lane) < len(g.Lanes) { // unless the group never began
			g.Lanes[r.Lane].Voted = append(g.Lanes[r.Lane].Voted, r)
		}
	}
	g.reviewBounds(env)
}

// reviewBounds passes the rejected events that vacant lanes have come to, and asks for each lane whose grant must change.
func (g *group) reviewBounds(env Env) {
	for number, l := range g.Lanes {
		for len(l.Voted) > 0 && (l.Voted[0].Offset < l.Committed || g.passRejected(env, number)) {
			l.Voted = l.Voted[1:]
		}
		stop, granted := stopOf(l), l.GrantedUntil
		if l.Owner == 0 || l.Moving != wire.Cause_CAUSE_NONE || stop == granted {
			continue
		}
		// A rejected event cannot be passed until it exists, so a new grant would be the same.
		if stop == nil || granted == nil || *stop != *granted || finished(l) || *stop == l.Committed && *stop < g.laneEnd(env, number) {
			g.askToGiveUp(env, l, wire.Cause_CAUSE_BOUND)
		}
	}
	if slices.ContainsFunc(g.open, finished) {
		g.sortLanes()
		g.unsettled = true
	}
}

func (g *group) passRejected(env Env, number int) bool {
	l := g.Lanes[number]
	r := l.Voted[0]
	if l.Owner != 0 || l.Birth != nil || r.Offset != l.Committed || r.Offset >= g.laneEnd(env, number) {
		return false
	}
	if env.sixthRules() {
		if env.Height == g.Identity.GetId() { // that block may have records of the last group of the name too
			return false
		}
		// The vote has an epoch of its own, so that the ledger credits nothing that the last owner staged.
		l.Epoch = max(l.Epoch, env.IDFloor) + 1
		g.unsettled, g.changed = true, true
	}
	lists := func(c *wire.Cluster) bool {
		return slices.ContainsFunc(c.GetGroups(), func(config *wire.Group) bool {
			return config.Name == g.Name && slices.ContainsFunc(identity.BoundsOf(config).Rejections, func(x *wire.VotedRejection) bool { return proto.Equal(x, r) })
		})
	}
	approvers := g.config(env).Members
	if !g.own() {
		approvers = env.Approvers(lists)
	}
	g.record(env, &wire.GroupRecord{Kind: wire.GroupRecord_COMMIT, Lane: r.Lane, Epoch: l.Epoch, From: r.Offset, To: r.Offset + 1})
	g.record(env, &wire.GroupRecord{Kind: wire.GroupRecord_REJECTION, Lane: r.Lane, Epoch: l.Epoch, From: r.Offset, To: r.Offset + 1, Reason: r.Reason, Approvers: approvers})
	l.Committed, l.Stalls = r.Offset+1, 0
	dropCommittedMarks(l)
	restartAge(env, l)
	if move := g.moves[r.Lane]; move != nil {
		move.From, move.To = l.Committed, l.Committed
	}
	return true
}

// stopOf returns the first offset that no owner may handle, or nil.
func stopOf(l *wire.GroupLaneState) *uint64 {
	if len(l.Voted) > 0 && (l.Until == nil || l.Voted[0].Offset < *l.Until) {
		return new(l.Voted[0].Offset)
	} else if l.Until != nil {
		return new(*l.Until)
	}
	return nil
}

func finished(l *wire.GroupLaneState) bool { return l.Until != nil && l.Committed >= *l.Until }

// laneEnd returns where a lane ends for this group.
func (g *group) laneEnd(env Env, number int) uint64 {
	end := env.Lanes.End(g.laneID(number))
	if l := g.Lanes[number]; l.Until != nil {
		return min(end, max(*l.Until, l.Committed))
	}
	return end
}
