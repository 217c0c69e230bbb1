package group

import (
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// configure follows a new version of the cluster's configuration: it adds and
// removes groups, and ends the sessions that are no longer allowed.
func (gs *Groups) configure(env Env) {
	gs.followRecovery(env)
	config := env.Cluster.Config
	if gs.state.ClusterVersion == config.Version && gs.state.ClusterRevocations == env.Cluster.Revocations() {
		return
	}
	founding := gs.state.ClusterVersion == 0
	if founding {
		gs.state.JoinsPaidAt = make([]int64, env.Cluster.Size())
	}
	if gs.state.SurplusPaidAt == nil && !env.firstRules() {
		gs.state.SurplusPaidAt = make([]int64, env.Cluster.Size())
		gs.leaveFirstRules(env)
	}
	gs.state.ClusterVersion, gs.state.ClusterRevocations = config.Version, env.Cluster.Revocations()
	previous := gs.groups
	gs.groups, gs.state.Groups = nil, nil
	for _, g := range previous {
		g.endOutdatedSessions(env)
		if g.exists(env) {
			gs.groups, gs.state.Groups = append(gs.groups, g), append(gs.state.Groups, g.GroupState)
		} else if !env.firstRules() {
			gs.noteDeleted(env, g)
		}
	}
	for _, wanted := range config.Groups {
		if gs.named(wanted.Name) == nil {
			if g := gs.create(env, wanted); !founding && !env.firstRules() {
				g.succeed(env)
			}
		}
	}
}

// endOutdatedSessions ends those that are no longer allowed. Workers learn the kind of
// copies and the session timeout only by joining, so a change of either ends all.
func (g *group) endOutdatedSessions(env Env) {
	config := g.config(env)
	rejoin := config.GetCopies() != g.Copies || config.GetSessionTimeout() != g.SessionTimeout
	g.Copies, g.SessionTimeout = config.GetCopies(), config.GetSessionTimeout()
	for _, s := range g.sessions() {
		if !g.exists(env) || !s.allowed(env) {
			g.end(env, s, wire.Cause_CAUSE_DENIED)
		} else if rejoin {
			g.end(env, s, wire.Cause_CAUSE_RECONFIGURED)
		}
	}
}

func (gs *Groups) create(env Env, config *wire.Group) *group {
	g := gs.index(&wire.GroupState{
		Name: config.Name, Topic: config.Topic, Copies: config.Copies, SessionTimeout: config.SessionTimeout, ReviewedAt: env.Elapsed,
	})
	gs.state.Groups = append(gs.state.Groups, g.GroupState)
	for range env.Cluster.Size() {
		g.Standings = append(g.Standings, &wire.GroupStanding{})
	}
	for number := range int(env.Cluster.Topic(wire.TopicID(config.Topic)).GetLanes()) {
		id := g.laneID(number)
		start := env.Lanes.Start(id)
		if number < len(config.Start) {
			start = min(max(start, config.Start[number]), env.Lanes.End(id))
		}
		l := &wire.GroupLaneState{Committed: start, ReviewedCommitted: start, ReviewedEnd: start}
		if env.thirdRules() && start < env.Lanes.End(id) {
			dateBacklog(env, l, id)
		}
		g.Lanes = append(g.Lanes, l)
	}
	return g
}

func (g *group) config(env Env) *wire.Group { return env.Cluster.Group(g.Name) }

// exists compares topics too, since one block may delete a group and reuse its name.
func (g *group) exists(env Env) bool { return g.config(env).GetTopic() == g.Topic }

func (s *session) allowed(env Env) bool {
	peer := s.peer()
	return control.StillAdmits(env.Cluster, peer, env.Settled) == nil && env.Cluster.MayWork(peer.Member, s.group.Name)
}
