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

// With puts some of so many lanes in, or takes them out. No numbers stand for all.
// A lane takes out with it those that are in only as its children.
func (s Set) With(lanes int, numbers []int, in bool) Set {
	next := make(Set, lanes)
	for number := range next {
		named := len(numbers) == 0 || slices.Contains(numbers, number) || !in && len(s) > 1 && slices.Contains(numbers, number%len(s))
		if named && in || !named && s.Has(number) {
			next[number] = 1
		}
	}
	if !slices.Contains(next, 1) {
		return nil
	} else if !slices.Contains(next, 0) {
		return next[:1]
	}
	return next
}

// String is empty for no set.
func (s Set) String() string {
	var numbers []int
	for number := range s {
		if s.Has(number) {
			numbers = append(numbers, number)
		}
	}
	switch len(s) {
	case 0:
		return ""
	case len(numbers):
		return "all lanes"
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
