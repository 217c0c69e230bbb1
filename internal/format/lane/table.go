package lane

import "github.com/tallyway/tallylog/internal/format/wire"

// Table has a value for each lane. A map of thousands of lanes would miss the processor's cache at every look-up.
type Table[T any] map[wire.TopicID][]T

// Get returns the zero value for a lane that has none. The lane need not exist.
func (t Table[T]) Get(id ID) (value T) {
	if lanes := t[id.Topic]; int64(id.Number) < int64(len(lanes)) {
		value = lanes[id.Number]
	}
	return value
}

// Set takes room for all lower lanes of the topic too, so the lane must exist.
func (t Table[T]) Set(id ID, value T) {
	lanes := t[id.Topic]
	if lacking := int(id.Number) + 1 - len(lanes); lacking > 0 {
		lanes = append(lanes, make([]T, lacking)...)
		t[id.Topic] = lanes
	}
	lanes[id.Number] = value
}
