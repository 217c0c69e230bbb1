package control

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// checkForgetting holds what only the history shows of topics that leave the configuration. Certificates, keys,
// archives and Kafka's ids go by a topic's name, so none is used twice. And a topic that is forgotten
// has no lanes at the end of the block, so it must have been deleted before that began.
func checkForgetting(s *State, next *identity.Cluster) error {
	if s.cluster.Rules() < identity.SeventhRules {
		return nil
	}
	made := map[string]bool{}
	for _, t := range next.Config.Topics {
		if t.Id > identity.LastTopic(s.cluster.Config) {
			made[t.Name] = true
		}
	}
	forgotten := func(t *wire.Topic) bool { return next.Topic(wire.TopicID(t.Id)) == nil }
	for _, change := range slices.Backward(s.history) {
		if change.Height < s.height && len(made) == 0 {
			break
		}
		if after := change.GetAfter().GetTopics(); change.Height == s.height && slices.ContainsFunc(after, forgotten) {
			return fmt.Errorf("topic %s has only just been deleted: propose this again", after[slices.IndexFunc(after, forgotten)].Name)
		}
		for _, t := range change.GetBefore().GetTopics() {
			if made[t.Name] {
				return identity.NameWasUsed(t.Name)
			}
		}
	}
	return nil
}
