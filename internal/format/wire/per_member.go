package wire

import (
	"iter"
	"slices"
)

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
