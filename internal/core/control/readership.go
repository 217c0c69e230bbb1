package control

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// advanceBeacon takes in a block before it is applied.
func (s *State) advanceBeacon(b *Block) {
	if s.cluster.Rules() >= identity.ThirdRules {
		next := proof.Sum(proof.KindBeacon, b.Hash[:], s.beacon)
		s.beacon = next[:]
	}
}

// Readership finds a topic's readers as of any version, by undoing the changes since.
func (s *State) Readership(id wire.TopicID, version uint64) *wire.Readership {
	answer := &wire.Readership{LatestVersion: s.cluster.Version(), Time: s.time}
	if version == 0 || version > answer.LatestVersion {
		return answer
	}
	topic, members := s.cluster.Topic(id), slices.Clone(s.cluster.Config.GetMembers())
	find := func(c *wire.Cluster) *wire.Topic {
		if i := slices.IndexFunc(c.GetTopics(), func(t *wire.Topic) bool { return t.GetId() == uint32(id) }); i >= 0 {
			return c.Topics[i]
		}
		return nil
	}
	for _, change := range slices.Backward(s.history) {
		if change.GetAfter().GetVersion() <= version {
			answer.Beacon = change.GetBeacon()
			break
		}
		if find(change.GetAfter()) != nil {
			topic = find(change.GetBefore())
		}
		for _, m := range change.GetBefore().GetMembers() {
			members[indexOf(members, m)] = m
		}
	}
	answer.Keys = identity.ReadingKeys(topic, members)
	return answer
}
