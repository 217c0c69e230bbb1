package tallylog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestATopicIsPrivateUnlessItsReadersAreAllTheMembers(t *testing.T) {
	voters := []string{"bank-0", "bank-1", "bank-2", "bank-3"}
	readBy := func(topic string, readers ...string) Change {
		return UpdateTopic(topic, func(t *TopicConfig) { t.Readers, t.Writers = readers, voters[:1] })
	}
	for rules := identity.FifthRules; rules <= identity.NewestRules; rules++ {
		current := identitytest.Crowded(4, 1, 1, func(c *wire.Cluster) {
			c.Rules = uint32(rules)
			for _, m := range c.Members {
				m.ReadingKey = append([]byte{9}, make([]byte, 31)...)
			}
			c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "closed", Lanes: 1, Readers: []uint32{0, 1, 2, 3, 4}, Private: true},
				&wire.Topic{Id: 3, Name: "exposed", Lanes: 1, Readers: []uint32{0, 1, 2, 3}}, &wire.Topic{Id: 4, Name: "narrow", Lanes: 1, Readers: []uint32{0}})
		}).Cluster
		for name, c := range map[string]struct {
			changes []Change
			id      int
			private bool
		}{
			"a new topic for voters":          {[]Change{CreateTopic(TopicConfig{Name: "new", Lanes: 1, Readers: voters})}, 5, true},
			"a new topic for all":             {[]Change{CreateTopic(TopicConfig{Name: "new", Lanes: 1, Readers: []string{"*"}})}, 5, false},
			"a reader taken off and put back": {[]Change{readBy("closed", voters[:3]...), readBy("closed", "*")}, 2, true},
			"an earlier topic for voters":     {[]Change{readBy("exposed", voters...)}, 3, true},
			"a private topic that gains all":  {[]Change{readBy("narrow", "*")}, 4, false},
			"one that gains only every voter": {[]Change{readBy("narrow", voters...)}, 4, true},
		} {
			if next, err := changed(current, c.changes); err != nil || next.Topics[c.id-1].Private != c.private {
				t.Errorf("rules %d, %s: private is not %v (error %v)", rules, name, c.private, err)
			}
		}
	}
}
