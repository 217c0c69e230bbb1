package identity

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// A configuration lists its topics by rising id, and each new one gets the next. From the seventh rules, a vote may
// forget a deleted topic, which takes it off the list. The highest id stays listed, so no id is ever given twice.

// TopicIndex finds a topic in a valid configuration's list.
func TopicIndex(config *wire.Cluster, id wire.TopicID) (int, bool) {
	topics := config.GetTopics()
	if i := uint(id) - 1; i < uint(len(topics)) && wire.TopicID(topics[i].Id) == id {
		return int(i), true
	}
	return slices.BinarySearchFunc(topics, id, func(t *wire.Topic, id wire.TopicID) int { return cmp.Compare(wire.TopicID(t.Id), id) })
}

// TopicIn returns nil for an id that a valid configuration does not list.
func TopicIn(config *wire.Cluster, id wire.TopicID) *wire.Topic {
	if i, ok := TopicIndex(config, id); ok {
		return config.Topics[i]
	}
	return nil
}

// TopicName gives the id of a topic that a configuration has forgotten, in a form that no name has.
func TopicName(config *wire.Cluster, id wire.TopicID) string {
	return cmp.Or(TopicIn(config, id).GetName(), fmt.Sprint("#", id))
}

// LastTerms has topics as they last were, whether or not they have been forgotten since.
type LastTerms map[wire.TopicID]*wire.Topic

// LastTermsIn finds all that a cluster has had, given its history of votes and the configuration that this leads to.
func LastTermsIn(history []*wire.AppliedChange, now *wire.Cluster) LastTerms {
	all := LastTerms{}
	note := func(part *wire.Cluster) {
		for _, t := range part.GetTopics() {
			all[wire.TopicID(t.Id)] = t
		}
	}
	for _, change := range history {
		note(change.GetBefore())
	}
	note(now)
	return all
}

// RecalledIn returns the same cluster, in which a forgotten topic's id gives its last name and readers. Whatever
// outlives a topic must be judged so, as other topics' commits and archived events do. Execution never may.
func (topics LastTerms) RecalledIn(c *Cluster) *Cluster {
	next := *c
	next.recalled = topics
	return &next
}

// TopicAbsence says why an id names no live topic, or is nil if it names one.
func TopicAbsence(config *wire.Cluster, id wire.TopicID) *wire.Refusal {
	switch topic := TopicIn(config, id); {
	case id == 0 || uint32(id) > LastTopic(config):
		return wire.Refuse(wire.Refusal_NOT_FOUND, "there is no topic %d", id)
	case topic == nil || topic.Deleted:
		return wire.Refuse(wire.Refusal_NOT_FOUND, "topic %s has been deleted", TopicName(config, id))
	}
	return nil
}

// LastTopic returns the highest id that has been given, or 0.
func LastTopic(config *wire.Cluster) uint32 {
	if n := len(config.GetTopics()); n > 0 {
		return config.Topics[n-1].GetId()
	}
	return 0
}

// mayForget holds once nothing waits for a topic's events, and no archiver expires them. A list of losses may have those of all topics.
func mayForget(rules Rules, t *wire.Topic) bool {
	return rules >= SeventhRules && t.GetDeleted() && !IsInArchives(t) && len(t.Lost) == 0
}

// IsInArchives reports whether archivers go by a topic's settings, which may then be changed even if it is deleted.
func IsInArchives(t *wire.Topic) bool { return len(t.GetArchives()) > 0 || t.GetArchiveAge() > 0 }

// MakeRoom has a next configuration forget the oldest deleted topics, as far as it must to keep within the limits.
func MakeRoom(c *Cluster, next *wire.Cluster) error {
	count, lanes, last := len(next.Topics), 0, LastTopic(next)
	for _, t := range next.Topics {
		lanes += int(t.Lanes)
	}
	crowded := func() bool { return count > MaxTopics || lanes > MaxTotalLanes }
	next.Topics = slices.DeleteFunc(next.Topics, func(t *wire.Topic) bool {
		if !crowded() || t.Id == last || !mayForget(c.Rules(), c.Topic(wire.TopicID(t.Id))) {
			return false
		}
		count, lanes = count-1, lanes-int(t.Lanes)
		return true
	})
	awaited := slices.IndexFunc(next.Topics, func(t *wire.Topic) bool { return t.Deleted && IsInArchives(t) })
	switch {
	case !crowded() || !slices.ContainsFunc(next.Topics, (*wire.Topic).GetDeleted):
	case c.Rules() < SeventhRules:
		return fmt.Errorf("a cluster has at most %d topics with %d lanes, and version %d of the rules counts the deleted ones: run tallylog cluster upgrade first", MaxTopics, MaxTotalLanes, c.Rules())
	case awaited >= 0:
		return fmt.Errorf("a cluster has at most %d topics with %d lanes, and a deleted one counts while it has archives or an archive_age: "+
			"once those are done with it, run tallylog topic update %s --archives '' --archive-age 0",
			MaxTopics, MaxTotalLanes, next.Topics[awaited].Name)
	}
	return nil
}

func checkTopicID(c *Cluster, index int) error {
	before, id := LastTopic(&wire.Cluster{Topics: c.Config.Topics[:index]}), c.Config.Topics[index].Id
	if c.Rules() < SeventhRules && id != before+1 {
		return fmt.Errorf("its id must be %d, its place in the list, not %d", before+1, id)
	} else if id <= before {
		return fmt.Errorf("its id must be above %d, that of the one before it, not %d", before, id)
	}
	return nil
}

// checkTopicsFollow is checkSuccession for topics.
func checkTopicsFollow(old, next *Cluster) error {
	skips, last := next.Version() > old.Version()+1, LastTopic(old.Config)
	for _, t := range old.Config.Topics {
		switch now := next.Topic(wire.TopicID(t.Id)); {
		case now == nil && t.Id < LastTopic(next.Config) && Named(next.Config.Topics, t.Name) == nil && (mayForget(old.Rules(), t) || skips):
		case now.GetName() != t.Name || firstLanes(now) != firstLanes(t) || now.Lanes%t.Lanes != 0:
			return fmt.Errorf("topic %s cannot be removed, renamed or given another number of lanes", t.Name)
		case t.Deleted && !now.Deleted:
			return fmt.Errorf("topic %s is deleted for good", t.Name)
		}
	}
	for _, t := range next.Config.Topics {
		if old.Topic(wire.TopicID(t.Id)) != nil {
			continue
		} else if t.Id <= last || t.Id > last+1 && !skips {
			return fmt.Errorf("topic %s is new, so its id must be %d, not %d", t.Name, last+1, t.Id)
		}
		last = t.Id
	}
	return nil
}

// NameWasUsed refuses a new topic.
func NameWasUsed(name string) error {
	return fmt.Errorf("a deleted topic was named %s, and certificates may still be limited to that name", name)
}
