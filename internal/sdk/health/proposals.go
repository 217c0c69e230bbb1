package health

import (
	"encoding/hex"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Proposal is one that lacks approvals, with the members that could give them.
type Proposal struct {
	ID     string
	Awaits []string
}

// proposals says that one awaits a member if f+1 brokers do.
func proposals(cluster *identity.Cluster, answers []*wire.BrokerStatus) (all []Proposal) {
	said := map[string][]*wire.ProposalInfo{} // by broker
	for broker, a := range answers {
		for _, p := range a.Proposals {
			id := hex.EncodeToString(p.Id)
			if said[id] == nil {
				said[id] = make([]*wire.ProposalInfo, len(answers))
			}
			said[id][broker] = p
		}
	}
	for _, id := range slices.Sorted(maps.Keys(said)) {
		var awaits []string
		for m := range cluster.Members() {
			if stillHolds(cluster.Witnesses(), answers, func(broker int) bool { return said[id][broker] != nil && cluster.Awaits(said[id][broker], m) }) {
				awaits = append(awaits, cluster.Member(m).GetName())
			}
		}
		if awaits != nil {
			all = append(all, Proposal{id, awaits})
		}
	}
	return all
}

// stillHolds reports whether f+1 brokers say something, and no f+1 that have executed more than those deny it.
func stillHolds(witnesses int, answers []*wire.BrokerStatus, says func(broker int) bool) bool {
	var open, closed []uint64 // heights
	for broker, a := range answers {
		if says(broker) {
			open = append(open, a.Executed)
		} else if a.State == wire.BrokerStatus_VOTING {
			closed = append(closed, a.Executed)
		}
	}
	return len(open) >= witnesses && (len(closed) < witnesses || quorum.Reached(witnesses, closed) <= quorum.Reached(witnesses, open))
}
