package wire

import "slices"

// TopicIDs are in rising order.
type TopicIDs []TopicID

// Find returns an id's index.
func (ids TopicIDs) Find(id TopicID) (int, bool) { return findTopic(ids, id) }

// Index is Find for an id that is there.
func (ids TopicIDs) Index(id TopicID) int {
	i, _ := findTopic(ids, id)
	return i
}

// Has reports whether an id is there.
func (ids TopicIDs) Has(id TopicID) bool {
	_, ok := findTopic(ids, id)
	return ok
}

// findTopic needs no search while no topic before it has been forgotten.
func findTopic[T ~uint32](ids []T, id TopicID) (int, bool) {
	if i := uint(id) - 1; i < uint(len(ids)) && ids[i] == T(id) {
		return int(i), true
	}
	return slices.BinarySearch(ids, T(id))
}

// Find returns a topic's index in Topics.
func (f *Floors) Find(id TopicID) (int, bool) {
	if len(f.GetIds()) == 0 {
		return int(id) - 1, id > 0 && int64(id) <= int64(len(f.GetTopics()))
	}
	i, ok := findTopic(f.Ids, id)
	return i, ok && i < len(f.Topics)
}

// Forgot reports whether a topic has been taken off the configuration, so that none of its history is kept.
func (f *Floors) Forgot(id TopicID) bool {
	i, ok := findTopic(f.GetIds(), id)
	return id > 0 && !ok && i < len(f.GetIds())
}
