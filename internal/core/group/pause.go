package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// pause notes which lanes a member wants paused.
func (gs *Groups) pause(env Env, peer identity.Peer, encoded []byte) (*wire.GroupResult, *wire.Refusal) {
	op := new(wire.Pause)
	if !env.fifthRules() || wire.Decode(encoded, op) != nil {
		return nil, wire.Refuse(wire.Refusal_INVALID, "unknown group request")
	}
	g, unknown := gs.begun(env, op.Group)
	switch {
	case g == nil:
		return nil, unknown
	case !peer.Roles.Has(identity.Worker|identity.Admin) || !env.Cluster.MayWork(peer.Member, g.Name):
		return nil, wire.Refuse(wire.Refusal_DENIED, "only a worker or admin of one of its members may ask to pause group %q", g.Name)
	case g.denial(env, peer) != nil:
		return nil, g.denial(env, peer)
	case slices.ContainsFunc(op.Lanes, func(number uint32) bool { return number >= uint32(len(g.Lanes)) }):
		return nil, wire.Refuse(wire.Refusal_NOT_FOUND, "group %q has %d lanes, counted from 0", g.Name, len(g.Lanes))
	}
	member, meant, changed := uint32(peer.Member), make([]bool, len(g.Lanes)), []*wire.GroupLaneState(nil)
	named := make([]bool, len(g.Lanes))
	for _, number := range op.Lanes {
		named[number] = true
	}
	for number, l := range g.Lanes {
		withParent := op.Resume && slices.Contains(l.InheritedPausers, member) && meant[env.birth(strandAt(g, 0, number).id).GetParent()]
		if meant[number] = named[number] || len(op.Lanes) == 0 || withParent; meant[number] && slices.Contains(l.Pausers, member) == op.Resume {
			changed = append(changed, l)
		}
	}
	// History keeps the moves that it may cause, so it counts as a join that moves as many.
	if !op.Resume && len(changed) > 0 {
		if refusal := g.chargeMoves(env, peer.Member, len(changed), 1); refusal != nil {
			return nil, refusal
		}
	}
	for _, l := range changed {
		if at, asks := slices.BinarySearch(l.Pausers, member); asks {
			l.Pausers = slices.Delete(l.Pausers, at, at+1)
		} else {
			l.Pausers = slices.Insert(l.Pausers, at, member)
		}
	}
	for number, l := range g.Lanes {
		l.InheritedPausers = slices.DeleteFunc(l.InheritedPausers, func(m uint32) bool { return m == member && meant[number] })
	}
	g.reviewPauses(env)
	return &wire.GroupResult{}, nil
}

// inheritPause keeps a paused lane's keys paused in a new child. Whoever asked for only some lanes cannot have named that one.
func (g *group) inheritPause(env Env, child, parent *wire.GroupLaneState) {
	child.Pausers = slices.Clone(parent.Pausers)
	for _, member := range parent.Pausers {
		if env.sixthRules() && slices.ContainsFunc(g.Lanes, func(l *wire.GroupLaneState) bool { return !slices.Contains(l.Pausers, member) }) {
			child.InheritedPausers = append(child.InheritedPausers, member)
		}
	}
}

// reviewPauses pauses the lanes that a vote names, and those for which f+1 of the group's members ask, or all of them.
func (g *group) reviewPauses(env Env) {
	works := func(member uint32) bool { return env.Cluster.MayWork(wire.MemberID(member), g.Name) }
	seated := func(member uint32) bool { return works(member) && env.Cluster.Votes(wire.MemberID(member)) }
	voted, members := lane.Set(g.config(env).Paused), quorum.Count(g.config(env).Members, works)
	for number, l := range g.Lanes {
		paused := voted.Has(number) || quorum.Count(l.Pausers, seated) >= env.Cluster.Witnesses() || quorum.Count(l.Pausers, works) >= max(members, 1)
		if paused == l.Paused {
			continue
		}
		l.Paused, g.unsettled, g.changed = paused, true, true
		if restartAge(env, l); paused && l.Owner != 0 && l.Moving == wire.Cause_CAUSE_NONE {
			g.askToGiveUp(env, l, wire.Cause_CAUSE_PAUSE)
		}
	}
	g.sortLanes()
}
