package group

import "github.com/tallyway/tallylog/internal/format/wire"

// Full disks keep every record in their reserve, and get none of it back until history goes. So that commits can
// let it go, each member must leave the others three times what it is charged, or as much before the sixth rules. The ends of its
// sessions cost more, but it takes under a third in all. So that a vote can let history go, the last of it is for nobody.

// Reserve is what full disks have left for history.
type Reserve struct {
	Left    uint64
	Chapter uint64 // what a chapter takes beside its records
	Begun   bool   // whether earlier blocks have put anything in the next one
}

// lastChapters are kept for the end of all sessions, for a vote, and for what the reports do not show yet.
const lastChapters = 4

// Where inodes are short, a chapter counts for one in so many of what is spare. They suffice for 24, and
// some chapters are no member's, such as one that holds only the end of a session.
const inodeChapters = 16

// spare returns the bytes that joins and commits may still take.
func (gs *Groups) spare(r *Reserve) uint64 {
	kept := lastChapters * r.Chapter
	for _, g := range gs.groups {
		if len(g.Workers) > 0 {
			kept += moveBytes * uint64(len(g.Lanes)*len(g.topics))
		}
	}
	return r.Left - min(r.Left, kept)
}

// chapterCost is what a record takes beside itself: without any, no chapter is written.
func (gs *Groups) chapterCost(env Env) uint64 {
	if env.Reserve == nil || env.Reserve.Begun || len(gs.records) > 0 {
		return 0
	}
	if env.Room >= wire.Room_ROOM_LAST_INODES {
		return max(env.Reserve.Chapter, gs.spare(env.Reserve)/inodeChapters)
	}
	return env.Reserve.Chapter
}

func (gs *Groups) taken(member wire.MemberID) uint64 {
	if gs.state.ReserveTaken == nil {
		return 0
	}
	return gs.state.ReserveTaken[member]
}

func (gs *Groups) take(env Env, member wire.MemberID, bytes uint64) {
	if env.Reserve == nil {
		return
	}
	if gs.state.ReserveTaken == nil {
		gs.state.ReserveTaken = make([]uint64, env.Cluster.Members())
	}
	gs.state.ReserveTaken[member] += bytes
}

// chargeReserve takes all of a commit or join from its member's allowance, and from its part of the reserve.
func (g *group) chargeReserve(env Env, member wire.MemberID, bytes int) *wire.Refusal {
	if bytes == 0 {
		return nil
	}
	gs := g.all
	cost := uint64(bytes) + gs.chapterCost(env)
	leaves := uint64(1) // times what it takes
	if env.sixthRules() {
		leaves = 3
	}
	if env.Reserve != nil && leaves*(gs.taken(member)*uint64(env.Cluster.Dilution(member))+cost)+cost > gs.spare(env.Reserve) {
		return wire.Refuse(wire.Refusal_LIMIT,
			"the brokers' disks are full, and what is left of their reserve is not for member %d: free some by a vote, or give them more", member)
	}
	if !g.spend(env, member, min(bytes, surplusBytes)) {
		return wire.Refuse(wire.Refusal_LIMIT, "the brokers' disks are full, and member %d is at its limit for commits and joins until there is room", member)
	}
	gs.take(env, member, cost)
	return nil
}

// keepReserve ends all sessions once nothing is spare. Lanes would go on moving among them, and each move is a record.
func (gs *Groups) keepReserve(env Env) {
	if env.Reserve != nil {
		spent := gs.spare(env.Reserve) == 0
		for _, g := range gs.groups {
			if spent || g.own() {
				g.endAll(env, wire.Cause_CAUSE_FULL)
			}
		}
	}
	if env.Room < wire.Room_ROOM_RESERVE {
		gs.state.ReserveTaken = nil
	}
}
