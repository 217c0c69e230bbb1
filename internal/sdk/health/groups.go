package health

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// LateGroup counts a group's lanes that are past their stall age, and those of them that have an owner.
type LateGroup struct {
	Group        string
	Lanes, Owned int
}

// lateGroups gives the counts that f+1 brokers reach.
func lateGroups(cluster *identity.Cluster, answers []*wire.BrokerStatus) []LateGroup {
	type counts struct{ lanes, owned [identity.MaxSeats]uint32 } // by broker
	groups := map[string]*counts{}
	for broker, a := range answers {
		for _, g := range a.Late[:min(len(a.Late), identity.MaxGroups)] {
			if groups[g.Name] == nil {
				groups[g.Name] = new(counts)
			}
			groups[g.Name].lanes[broker], groups[g.Name].owned[broker] = g.Lanes, g.Owned
		}
	}
	late := []LateGroup{}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if lanes := quorum.Reached(cluster.Witnesses(), groups[name].lanes[:]); lanes > 0 {
			late = append(late, LateGroup{name, int(lanes), int(quorum.Reached(cluster.Witnesses(), groups[name].owned[:]))})
		}
	}
	return late
}

func heldBy(cluster *identity.Cluster, answers []*wire.BrokerStatus) []string {
	groups, named := []string{}, map[string]int{}
	for _, a := range answers {
		for _, group := range slices.Compact(slices.Sorted(slices.Values(a.HeldBy))) {
			if named[group]++; named[group] == cluster.Witnesses() {
				groups = append(groups, group)
			}
		}
	}
	slices.Sort(groups)
	return groups
}
