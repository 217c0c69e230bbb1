package requests

import (
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// starts is what the last executed block showed of groups' starts.
type starts struct {
	cluster *identity.Cluster // nil before the first
	moved   group.MovedStarts
}

// bar reports whether a request is a join that must not be ordered yet. Before the fourth rules, execution
// would let it begin a group elsewhere than at its start. Only execution can refuse, so the client waits and sends it again.
func (s starts) bar(r *identity.Request, newest *identity.Cluster) bool {
	join := r.Body.GetGroup().GetJoin()
	if join == nil || newest.Rules() >= identity.FourthRules || len(newest.Group(join.Group).GetStart()) == 0 {
		return false
	}
	return s.cluster == nil || s.cluster.Version() < newest.Version() || s.moved[join.Group] != nil
}
