package lane

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Set is some of a topic's lanes, and all that later splits make of them. It has a byte for each lane of some count that the topic has had, or just one if it has all.
type Set []byte

// Has reports whether a lane is in the set.
func (s Set) Has(number int) bool { return len(s) > 0 && s[number%len(s)] != 0 }

// A lane is in a set by its own name, or only since it was split from one that is.
const byName, asChild = 1, 2

// With puts some of a topic's lanes in, or takes them out. No numbers stand for all.
// A lane takes out with it those that are in only as its children.
func (s Set) With(topic *wire.Topic, numbers []int, in bool) Set {
	next := make(Set, topic.Lanes)
	for number := range next {
		switch named := len(numbers) == 0 || slices.Contains(numbers, number); {
		case named && in:
			next[number] = byName
		case named || !s.Has(number):
		case len(s) == 1 || number < len(s) && s[number] != asChild:
			next[number] = byName
		case in || !s.followsAny(topic, number, numbers):
			next[number] = asChild
		}
	}
	if slices.Max(next) == 0 {
		return nil
	} else if slices.Min(next) == slices.Max(next) {
		return next[:1]
	}
	return next
}

// followsAny reports whether one of some lanes is a child's forebear, with none between them that is in by name.
func (s Set) followsAny(topic *wire.Topic, child int, numbers []int) bool {
	for _, forebear := range slices.Backward(Forebears(topic, uint32(child))) {
		if number := int(forebear); slices.Contains(numbers, number) && s.Has(number) {
			return true
		} else if number < len(s) && s[number] == byName {
			break
		}
	}
	return false
}

// String is empty for no set.
func (s Set) String() string {
	var numbers, children []int
	for number, how := range s {
		if how == asChild {
			children = append(children, number)
		} else if how != 0 {
			numbers = append(numbers, number)
		}
	}
	switch {
	case len(s) == 0:
		return ""
	case len(s) == len(numbers):
		return "all lanes"
	case len(children) > 0:
		return fmt.Sprintf("lanes %v of %d, and their children %v", numbers, len(s), children)
	}
	return fmt.Sprintf("lanes %v of %d", numbers, len(s))
}

// List encodes some ids.
func List(ids []ID) *wire.LaneList {
	list := &wire.LaneList{Lanes: make([]uint64, len(ids))}
	for i, id := range ids {
		list.Lanes[i] = id.packed()
	}
	return list
}

// Listed decodes them.
func Listed(list *wire.LaneList) []ID {
	ids := make([]ID, len(list.GetLanes()))
	for i, n := range list.GetLanes() {
		ids[i] = ID{Topic: wire.TopicID(n >> 32), Number: uint32(n)}
	}
	return ids
}
