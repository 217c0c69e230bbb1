package control

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A proposal outlives the carrying of another if they change different subjects: the settings, or
// one member, topic or group. Each subject that it changes then still goes from what its approvers
// saw to what they saw, and it changes no other.

// rebaseProposals moves the open proposals on to the cluster that is about to take force, and drops those that it voids.
func (s *State) rebaseProposals(now *identity.Cluster) {
	base := s.cluster
	s.proposals = slices.DeleteFunc(s.proposals, func(p *proposal) bool {
		merged := rebased(base, s.after(p), now)
		if merged == nil || proto.Size(merged) > MaxRequestBytes {
			return true
		}
		p.rebased = merged
		next, err := now.Succeed(merged)
		// A topic that was made beside an admission would leave the newcomer out, and so be private.
		return err != nil || s.checkAbsent(next) != nil || checkEffectsUnder(now.Rules(), now, next) != nil || now.Rules() >= identity.FifthRules &&
			!slices.EqualFunc(merged.Topics, next.Config.Topics, func(a, b *wire.Topic) bool { return a.Private == b.Private })
	})
}

// rebased returns what a proposal that led from base to wanted makes of now, or nil if it is void.
func rebased(base, wanted, now *identity.Cluster) *wire.Cluster {
	if out := base.Expelled(wanted); out != wire.NoMember && len(changedMembers(base, now)) == 0 && base.Members() == now.Members() {
		// A plain expulsion means the same whatever has become of the lists and the roster.
		plain, again := Unchanged(base), Unchanged(now)
		if plain.Version++; identity.Expel(plain, out) == nil && proto.Equal(plain, Unchanged(wanted)) && identity.Expel(again, out) == nil &&
			(base.Votes(out) || !now.Votes(out)) { // to drop a candidate is not to expel a voter
			return again
		}
	}
	// Other rules may give the same words another meaning, and one change of members limits the next.
	if now.Rules() != base.Rules() || needsProof(base, now) && needsProof(base, wanted) {
		return nil
	}
	if merged, ok := merge(Unchanged(base), base.Rules().Read(Unchanged(wanted)), Unchanged(now)); ok {
		return merged
	}
	return nil
}

// merge makes in now the changes that lead from base to wanted, unless now has changed one of
// their subjects. It uses up its arguments.
func merge(base, wanted, now *wire.Cluster) (*wire.Cluster, bool) {
	// Each topic gets the next id, so new ones move behind those that were made meanwhile.
	renumber := func(id *uint32) {
		if *id > identity.LastTopic(base) {
			*id += identity.LastTopic(now) - identity.LastTopic(base)
		}
	}
	for _, t := range wanted.Topics {
		renumber(&t.Id)
	}
	for _, g := range wanted.Groups {
		topics := lane.TopicsOf(g)
		for i := range topics {
			renumber((*uint32)(&topics[i]))
		}
		g.Topic, g.MoreTopics = topics.Wire()
	}
	if !proto.Equal(base.Settings, wanted.Settings) {
		if !proto.Equal(base.Settings, now.Settings) {
			return nil, false
		}
		now.Settings = wanted.Settings
	}
	if now.Rules = wanted.Rules; !bytes.Equal(base.Roster, wanted.Roster) {
		now.Roster = wanted.Roster
	}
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
