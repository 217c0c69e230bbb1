package lane

import "github.com/tallyway/tallylog/internal/format/wire"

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
