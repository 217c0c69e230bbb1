package control

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A member's keys before a publication are those after its last. From the eighth rules a snapshot has them once.

// asLastTime stands for them. No real key is empty.
var asLastTime = [][]byte{{}}

func sameKeys(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }

func withoutRepeatedKeys(history []*wire.AppliedChange) []*wire.AppliedChange {
	return replacingKeys(history, func(before, last [][]byte) ([][]byte, bool) {
		return asLastTime, len(last) > 0 && sameKeys(before, last)
	})
}

func withRepeatedKeys(history []*wire.AppliedChange) []*wire.AppliedChange {
	return replacingKeys(history, func(before, last [][]byte) ([][]byte, bool) { return last, sameKeys(before, asLastTime) })
}

// replacingKeys offers the keys before each change of one member, with those after the last change of that member. It changes no entry in place.
func replacingKeys(history []*wire.AppliedChange, replace func(before, last [][]byte) ([][]byte, bool)) []*wire.AppliedChange {
	history, last := slices.Clone(history), map[string][][]byte{}
	for i, change := range history {
		if members := change.GetBefore().GetMembers(); len(members) == 1 && identity.RulesOf(change.Before) >= identity.EighthRules {
			if keys, replaced := replace(members[0].TopicKeys, last[members[0].Name]); replaced {
				member, before := shallowCopy(members[0]), shallowCopy(change.Before)
				history[i] = shallowCopy(change)
				history[i].Before, before.Members, member.TopicKeys = before, []*wire.Member{member}, keys
			}
		}
		for _, m := range change.GetAfter().GetMembers() {
			last[m.Name] = m.TopicKeys
		}
	}
	return history
}

func shallowCopy[M proto.Message](m M) M {
	copied := m.ProtoReflect().New()
	for field, value := range m.ProtoReflect().Range {
		copied.Set(field, value)
	}
	return copied.Interface().(M)
}
