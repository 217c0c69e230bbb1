package group

import (
	"time"

	"github.com/tallyway/tallylog/internal/core/group/stall"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// From the seventh rules, a broker states which owners it keeps waiting. One that says nothing of a lane has offered its
// events, so neither a silent broker nor a worker that asks for nothing can stop a lane's clock.

// MaxDebts bounds the lanes of one statement.
const MaxDebts = 2 * identity.MaxLanes

// DebtsMayTrail is how old the block may be that dates a statement of debts alone, from the eighth rules. An overloaded
// broker executes late, while what it says of its feeds is fresh. So debts count from when they are executed.
const DebtsMayTrail = 8 * time.Second

// lastWordLasts is how much longer a broker's debts count if it has stated nothing since, from the eighth rules.
// One that is short of room also falls behind or goes quiet for seconds, which is no sign that it has paid.
const lastWordLasts = 2 * SilenceLifetime

// maxDebtFields allows for a worker with each lane.
const maxDebtFields = 8 * MaxDebts

// ofDebts reports whether a statement is of debts alone. One that has nothing at all says that there are none.
func ofDebts(env Env, statement *wire.Silence) bool {
	return env.eighthRules() && len(statement.GetWorkers())+len(statement.GetUnheard()) == 0
}

// noteDebts takes one broker's statement, which counts until a steady time. It passes over what is malformed or outdated.
func (gs *Groups) noteDebts(env Env, seat wire.Seat, until int64, encoded []byte) {
	var debts wire.Debts
	if wire.DecodeAtMost(maxDebtFields, encoded, &debts) != nil {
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
			l, exists := strandNamed(g, wire.Strand(name))
			if !exists || l.whole.Owner != s.Id || env.eighthRules() && l.finished() {
				continue
			}
			if owed[g] == nil {
				owed[g] = map[uint32]bool{}
			}
			owed[g][s.Peer.Member] = true
			counts := l.awaits(env, debt.Offsets[i], recent[i])
			if counts {
				state(&l.whole.OwedUntil)
			}
			g.spells.noteDebt(l.id.Number, StatedDebt{seat, debt.Offsets[i], counts})
		}
	}
	for _, g := range gs.groups {
		members := len(owed[g])
		if members > 0 && members >= min(g.mayStall(env)+1, membersWithLanes(g)) {
			state(&g.ShortUntil)
		}
		switch {
		case members > 0 && env.eighthRules():
			state(&g.LastWords)
		case int(seat) < len(g.LastWords):
			g.LastWords[seat] = 0
		}
	}
}

// awaits reports whether a strand's owner is waiting for a source that has yet to send an offset, and has lately sent so many before it.
// One that has yet to commit what it was sent earlier is not. The statement is a moment old, so the source may since have sent as many again.
func (s strand) awaits(env Env, offset, recent uint64) bool {
	if !env.eighthRules() {
		return s.Committed <= offset && offset-s.Committed <= recent
	}
	return s.Committed < s.end(env) && max(s.Committed, offset)-min(s.Committed, offset) <= recent
}

// stands reports whether what a broker stated of a group still counts.
func stands(g *group, env Env, untils []int64, seat wire.Seat) bool {
	if int(seat) >= len(untils) {
		return false
	}
	until := untils[seat]
	if until != 0 && int(seat) < len(g.LastWords) && until == g.LastWords[seat] {
		until += int64(lastWordLasts)
	}
	return until > env.Steady
}

// standing lists the brokers whose statements still count.
func standing(g *group, env Env, untils []int64) (seats []wire.Seat) {
	for seat := range wire.Seat(len(untils)) {
		if stands(g, env, untils, seat) {
			seats = append(seats, seat)
		}
	}
	return seats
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
		switch {
		case env.Cluster.Broker(seat) == nil:
		case stands(g, env, l.OwedUntil, seat):
			owing++
		case stands(g, env, g.ShortUntil, seat):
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
		if len(*untils) > 0 && standing(g, env, *untils) == nil {
			*untils = nil
		}
	}
	forget(&g.ShortUntil)
	for _, l := range g.Lanes {
		forget(&l.OwedUntil)
	}
	forget(&g.LastWords)
}
