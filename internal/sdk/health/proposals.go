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
	maps.DeleteFunc(said, func(_ string, words []*wire.ProposalInfo) bool {
		return !isOpen(cluster.Witnesses(), answers, words)
	})
	for _, id := range slices.Sorted(maps.Keys(said)) {
		var awaits []string
		for m := range cluster.Members() {
			if quorum.Count(said[id], func(p *wire.ProposalInfo) bool { return p != nil && cluster.Awaits(p, m) }) >= cluster.Witnesses() {
				awaits = append(awaits, cluster.Member(m).GetName())
			}
		}
		if awaits != nil {
			all = append(all, Proposal{id, awaits})
		}
	}
	return all
}

// isOpen reports whether f+1 brokers list a proposal, and no f+1 that have executed more than those have closed it.
func isOpen(witnesses int, answers []*wire.BrokerStatus, words []*wire.ProposalInfo) bool {
	var open, closed []uint64 // heights
	for broker, a := range answers {
		if words[broker] != nil {
			open = append(open, a.Executed)
		} else if a.State == wire.BrokerStatus_VOTING {
			closed = append(closed, a.Executed)
		}
	}
	return len(open) >= witnesses && (len(closed) < witnesses || quorum.Reached(witnesses, closed) <= quorum.Reached(witnesses, open))
}
