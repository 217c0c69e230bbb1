package wire

import (
	"encoding/binary"
	"iter"
	"slices"
)

// MemberID names an organisation, by its place in the configuration's list. Running hashes, ledgers
// and envelopes hold it, so it is never reused and has no small bound: keep what each member has in a
// PerMember. A message's field that is called member holds one.
type MemberID uint32

// NoMember is who holds an empty seat.
const NoMember = ^MemberID(0)

// Seat names a voting broker, by its place in the roster, and indexes arrays. It need not equal its
// member's id, and never converts to one. A message's field that is called broker or leader holds one.
type Seat uint32

// Vacate zeroes a seat's entry in a list by seat, which it lengthens if it must.
func Vacate[T any](bySeat []T, seat Seat) []T {
	bySeat = append(bySeat, make([]T, max(int(seat)+1-len(bySeat), 0))...)
	clear(bySeat[seat : seat+1])
	return bySeat
}

// TopicID names a topic. Ids start at 1 and are never reused.
type TopicID uint32

// StreamID names one relay's run of bundles. Ids start at 1 and are never reused.
type StreamID uint64

// SessionID names one opening of a producer. Ids start at 1 and are never reused.
type SessionID uint64

// WorkerID names one stay of a worker in a group. Ids start at 1, are unique
// across groups and are never reused.
type WorkerID uint64

// PerMember keeps a value for each member that has needed one, such as its quota. Unlike a map it
// hashes nothing, and ranges in the order of ids. It is not safe for concurrent use.
type PerMember[T any] struct {
	ids    []MemberID // sorted
	values []*T
}

// Of returns a member's value, which starts as zero and never moves. The id must be an authenticated one.
func (p *PerMember[T]) Of(m MemberID) *T { return p.OrNew(m, func() *T { return new(T) }) }

// OrNew is Of for a value that must be made.
func (p *PerMember[T]) OrNew(m MemberID, create func() *T) *T {
	i, found := slices.BinarySearch(p.ids, m)
	if !found {
		p.ids, p.values = slices.Insert(p.ids, i, m), slices.Insert(p.values, i, create())
	}
	return p.values[i]
}

// Get returns a copy of a member's value, or zero, and adds nothing.
func (p *PerMember[T]) Get(m MemberID) (value T) {
	if i, found := slices.BinarySearch(p.ids, m); found {
		return *p.values[i]
	}
	return value
}

// Values lists those that have been made, in the order of ids. The caller must not change the list.
func (p *PerMember[T]) Values() []*T { return p.values }

// All ranges over the values that have been made.
func (p *PerMember[T]) All() iter.Seq2[MemberID, *T] {
	return func(yield func(MemberID, *T) bool) {
		for i := 0; i < len(p.ids) && yield(p.ids[i], p.values[i]); {
			i++
		}
	}
}

// PackIDs returns numbers as varints, which is the form of Silence.Unheard.
func PackIDs(ids ...uint64) (packed []byte) {
	for _, id := range ids {
		packed = binary.AppendUvarint(packed, id)
	}
	return packed
}

// UnheardIDs lists the unheard workers, as far as they are well formed.
func (s *Silence) UnheardIDs() []uint64 { return UnpackIDs(s.GetUnheard()) }

// UnpackIDs undoes PackIDs, as far as untrusted bytes are well formed.
func UnpackIDs(packed []byte) []uint64 { return slices.Collect(EachID(packed)) }

// EachID is UnpackIDs for a list that may be long.
func EachID(packed []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for rest := packed; ; {
			id, size := binary.Uvarint(rest)
			if size <= 0 || !yield(id) {
				return
			}
			rest = rest[size:]
		}
	}
}
