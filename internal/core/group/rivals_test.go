package group

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

type endsByTopic map[wire.TopicID]uint64

func (e endsByTopic) End(id lane.ID) uint64 { return e[id.Topic] }

func TestNoFMembersCanRidALateGroupOfItsRival(t *testing.T) {
	const late, onTime = 0, 10
	// A flood of tiny events comes to the second topic.
	before, now := endsByTopic{1: onTime, 2: onTime}, endsByTopic{1: 100, 2: 1e6}
	of := func(name string, topic wire.TopicID, members int, from uint64) Commits {
		c := Commits{Group: name, Topic: topic, From: []uint64{from}, Idle: members == 0}
		for member := range wire.MemberID(members) {
			c.Served = append(c.Served, ServedLane{Member: member})
		}
		return c
	}
	for name, c := range map[string]struct {
		members, otherMembers int
		other                 uint64
		rivalled              bool
	}{
		"f members' group beside one on time":        {2, 3, onTime, true},
		"they have made that one late":               {2, 3, late, true},
		"that one has no worker":                     {2, 0, late, false},
		"more members' group beside one on time":     {3, 3, onTime, true},
		"both are late":                              {3, 3, late, false},
		"a small group of f members is on time only": {3, 2, onTime, false},
	} {
		all := []Commits{of("flooded", 2, c.members, late), of("other", 1, c.otherMembers, c.other)}
		if got := Rivalled(all, now, before, 2); slices.Contains(got, "flooded") != c.rivalled {
			t.Errorf("%s: %v give way", name, got)
		}
	}
}
