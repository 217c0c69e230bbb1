package lane

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// A split multiplies a topic's L lanes. Lane i goes on, and some of its keys move to its
// children, i+L, i+2L and so on. A child's birth is where its parent ended at the split.

// Count is the number of lanes that a topic has been split into, or 0 before its first split. Each event names
// one, and is appended only while that is its topic's. So an event alone shows whether it is in its key's lane.
type Count uint16

// CountOf returns the one that a topic's events must name.
func CountOf(topic *wire.Topic) Count {
	if topic.GetFirstLanes() == 0 {
		return 0
	}
	return Count(topic.Lanes)
}

// Counts returns a topic's number of lanes, and then all that it may have had before. One that is not listed has none.
func Counts(topic *wire.Topic) []uint32 {
	if topic == nil {
		return nil
	}
	lanes, first := topic.Lanes, topic.FirstLanes
	counts := []uint32{lanes}
	for earlier := first; earlier > 0 && earlier < lanes; earlier += first {
		if lanes%earlier == 0 {
			counts = append(counts, earlier)
		}
	}
	return counts
}

// Forebears returns, in order, the other lanes in which a lane's keys may have been before splits.
func Forebears(topic *wire.Topic, number uint32) (lanes []uint32) {
	for _, count := range Counts(topic) {
		if number >= count {
			lanes = append(lanes, number%count)
		}
	}
	slices.Sort(lanes)
	return slices.Compact(lanes)
}

// In returns how many lanes the count stands for. Any version of the topic will do.
func (c Count) In(topic *wire.Topic) uint32 {
	return cmp.Or(uint32(c), topic.GetFirstLanes(), topic.GetLanes())
}

// With joins the count and a lane's number as they are stored. Before the fifth rules, all 32 bits were the number.
func (c Count) With(number uint32) uint32 { return uint32(c)<<16 | number }

// Choice finds an event's lane among any number of them. The zero Choice is that of an event whose lane was given.
type Choice uint32

const chosen = 1 << 31

// ByKey is the choice of OfKey.
func ByKey(key []byte) Choice { return Choice(hash(key)) | chosen }

// InTurn is the choice of the nth event that has no key.
func InTurn(n uint32) Choice { return Choice(n) | chosen }

// Among returns the lane that is chosen of so many.
func (c Choice) Among(lanes uint32) uint32 { return uint32(c&^chosen) % lanes }

// Pinned reports whether an event in the clear has a key, and is for another lane than the key then had. Any version of its topic will do.
func (e Event) Pinned(topic *wire.Topic) bool {
	key, _ := e.KeyValue()
	return key != nil && OfKey(key, e.Count().In(topic)) != e.Lane().Number
}

// Place gives the event its lane and count in a topic.
func (f *Fields) Place(topic *wire.Topic) {
	f.Lane.Topic, f.Count = wire.TopicID(topic.Id), CountOf(topic)
	if f.Choice != 0 {
		f.Lane.Number = f.Choice.Among(topic.Lanes)
	}
}

// Splits is all that one topic has been through, oldest first. It is immutable.
type Splits []*wire.Split

// Birth returns nil for a lane that the topic was made with.
func (s Splits) Birth(number uint32) (birth *wire.Birth) {
	for i := len(s) - 1; i >= 0; i-- {
		if was := uint32(len(s[i].Ends)); number >= was {
			return &wire.Birth{Parent: number % was, Offset: s[i].Ends[number%was]}
		}
	}
	return nil
}

// Way returns the lanes that a choice has had, oldest first, in a topic that now has so many.
func (s Splits) Way(c Choice, lanes uint32) (way []uint32) {
	for _, split := range s {
		way = append(way, c.Among(uint32(len(split.Ends))))
	}
	return slices.Compact(append(way, c.Among(lanes)))
}

// At returns a lane's entry in a list of offsets. One from before a split lacks the children, which were then at 0.
func At[N int | uint32](offsets []uint64, number N) uint64 {
	if int64(number) < int64(len(offsets)) {
		return offsets[number]
	}
	return 0
}

// OfKey returns the lane of a key among so many. It is Kafka's murmur2 rule, so a
// Kafka client's default partitioner agrees with it.
func OfKey(key []byte, lanes uint32) uint32 { return hash(key) % lanes }

// hash has 31 bits.
func hash(key []byte) uint32 {
	const seed, m = 0x9747b28c, 0x5bd1e995
	h := seed ^ uint32(len(key))
	for ; len(key) >= 4; key = key[4:] {
		k := le.Uint32(key) * m
		h = h*m ^ (k^k>>24)*m
	}
	if len(key) > 0 {
		var tail [4]byte
		copy(tail[:], key)
		h = (h ^ le.Uint32(tail[:])) * m
	}
	h = (h ^ h>>13) * m
	return (h ^ h>>15) & 0x7fffffff
}
