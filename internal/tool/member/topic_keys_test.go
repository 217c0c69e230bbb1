package member

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// limitedTo returns a planner for a full cluster, whose one reader is limited to so many topics that it does not list.
func limitedTo(count int) (p *planner, topics []*wire.Topic) {
	p = &planner{cluster: identitytest.Changed(identitytest.New(4, 1).Cluster, func(c *wire.Cluster) {
		for first := c.Topics[0]; len(c.Topics) < identity.MaxTopics; {
			id := identity.LastTopic(c) + 1
			c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: fmt.Sprint("listed-", id), Lanes: 1, Writers: first.Writers, Readers: first.Readers})
		}
	})}
	var units []string
	for i := range count {
		topics = append(topics, &wire.Topic{Id: uint32(1000 + i), Name: fmt.Sprint("day-", i), Deleted: true})
		units = append(units, string(identity.KindTopic)+topics[i].Name)
	}
	p.live = []identity.Peer{{Limits: identity.Limits(strings.Join(units, " "))}}
	return p, topics
}

func TestForgottenTopicsGetNoKeys(t *testing.T) {
	p, topics := limitedTo(70)
	history := []*wire.AppliedChange{{Before: &wire.Cluster{Topics: topics[1:]}}}
	for _, why := range []Purpose{{}, {Newcomer: &p.live[0]}} {
		if names, postponed := p.topics(history, why); len(names) != identity.MaxTopics+1 || !slices.Contains(names, "day-0") || len(postponed) > 0 {
			t.Errorf("%d topics get keys, and %v must wait", len(names), postponed)
		}
	}
}

func TestTopicsThatAreYetToBeMadeNeverKeepAKeyFromBeingReplaced(t *testing.T) {
	p, _ := limitedTo(70)
	why := Purpose{Leaver: &identity.Peer{}}
	if names, postponed := p.topics(nil, why); 1+len(names) != identity.MaxTopicKeys || len(names)+len(postponed) != identity.MaxTopics+70 {
		t.Errorf("%d topics get keys, and %v must wait", len(names), postponed)
	}
	keys := identity.EncodeTopicKeys([]identity.TopicKey{{Topic: "day-0", Generation: 1, Public: make([]byte, 32)}})
	publication := &wire.AppliedChange{Proposal: &wire.ProposalInfo{Approvers: []uint32{0}}, Before: &wire.Cluster{}, After: &wire.Cluster{Members: []*wire.Member{{TopicKeys: keys}}}}
	if names, postponed := p.topics(slices.Repeat([]*wire.AppliedChange{publication}, 50_000), why); len(names) != identity.MaxTopics || len(postponed) != 70 {
		t.Errorf("once brokers take no more such keys, %d topics get them, and %d must wait", len(names), len(postponed))
	}
}
