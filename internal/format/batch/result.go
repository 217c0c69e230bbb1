package batch

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ResultTree returns the tree over one bundle's encoded results.
func ResultTree(leaves [][]byte) proof.Tree {
	hashes := make([]proof.Hash, len(leaves))
	for i, leaf := range leaves {
		hashes[i] = proof.Sum(proof.KindBatchResult, leaf)
	}
	return proof.NewTree(hashes)
}

// Follows reports whether a batch's result links to an encoded earlier one, so that
// a proof of the first proves the second.
func Follows(result *wire.BatchResult, earlier []byte) bool {
	hash := proof.Sum(proof.KindBatchResult, earlier)
	return string(result.GetPrevious()) == string(hash[:])
}

// AfterResult moves the running hash of a session's results, which starts at zero, past an encoded one.
func AfterResult(chain proof.Hash, result []byte) proof.Hash {
	return proof.Sum(proof.KindSessionResults, chain[:], result)
}

// CheckLanes says why a producer may not append a batch's events, if it may not. The commit is that of OpenCommit, if there is one.
func CheckLanes(c *identity.Cluster, producer *identity.Peer, b *Batch, commit *identity.Request) *wire.Refusal {
	var group string
	if commit != nil {
		group = commit.Body.GetGroup().GetCommit().OpenEmission().GetGroup()
	}
	var topic *wire.Topic
	for i := range b.Events {
		id := b.Events[i].Lane
		if topic == nil || wire.TopicID(topic.Id) != id.Topic {
			if topic = c.Topic(id.Topic); topic == nil || topic.Deleted {
				return identity.TopicAbsence(c.Config, id.Topic)
			}
			if !c.MayWrite(producer.Member, id.Topic) {
				return wire.Refuse(wire.Refusal_DENIED, "member %s may not write to topic %s", c.Member(producer.Member).GetName(), topic.Name)
			}
			if denial := producer.Denial(identity.KindTopic, topic.Name); denial != nil {
				return denial
			}
			// A commit that does not open may only be of an earlier era. Its batch is turned back.
			if denial := CheckSource(topic, group); denial != nil && (commit != nil || !b.HasCommit()) {
				return denial
			}
		}
		// An event for another count is only turned back, since a producer may hear of a split before it takes force.
		if count := b.Events[i].Count; id.Number >= max(topic.Lanes, uint32(count)) || count != 0 && c.Rules() < identity.FifthRules {
			return wire.Refuse(wire.Refusal_NOT_FOUND, "topic %s has no lane %d", topic.Name, count.With(id.Number))
		}
	}
	return nil
}

// CheckSource refuses events for a topic that takes only another group's results. The group is empty if they are no results.
func CheckSource(topic *wire.Topic, group string) *wire.Refusal {
	if only := string(topic.GetOnlyFrom()); only != "" && only != group {
		return wire.Refuse(wire.Refusal_DENIED, "topic %s takes only what the workers of group %s emit", topic.Name, only)
	}
	return nil
}
