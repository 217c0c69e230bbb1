package identity

import (
	"cmp"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// firstLanes returns how many a topic was made with.
func firstLanes(t *wire.Topic) uint32 { return cmp.Or(t.GetFirstLanes(), t.GetLanes()) }

// MayHaveHad reports whether a positive number of lanes lies on a way from a topic's first to its present.
func MayHaveHad(t *wire.Topic, lanes int) bool {
	return int(t.Lanes)%lanes == 0 && lanes%int(firstLanes(t)) == 0
}

// Split gives one of a configuration's topics more lanes. If it cannot have so many, the error names the nearest count that it can.
func Split(config *wire.Cluster, t *wire.Topic, lanes int) error {
	if rules := RulesOf(config); rules < FifthRules {
		return fmt.Errorf("version %d of the rules cannot split a topic: run tallylog cluster upgrade first", rules)
	}
	if err := within("lanes", t.Lanes, 1, MaxLanes); err != nil {
		return err
	}
	has := int(t.Lanes)
	most, limit := mostLanes(config, t)
	if most -= most % has; most <= has {
		return fmt.Errorf("topic %s has %d lanes and cannot be split, since %s", t.Name, has, limit)
	}
	switch nearest := max((min(lanes, most)+has/2)/has, 2) * has; {
	case lanes > most && lanes%has == 0:
		return fmt.Errorf("topic %s cannot have %d lanes, since %s: the nearest that would do is %d", t.Name, lanes, limit, nearest)
	case lanes != nearest:
		return fmt.Errorf("topic %s has %d lanes, and %d is no larger multiple of that: the nearest that would do is %d", t.Name, has, lanes, nearest)
	}
	t.FirstLanes, t.Lanes = firstLanes(t), uint32(lanes)
	return nil
}

// mostLanes returns how many a topic may have, and the limit that allows no more.
func mostLanes(config *wire.Cluster, t *wire.Topic) (most int, limit string) {
	ofTopics, ofGroups, groups, widest := 0, 0, 0, 1
	for _, other := range config.Topics {
		if other != t && (!mayForget(RulesOf(config), other) || other.Id == LastTopic(config)) {
			ofTopics += int(other.Lanes)
		}
	}
	for _, g := range config.Groups {
		if topics := lane.TopicsOf(g); topics.Has(wire.TopicID(t.Id)) {
			groups, widest = groups+len(topics), max(widest, len(topics))
		} else {
			ofGroups += len(topics) * int(TopicIn(config, wire.TopicID(g.Topic)).GetLanes())
		}
	}
	switch most = min(MaxLanes/widest, MaxTotalLanes-ofTopics); {
	case groups*most > MaxTotalLanes-ofGroups:
		return (MaxTotalLanes - ofGroups) / max(groups, 1), fmt.Sprintf("all groups together have at most %d", MaxTotalLanes)
	case most < MaxLanes/widest:
		return most, fmt.Sprintf("all topics together have at most %d", MaxTotalLanes)
	case widest > 1:
		return most, fmt.Sprintf("the topics of one group together have at most %d", MaxLanes)
	}
	return most, fmt.Sprintf("a topic has at most %d", MaxLanes)
}
