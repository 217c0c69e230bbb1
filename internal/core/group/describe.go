package group

import (
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A description weighs by its group's lanes, and a member can add thousands of workers that own none.
// So those come in pages, for each of which the asker pays. The first shares its answer with the lanes.
const (
	firstPageBytes, laterPageBytes = 24 << 10, 48 << 10
	// workerBytes is about what a worker takes beside its name.
	workerBytes = 16
)

func (gs *Groups) describe(env Env, peer identity.Peer, request *wire.DescribeGroup) (*wire.GroupResult, *wire.Refusal) {
	g, unknown := gs.begun(env, request.GetGroup())
	if g == nil {
		return nil, unknown
	}
	closed := func(topic wire.TopicID) bool { return !env.Cluster.MayRead(peer.Member, topic) }
	if slices.ContainsFunc(g.topics, closed) || !peer.Roles.Has(identity.Worker|identity.Reader|identity.Admin) {
		return nil, wire.Refuse(wire.Refusal_DENIED, "only a worker, reader or admin who may read its topic may see group %q", g.Name)
	}
	if denial := env.Cluster.TopicDenial(peer, g.topics...); denial != nil {
		return nil, denial
	}
	if denial := peer.HistoryDenial(g.Name); denial != nil && env.Cluster.Rules() >= identity.SixthRules {
		return nil, denial
	}
	if from := request.GetWorkersFrom(); from > 0 && env.Cluster.Rules() >= identity.FourthRules {
		info := &wire.GroupInfo{Version: g.Version, Identity: g.Identity}
		g.listWorkers(info, from, laterPageBytes)
		return &wire.GroupResult{Info: info}, nil
	}
	// Earlier requests of the block may have begun a change, and a version names a whole one.
	if g.unsettled && !env.firstRules() {
		g.settle(env)
	}
	info := &wire.GroupInfo{Version: g.Version, Identity: g.Identity, Overtaken: g.overtaken(env) != nil, Topics: g.topics.IfSeveral()}
	for s := range strands(g) {
		l := s.whole
		row := &wire.GroupLaneInfo{
			Owner: l.Owner, Epoch: l.Epoch, Committed: s.Committed, End: s.end(env),
			Moving: l.Moving, Trouble: s.Trouble, Lag: lagOf(env, s.GroupLaneState), Birth: s.Birth, Paused: l.Paused, Pausers: l.Pausers,
		}
		if info.Lanes = append(info.Lanes, row); s.finished() { // its parent may end below its birth
			row.Birth = nil
		}
	}
	for _, l := range g.Lanes {
		if env.Cluster.Rules() >= identity.FifthRules {
			info.ArrivalRate, info.CommitRate = info.ArrivalRate+sumRate(l.Load), info.CommitRate+sumRate(l.Progress)
		}
	}
	room := math.MaxInt
	if env.Cluster.Rules() >= identity.FourthRules {
		room = firstPageBytes
	}
	g.listWorkers(info, 0, room)
	info.Penalties = g.penalties(env)
	return &wire.GroupResult{Info: info}, nil
}

// sumRate turns a moving sum into events in a RatePeriod.
func sumRate(sum uint64) uint64 {
	return sum * uint64(int64(RatePeriod)/reviewPeriod) / (sumScale * sumDecay)
}

// listWorkers adds the owners of a description's lanes, and others from an id on until room is used up. Workers are in the order of their ids.
func (g *group) listWorkers(info *wire.GroupInfo, from uint64, room int) {
	owns := map[uint64]bool{}
	for _, l := range info.Lanes {
		owns[l.Owner] = true
	}
	for _, w := range g.Workers {
		switch {
		case owns[w.Id]:
		case w.Id < from || info.MoreWorkersFrom > 0:
			continue
		case room <= 0:
			info.MoreWorkersFrom = w.Id
			continue
		default:
			room -= workerBytes + len(w.Name)
		}
		info.Workers = append(info.Workers, &wire.GroupWorkerInfo{Id: w.Id, Member: w.Peer.Member, Name: w.Name, Leaving: w.Leaving, Unheard: w.Unheard})
	}
}
