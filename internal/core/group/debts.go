package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group/stall"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// From the seventh rules, a broker states which owners it keeps waiting. One that says nothing of a lane has offered its
// events, so neither a silent broker nor a worker that asks for nothing can stop a lane's clock.

// MaxDebts bounds the lanes of one statement.
const MaxDebts = 2 * identity.MaxLanes

// maxDebtFields allows for a worker with each lane.
const maxDebtFields = 8 * MaxDebts

// noteDebts takes one broker's statement, which counts until a steady time. It passes over what is malformed or outdated.
func (gs *Groups) noteDebts(env Env, seat wire.Seat, until int64, encoded []byte) {
	var debts wire.Debts
	if len(encoded) == 0 || !env.seventhRules() || wire.DecodeAtMost(maxDebtFields, encoded, &debts) != nil {
		return
	}
	state := func(untils *[]int64) {
		*untils = lengthened(*untils, int(seat)+1)
		(*untils)[seat] = max((*untils)[seat], until)
	}
	owed, room := map[*group]map[uint32]bool{}, MaxDebts
	for _, debt := range debts.Workers {
		s := gs.sessions[wire.WorkerID(debt.Worker)]
		if room -= len(debt.Lanes); s == nil || room < 0 || len(debt.Lanes) != len(debt.Offsets) {
			continue
		}
		g, recent := s.group, lengthened(debt.Recent, len(debt.Lanes))
		for i, name := range debt.Lanes {
			l, exists := strandNamed(g, name)
			if !exists || l.whole.Owner != s.Id {
				continue
			}
			if owed[g] == nil {
				owed[g] = map[uint32]bool{}
			}
			owed[g][s.Peer.Member] = true
			// An owner that has yet to commit what it was sent a while ago is not waiting for this source.
			if l.Committed <= debt.Offsets[i] && debt.Offsets[i]-l.Committed <= recent[i] {
				state(&l.whole.OwedUntil)
			}
		}
	}
	for _, g := range gs.groups {
		if members := len(owed[g]); members > 0 && members >= min(g.mayStall(env)+1, membersWithLanes(g)) {
			state(&g.ShortUntil)
		}
	}
}

func membersWithLanes(g *group) int {
	members := make([]bool, len(g.Standings))
	for _, l := range g.Lanes {
		members[l.Member] = members[l.Member] || l.Owner != 0
	}
	return quorum.Count(members, func(has bool) bool { return has })
}

// offerOf goes by the brokers that owe a lane's first uncommitted event. A worker asks only f+1 of them,
// so one that keeps honest members waiting counts as if it had been asked too.
func offerOf(g *group, env Env, l *wire.GroupLaneState) stall.Offer {
	if len(l.OwedUntil) == 0 {
		return stall.Offered
	}
	owing, short := 0, 0
	for seat := range env.Cluster.Seats() {
		stands := func(untils []int64) bool { return int(seat) < len(untils) && untils[seat] > env.Steady }
		switch {
		case env.Cluster.Broker(seat) == nil:
		case stands(l.OwedUntil):
			owing++
		case stands(g.ShortUntil):
			short++
		}
	}
	switch need := env.Cluster.Witnesses(); {
	case owing >= need:
		return stall.Withheld
	case owing > 0 && owing+short >= need:
		return stall.Doubtful
	}
	return stall.Offered
}

func forgetOldDebts(g *group, env Env) {
	forget := func(untils *[]int64) {
		if len(*untils) > 0 && slices.Max(*untils) <= env.Steady {
			*untils = nil
		}
	}
	forget(&g.ShortUntil)
	for _, l := range g.Lanes {
		forget(&l.OwedUntil)
	}
}
