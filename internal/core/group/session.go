package group

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// MaxNameBytes bounds a worker's name.
	MaxNameBytes = 128
	// EndedVersion is that of the assignment that ends a session, so it is above all others.
	EndedVersion = math.MaxUint64
	// endedKept is how many workers can still learn why their session ended.
	endedKept = 1024
	// movesPerMinute lets the only worker of the largest group start again every two seconds.
	movesPerMinute = 1 << 17
)

// session is one stay of a worker in a group.
type session struct {
	*wire.GroupWorkerState
	group *group
}

func (s *session) id() wire.WorkerID { return wire.WorkerID(s.Id) }

func (s *session) peer() identity.Peer { return identity.PeerFromWire(s.Peer) }

func (gs *Groups) addSession(g *group, state *wire.GroupWorkerState) *session {
	s := &session{state, g}
	gs.sessions[s.id()] = s
	gs.perMember[wire.MemberID(s.Peer.Member)]++
	return s
}

// session returns a live session by its id, or nil.
func (g *group) session(id uint64) *session { return g.all.sessions[wire.WorkerID(id)] }

// sessions lists the group's sessions by rising id. They may be ended meanwhile.
func (g *group) sessions() []*session {
	list := make([]*session, len(g.Workers))
	for i, w := range g.Workers {
		list[i] = g.session(w.Id)
	}
	return list
}

func (gs *Groups) join(env Env, peer identity.Peer, join *wire.Join) (*wire.GroupResult, *wire.Refusal) {
	g, unknown := gs.begun(env, join.GetGroup())
	switch closure := identity.Closure(env.Cluster); {
	case closure != nil: // even for a group that is not there, whose vote may be among the lost
		return nil, closure
	case g == nil:
		return nil, unknown
	case !peer.Roles.Has(identity.Worker):
		return nil, wire.Refuse(wire.Refusal_DENIED, "the certificate lacks the worker role")
	case !env.Cluster.MayWork(peer.Member, g.Name):
		return nil, wire.Refuse(wire.Refusal_DENIED, "member %d may not work in group %q", peer.Member, g.Name)
	case g.topics.Several() && !join.Again && !g.topics.SameSet(lane.TopicsOf(join)):
		return nil, wire.Refuse(wire.Refusal_NOT_FOUND, "group %q works on %d topics, and takes only a worker that names them all", g.Name, len(g.topics))
	case env.Cluster.Rules() >= identity.FourthRules && !meant(join, g.topics, g.Identity.GetId()):
		return nil, notMeant(g.Name)
	case len(join.Name) > MaxNameBytes:
		return nil, wire.Refuse(wire.Refusal_INVALID, "a worker's name may have at most %d bytes", MaxNameBytes)
	case gs.perMember[peer.Member] >= env.Cluster.MaxWorkers(peer.Member):
		return nil, wire.Refuse(wire.Refusal_LIMIT, "member %d has its limit of %d workers", peer.Member, env.Cluster.MaxWorkers(peer.Member))
	}
	if denial := cmp.Or(g.denial(env, peer), g.closed(env)); denial != nil {
		return nil, denial
	}
	own := quorum.Count(g.Workers, func(w *wire.GroupWorkerState) bool { return w.Peer.Member == uint32(peer.Member) && !w.Leaving })
	if refusal := g.chargeJoin(env, peer.Member, own); refusal != nil {
		return nil, refusal
	}
	gs.state.LastWorker++
	s := gs.addSession(g, &wire.GroupWorkerState{
		Id: gs.state.LastWorker, Peer: peer.Wire(), Name: join.Name, JoinedAt: env.Elapsed,
	})
	g.Workers, g.participants = append(g.Workers, s.GroupWorkerState), nil
	g.touch(s.Id)
	return &wire.GroupResult{
		Worker: s.Id, Config: g.config(env), GroupId: g.Identity.GetId(), CommitInterval: g.commitInterval(env), Standby: hasEnoughWorkers(g, env),
	}, nil
}

// meant reports whether a join is for the group with those topics and that id, and not for another of its name.
func meant(join *wire.Join, topics lane.Topics, id uint64) bool {
	return (join.Topic == 0 && !topics.Several() || topics.SameSet(lane.TopicsOf(join))) && (!join.Again || join.GroupId == id)
}

// notMeant is the refusal of a join that is not.
func notMeant(name string) *wire.Refusal {
	return wire.Refuse(wire.Refusal_NOT_FOUND, "group %q not found: the group that now has its name is another, or of another topic", name)
}

// chargeJoin counts a join beside own workers, and the lanes that it and its departure may move, since history keeps each move.
func (g *group) chargeJoin(env Env, member wire.MemberID, own int) *wire.Refusal {
	return g.chargeMoves(env, member, len(g.Lanes), own+1)
}

// chargeMoves is chargeJoin for one share of some lanes.
func (g *group) chargeMoves(env Env, member wire.MemberID, lanes, shares int) *wire.Refusal {
	standing, joinsPerMinute := g.Standings[member], env.Cluster.Config.Settings.MaxJoinsPerMinute
	if own := env.Cluster.Allowance(member); own != nil {
		joinsPerMinute = min(joinsPerMinute, flapsPerMinute*(own.Workers+1))
	}
	movesPaidAt, joinsPaidAt := standing.MovesPaidAt, g.all.state.JoinsPaidAt[member]
	if !env.firstRules() && !spend(&movesPaidAt, env.Elapsed, movesPerMinute*int64(shares)/int64(lanes*len(g.topics))) {
		return wire.Refuse(wire.Refusal_LIMIT, "member %d is at its limit for the lanes that its joins move in group %q", member, g.Name)
	}
	if !spend(&joinsPaidAt, env.Elapsed, int64(joinsPerMinute)) {
		return wire.Refuse(wire.Refusal_LIMIT, "member %d is at its limit of %d joins a minute", member, joinsPerMinute)
	}
	if !env.firstRules() && env.Room >= wire.Room_ROOM_RESERVE {
		if refusal := g.chargeReserve(env, member, len(g.topics)*moveBytes*lanes/shares); refusal != nil {
			return refusal
		}
	} else if refusal := g.chargeHistory(env, member, moveBytes*lanes/shares); refusal != nil {
		return refusal
	}
	standing.MovesPaidAt, g.all.state.JoinsPaidAt[member] = movesPaidAt, joinsPaidAt
	return nil
}

// spend takes one token from a bucket that holds perMinute and refills in a minute.
func spend(paidAt *int64, now, perMinute int64) bool {
	return perMinute > 0 && control.Spend(paidAt, now, time.Minute/time.Duration(perMinute), time.Minute)
}

// followRecovery ends every session in the first block after a recovery. Their workers may
// have been told of later assignments and epochs, which the cluster no longer knows.
func (gs *Groups) followRecovery(env Env) {
	if gs.state.LastWorker >= env.IDFloor {
		return
	}
	gs.state.LastWorker = env.IDFloor
	for _, g := range gs.groups {
		g.noteWorkersChanged(env)
		g.endAll(env, wire.Cause_CAUSE_RECOVERY)
	}
}

// end closes a session and frees its lanes.
func (g *group) end(env Env, s *session, cause wire.Cause) {
	for number, l := range g.Lanes {
		if l.Owner == s.Id {
			g.vacate(env, number, cause)
		}
	}
	if cause == wire.Cause_CAUSE_LEAVE || cause == wire.Cause_CAUSE_SILENCE {
		g.noteDeparture(env, s)
	}
	g.Workers = slices.DeleteFunc(g.Workers, func(w *wire.GroupWorkerState) bool { return w == s.GroupWorkerState })
	g.participants = nil
	g.noteWorkersChanged(env)

	gs := g.all
	delete(gs.sessions, s.id())
	gs.perMember[wire.MemberID(s.Peer.Member)]--
	gs.state.Ended = append(gs.state.Ended[max(0, len(gs.state.Ended)+1-endedKept):], endedAssignment(s.id(), cause, s.Taken))
}

func endedAssignment(id wire.WorkerID, cause wire.Cause, taken uint64) *wire.Assignment {
	return &wire.Assignment{Worker: uint64(id), Version: EndedVersion, Ended: cause, Taken: taken}
}
