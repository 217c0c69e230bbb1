package group

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// SilenceLifetime is how long, in steady time, a statement of silence counts.
const SilenceLifetime = 2 * time.Second

// silence notes one broker's statement. A session ends once n-f brokers have recently called it
// silent. While as many call it unheard, it keeps its lanes, but others are given lanes first.
func (gs *Groups) silence(env Env, peer identity.Peer, statement *wire.Silence) (*wire.GroupResult, *wire.Refusal) {
	seat, votes := env.Cluster.SeatOf(peer.Member)
	if !votes || !peer.Roles.Has(identity.Broker) {
		return nil, wire.Refuse(wire.Refusal_DENIED, "only a broker may call a worker silent")
	}
	if at := statement.GetTime(); ofDebts(env, statement) && at <= env.Steady && at > env.Steady-int64(DebtsMayTrail) {
		gs.noteDebts(env, seat, env.Steady+int64(SilenceLifetime), statement.GetDebts())
		return &wire.GroupResult{}, nil
	}
	until := statement.GetTime() + int64(SilenceLifetime)
	if statement.GetTime() > env.Steady || until <= env.Steady {
		return nil, wire.Refuse(wire.Refusal_INVALID, "the statement of silence is not recent")
	}
	state := func(untils *[]int64) (stands bool) {
		*untils = lengthened(*untils, int(env.Cluster.Seats()))
		(*untils)[seat] = max((*untils)[seat], until)
		return quorumStands(env, *untils)
	}
	for _, id := range statement.GetWorkers() {
		if s := gs.sessions[wire.WorkerID(id)]; s != nil && state(&s.SilentUntil) {
			s.group.end(env, s, wire.Cause_CAUSE_SILENCE)
		}
	}
	for _, id := range statement.UnheardIDs() {
		if s := gs.sessions[wire.WorkerID(id)]; s != nil && env.thirdRules() && state(&s.UnheardUntil) && !s.Unheard {
			s.Unheard = true
			s.group.noteWorkersChanged(env)
		}
	}
	if env.seventhRules() && !env.eighthRules() {
		gs.noteDebts(env, seat, until, statement.GetDebts())
	}
	return &wire.GroupResult{}, nil
}

// quorumStands reports whether the statements of n-f brokers still count.
func quorumStands(env Env, untils []int64) bool {
	return quorum.Count(untils, func(until int64) bool { return until > env.Steady }) >= env.Cluster.Quorum()
}

// reviewUnheard lets workers take lanes again once brokers have stopped calling them unheard.
func (g *group) reviewUnheard(env Env) {
	for _, w := range g.Workers {
		if w.Unheard && !quorumStands(env, w.UnheardUntil) {
			w.Unheard = false
			g.noteWorkersChanged(env)
		}
	}
}

// followRoster gives new members their entries, and ends the statements of silence of brokers that vote no more.
func (gs *Groups) followRoster(env Env) {
	members, state := int(env.Cluster.Members()), gs.state
	state.JoinsPaidAt = lengthened(state.JoinsPaidAt, members)
	if state.SurplusPaidAt != nil {
		state.SurplusPaidAt = lengthened(state.SurplusPaidAt, members)
	}
	if state.ReserveTaken != nil {
		state.ReserveTaken = lengthened(state.ReserveTaken, members)
	}
	for _, g := range gs.groups {
		for len(g.Standings) < members {
			g.Standings = append(g.Standings, &wire.GroupStanding{})
		}
		for _, w := range g.Workers {
			for _, untils := range [][]int64{w.SilentUntil, w.UnheardUntil} {
				for seat := range untils {
					if env.Cluster.Broker(wire.Seat(seat)) == nil {
						untils[seat] = 0
					}
				}
			}
		}
	}
}

func lengthened[T any](list []T, length int) []T {
	return append(list, make([]T, max(length-len(list), 0))...)
}
