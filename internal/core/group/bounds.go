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
	each := len(bounds.Until) / len(g.topics)
	for s := range strands(g) {
		if s.Voted = nil; each > 0 {
			s.Until = new(lane.At(bounds.Until[lane.PlaceOf(s.name)*each:][:each], s.id.Number))
		}
	}
	slices.SortStableFunc(bounds.Rejections, func(a, b *wire.VotedRejection) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, r := range bounds.Rejections {
		if s, exists := strandNamed(g, r.Strand()); exists { // unless the group never began
			s.Voted = append(s.Voted, r)
		}
	}
	g.reviewBounds(env)
}

// reviewBounds passes the rejected events that vacant lanes have come to, and asks for each lane whose grant must change.
func (g *group) reviewBounds(env Env) {
	for l := range strands(g) {
		for len(l.Voted) > 0 && (l.Voted[0].Offset < l.Committed || g.passRejected(env, l)) {
			l.Voted = l.Voted[1:]
		}
		stop, granted := stopOf(l.GroupLaneState), l.GrantedUntil
		if l.whole.Owner == 0 || l.whole.Moving != wire.Cause_CAUSE_NONE || stop == granted {
			continue
		}
		// A rejected event cannot be passed until it exists, so a new grant would be the same.
		if stop == nil || granted == nil || *stop != *granted || finished(l.whole) || *stop == l.Committed && *stop < l.end(env) {
			g.askToGiveUp(env, l.whole, wire.Cause_CAUSE_BOUND)
		}
	}
	if slices.ContainsFunc(g.open, finished) {
		g.sortLanes()
		g.unsettled = true
	}
}

func (g *group) passRejected(env Env, s strand) bool {
	l, r := s.whole, s.Voted[0]
	if l.Owner != 0 || unborn(l) || r.Offset != s.Committed || r.Offset >= s.end(env) {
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
	g.record(env, s.id.Topic, &wire.GroupRecord{Kind: wire.GroupRecord_COMMIT, Lane: s.id.Number, Epoch: l.Epoch, From: r.Offset, To: r.Offset + 1})
	g.record(env, s.id.Topic, &wire.GroupRecord{Kind: wire.GroupRecord_REJECTION, Lane: s.id.Number, Epoch: l.Epoch, From: r.Offset, To: r.Offset + 1, Reason: r.Reason, Approvers: approvers})
	s.Committed, l.Stalls = r.Offset+1, 0
	dropCommittedMarks(s.GroupLaneState)
	restartAge(env, l)
	if move := g.moves[r.Strand()]; move != nil {
		move.From, move.To = s.Committed, s.Committed
	}
	return true
}

// stopOf returns the first offset of a strand that no owner may handle, or nil.
func stopOf(l *wire.GroupLaneState) *uint64 {
	if len(l.Voted) > 0 && (l.Until == nil || l.Voted[0].Offset < *l.Until) {
		return new(l.Voted[0].Offset)
	} else if l.Until != nil {
		return new(*l.Until)
	}
	return nil
}

// atEnd reports whether a strand has come to its group's end.
func atEnd(s *wire.GroupLaneState) bool { return s.Until != nil && s.Committed >= *s.Until }

// finished reports whether all of a lane's strands have.
func finished(l *wire.GroupLaneState) bool {
	return !anyPart(l, func(s *wire.GroupLaneState) bool { return !atEnd(s) })
}
