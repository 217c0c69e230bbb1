package control

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A proposal outlives the carrying of another if they change different subjects: the settings, or
// one member, topic or group. Each subject that it changes then still goes from what its approvers
// saw to what they saw, and it changes no other.

// rebaseProposals moves the open proposals on to the cluster that is about to take force, and drops those that it voids.
func (s *State) rebaseProposals(now *identity.Cluster) {
	base := s.cluster
	membersChanged := len(changedMembers(base, now)) > 0
	s.proposals = slices.DeleteFunc(s.proposals, func(p *proposal) bool {
		wanted := s.after(p)
		// Other rules may give the same words another meaning, and one change of members limits the next.
		if now.Rules() != base.Rules() || membersChanged && len(changedMembers(base, wanted)) > 0 {
			return true
		}
		merged, ok := merge(Unchanged(base), base.Rules().Read(Unchanged(wanted)), Unchanged(now))
		if !ok || proto.Size(merged) > MaxRequestBytes {
			return true
		}
		p.rebased = merged
		_, err := now.Succeed(merged)
		return err != nil
	})
}

// merge makes in now the changes that lead from base to wanted, unless now has changed one of
// their subjects. It uses up its arguments.
func merge(base, wanted, now *wire.Cluster) (*wire.Cluster, bool) {
	// A topic's id is its place in the list, so new ones move behind those that were made meanwhile.
	renumber := func(id *uint32) {
		if int(*id) > len(base.Topics) {
			*id += uint32(len(now.Topics) - len(base.Topics))
		}
	}
	for _, t := range wanted.Topics {
		renumber(&t.Id)
	}
	for _, g := range wanted.Groups {
		renumber(&g.Topic)
	}
	if !proto.Equal(base.Settings, wanted.Settings) {
		if !proto.Equal(base.Settings, now.Settings) {
			return nil, false
		}
		now.Settings = wanted.Settings
	}
	now.Rules = wanted.Rules
	return now, mergeList(base.Members, wanted.Members, &now.Members) &&
		mergeList(base.Topics, wanted.Topics, &now.Topics) && mergeList(base.Groups, wanted.Groups, &now.Groups)
}

func mergeList[T named](base, wanted []T, now *[]T) bool {
	before, after := notIn(base, wanted), notIn(wanted, base)
	for _, other := range slices.Concat(notIn(base, *now), notIn(*now, base)) {
		if indexOf(before, other) >= 0 || indexOf(after, other) >= 0 {
			return false
		}
	}
	*now = slices.DeleteFunc(*now, func(x T) bool { return indexOf(before, x) >= 0 && indexOf(after, x) < 0 })
	for _, x := range after {
		if i := indexOf(*now, x); i >= 0 {
			(*now)[i] = x
		} else {
			*now = append(*now, x)
		}
	}
	return true
}

// indexOf finds the namesake of x.
func indexOf[T named](list []T, x T) int {
	return slices.IndexFunc(list, func(y T) bool { return y.GetName() == x.GetName() })
}
