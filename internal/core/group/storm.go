package group

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group/assign"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// If each worker of a crowd took its even share on joining, most lanes would move again for those behind it. So from
// the eighth rules, while a storm of joins lasts, a newcomer takes one lane from others, and the rest of its share afterwards.
const (
	// A storm is stormJoins within stormSpan.
	stormJoins, stormSpan = 16, int64(2 * time.Second)
	// No worker waits longer for its share, since a hostile member can keep a storm going.
	longestRation = int64(10 * time.Second)
)

func joinedSince(g *group, elapsed int64) int {
	return quorum.Count(g.Workers, func(w *wire.GroupWorkerState) bool { return w.JoinedAt > elapsed })
}

// reviewStorm has lanes planned again if a storm may have held some back since the last review.
func reviewStorm(g *group, env Env, passed int64) {
	if env.eighthRules() && joinedSince(g, env.Elapsed-passed-stormSpan) >= stormJoins {
		g.unsettled = true
	}
}

// ration takes back from a solved problem the moves that can wait. before has the lanes as they were posed.
func ration(g *group, env Env, p *assign.Problem, before []assign.Lane, ids []uint64) {
	if !env.eighthRules() || len(ids) == 0 {
		return
	}
	// If all are new, the first few have every lane, and have never shown that they can carry them.
	if joins := joinedSince(g, env.Elapsed-stormSpan); joins < stormJoins || joins == len(g.Workers) {
		return
	}
	counts, room, late := p.Counts(), p.Room(g.limits(env), g.mayStall(env), g.spread(env)), g.config(env).StallAge/2
	for number, l := range slices.Backward(g.open) {
		from, to := before[number].Worker, p.Lanes[number].Worker
		// Help must not wait.
		if from == to || from == assign.Nobody || l.Owner != ids[from] || l.Moving != wire.Cause_CAUSE_NONE || age(env, l) >= late || Behind(g.session(l.Owner).Pace) {
			continue
		}
		keeper, taker := p.Members[from], p.Members[to]
		if counts[to] > 1 && env.Elapsed-g.session(ids[to]).JoinedAt < longestRation && (keeper == taker || room[keeper] > 0) {
			room[keeper]--
			room[taker]++
			p.Lanes[number].Worker = from
			counts[from], counts[to] = counts[from]+1, counts[to]-1
		}
	}
}

// A worker with no sources cannot say whether it would reach them, and a stranded one is replaced only if another says so.
// So every worker keeps its sources in a group with fewer lanes than this.
const leastLanesForStandbys = 64

// hasEnoughWorkers reports whether the latest to join comes after one for each lane, and a spare for every eight.
func hasEnoughWorkers(g *group, env Env) bool {
	lanes := len(g.Lanes)
	return env.eighthRules() && lanes >= leastLanesForStandbys && len(g.Workers) > lanes+lanes/8
}
