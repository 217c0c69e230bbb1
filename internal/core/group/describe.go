package group

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func (gs *Groups) describe(env Env, peer identity.Peer, request *wire.DescribeGroup) (*wire.GroupResult, *wire.Refusal) {
	g, unknown := gs.begun(request.GetGroup())
	if g == nil {
		return nil, unknown
	}
	if !env.Cluster.MayRead(peer.Member, wire.TopicID(g.Topic)) || !peer.Roles.Has(identity.Worker|identity.Reader|identity.Admin) {
		return nil, wire.Refuse(wire.Refusal_DENIED, "only a worker, reader or admin who may read its topic may see group %q", g.Name)
	}
	if denial := env.Cluster.TopicDenial(peer, wire.TopicID(g.Topic)); denial != nil {
		return nil, denial
	}
	// Earlier requests of the block may have begun a change, and a version names a whole one.
	if g.unsettled && !env.firstRules() {
		g.settle(env)
	}
	info := &wire.GroupInfo{Version: g.Version, Identity: g.Identity}
	for number, l := range g.Lanes {
		info.Lanes = append(info.Lanes, &wire.GroupLaneInfo{
			Owner: l.Owner, Epoch: l.Epoch, Committed: l.Committed, End: env.Lanes.End(g.laneID(number)),
			Moving: l.Moving, Trouble: l.Trouble, Lag: lag(env, l),
		})
	}
	for _, w := range g.Workers {
		info.Workers = append(info.Workers, &wire.GroupWorkerInfo{Id: w.Id, Member: w.Peer.Member, Name: w.Name, Leaving: w.Leaving, Unheard: w.Unheard})
	}
	info.Penalties = g.penalties(env)
	return &wire.GroupResult{Info: info}, nil
}
