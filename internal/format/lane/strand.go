package lane

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// A group may have several topics. Lane i of all of them is one lane of the group, and each topic's part of it is
// a strand. Messages name a strand by one number, which for the first topic is that of the lane.

// MaxGroupTopics bounds the topics of one group.
const MaxGroupTopics = 8

const placeShift = 16

// Strand names the part of a group's lane that is of the topic at some place in its list.
func Strand(place int, number uint32) wire.Strand {
	return wire.Strand(uint32(place)<<placeShift | number)
}

// PlaceOf returns that of a strand's topic.
func PlaceOf(strand wire.Strand) int { return int(strand >> placeShift) }

// NumberOf returns that of a strand's lane.
func NumberOf(strand wire.Strand) uint32 { return uint32(strand) & (1<<placeShift - 1) }

// Topics lists those of a group. Within one block, the events of an earlier one come first.
type Topics []wire.TopicID

// TopicLister is a message that names a group's topics.
type TopicLister interface {
	GetTopic() uint32
	GetMoreTopics() []byte
}

// TopicsOf always returns at least one. Of an untrusted message, it returns at most one more than a group may have.
func TopicsOf(m TopicLister) Topics {
	const longestID = 5
	topics, more := Topics{wire.TopicID(m.GetTopic())}, m.GetMoreTopics()
	for _, id := range wire.UnpackIDs(more[:min(len(more), MaxGroupTopics*longestID)]) {
		topics = append(topics, wire.TopicID(id))
	}
	return topics[:min(len(topics), MaxGroupTopics+1)]
}

// Wire undoes TopicsOf. No topics give zeros.
func (t Topics) Wire() (topic uint32, more []byte) {
	if len(t) == 0 {
		return 0, nil
	}
	for _, id := range t[1:] {
		more = append(more, wire.PackIDs(uint64(id))...)
	}
	return uint32(t[0]), more
}

// Several reports whether there is more than one.
func (t Topics) Several() bool { return len(t) > 1 }

// IfSeveral returns them as records and descriptions list them, which is not at all for one.
func (t Topics) IfSeveral() (ids []uint32) {
	for i := 0; t.Several() && i < len(t); i++ {
		ids = append(ids, uint32(t[i]))
	}
	return ids
}

// Has reports whether a topic is among them.
func (t Topics) Has(topic wire.TopicID) bool { return slices.Contains(t, topic) }

// SameSet reports whether two lists differ only in their order.
func (t Topics) SameSet(other Topics) bool {
	return slices.Equal(slices.Sorted(slices.Values(t)), slices.Sorted(slices.Values(other)))
}

// Lane returns the one that an untrusted strand names. If it names none, the topic is 0.
func (t Topics) Lane(strand wire.Strand) ID {
	if PlaceOf(strand) >= len(t) {
		return ID{Number: NumberOf(strand)}
	}
	return ID{t[PlaceOf(strand)], NumberOf(strand)}
}

// StrandOf undoes Lane. The topic must be among them.
func (t Topics) StrandOf(id ID) wire.Strand { return Strand(slices.Index(t, id.Topic), id.Number) }

// StrandOfRecord returns what a worker's commit calls the lane of a record.
func StrandOfRecord(r *wire.GroupRecord) wire.Strand {
	return Strand(max(slices.Index(r.Topics, r.Topic), 0), r.Lane)
}

// Joined lists the offsets of each topic's lanes as a group's start or end has them. A list from before a split gains zeros.
func Joined(byTopic [][]uint64) (offsets []uint64) {
	lanes := 0
	for _, own := range byTopic {
		lanes = max(lanes, len(own))
	}
	for _, own := range byTopic {
		offsets = append(append(offsets, own...), make([]uint64, lanes-len(own))...)
	}
	return offsets
}

// SplitApart returns the place of a topic that was split after a group's start in it, and not in one vote with all the others, or -1.
// A key would then be in lanes of different numbers at one time, and no owner would have all its events.
func SplitApart(splits []Splits, starts [][]uint64) int {
	for place, own := range splits {
		for _, split := range own {
			lacks := func(others Splits) bool {
				return !slices.ContainsFunc(others, func(other *wire.Split) bool {
					return other.Height == split.Height && len(other.Ends) == len(split.Ends)
				})
			}
			for number, end := range split.Ends {
				if At(starts[place], number) < end && (split.Height == 0 || slices.ContainsFunc(splits, lacks)) {
					return place
				}
			}
		}
	}
	return -1
}
