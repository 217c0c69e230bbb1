package fair

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Queue keeps each member's items in order, and serves next the member that has
// been served the fewest bytes, so a flood from one delays the others by one item.
type Queue[T any] struct {
	lines        wire.PerMember[line[T]]
	busy         []*line[T] // those with items, in the order of members
	items, bytes int        // of all, paused or not
	level        int64      // bytes served to the member that went last, before it went
}

type line[T any] struct {
	member   wire.MemberID
	items    []sized[T]
	bytes    int
	served   int64
	dilution int64
	paused   bool
	ration   int // items until it is paused; 0 for no limit
}

type sized[T any] struct {
	item  T
	bytes int
}

// NewQueue returns an empty queue.
func NewQueue[T any]() *Queue[T] { return &Queue[T]{} }

// Push adds an item at the end of a member's line.
func (q *Queue[T]) Push(member wire.MemberID, item T, bytes int) {
	q.PushDiluted(member, item, bytes, 1)
}

// PushDiluted is Push for a member that is to be served so many times less than others.
func (q *Queue[T]) PushDiluted(member wire.MemberID, item T, bytes, dilution int) {
	l := q.lines.Of(member)
	l.dilution = int64(dilution)
	if len(l.items) == 0 {
		at, _ := slices.BinarySearchFunc(q.busy, member, func(l *line[T], m wire.MemberID) int { return cmp.Compare(l.member, m) })
		l.member, q.busy = member, slices.Insert(q.busy, at, l)
	}
	// Idle time earns no credit.
	l.served = max(l.served, q.level)
	l.items = append(l.items, sized[T]{item, bytes})
	l.bytes, q.bytes, q.items = l.bytes+bytes, q.bytes+bytes, q.items+1
}

// Pause keeps a member's items from being taken, for as long as paused is true.
func (q *Queue[T]) Pause(member wire.MemberID, paused bool) {
	l := q.lines.Of(member)
	if l.paused && !paused {
		l.served = max(l.served, q.level)
	}
	l.paused = paused
}

// Ration has Take pause a member once it has taken so many of its items, which must be at least one.
func (q *Queue[T]) Ration(member wire.MemberID, items int) { q.lines.Of(member).ration = items }

// Len returns how many items can be taken.
func (q *Queue[T]) Len() (n int) {
	for _, l := range q.busy {
		if !l.paused {
			n += len(l.items)
		}
	}
	return n
}

// Total counts all that waits, paused or not.
func (q *Queue[T]) Total() (items, bytes int) { return q.items, q.bytes }

// Members ranges over those that have items, with their bytes.
func (q *Queue[T]) Members(yield func(wire.MemberID, int) bool) {
	for _, l := range q.busy {
		if !yield(l.member, l.bytes) {
			return
		}
	}
}

// Bytes returns how much a member has waiting.
func (q *Queue[T]) Bytes(member wire.MemberID) int { return q.lines.Of(member).bytes }

// Take removes up to count items that together fit in bytes, or one that does not.
func (q *Queue[T]) Take(count, bytes int) []T {
	var taken []T
	for l := q.next(); l != nil && len(taken) < count; l = q.next() {
		first := l.items[0]
		if bytes -= first.bytes; bytes < 0 && len(taken) > 0 {
			break
		}
		l.items[0] = sized[T]{}
		l.items = l.items[1:]
		l.bytes, q.bytes, q.items = l.bytes-first.bytes, q.bytes-first.bytes, q.items-1
		q.level = l.served
		l.served += int64(first.bytes) * l.dilution
		taken = append(taken, first.item)
		if l.ration > 0 {
			l.ration--
			l.paused = l.ration == 0
		}
	}
	q.busy = slices.DeleteFunc(q.busy, func(l *line[T]) bool { return len(l.items) == 0 })
	return taken
}

func (q *Queue[T]) next() *line[T] {
	var least *line[T]
	for _, l := range q.busy {
		if len(l.items) > 0 && !l.paused && (least == nil || l.served < least.served) {
			least = l
		}
	}
	return least
}
