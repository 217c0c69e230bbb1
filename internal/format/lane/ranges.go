package lane

import (
	"math"
	"slices"
	"sort"
)

// Range is the offsets of a lane from From up to, and not including, To.
type Range struct{ From, To uint64 }

// Empty reports whether the range has no offset.
func (r Range) Empty() bool { return r.From >= r.To }

// Range returns the run's offsets.
func (r *Run) Range() Range { return Range{r.Before.End, r.Before.End + uint64(len(r.Entries))} }

// Ranges is a set of offsets. Its ranges are in order, and none is empty or touches another.
type Ranges []Range

// past returns the index of the first range that ends after an offset.
func (rs Ranges) past(offset uint64) int {
	return sort.Search(len(rs), func(i int) bool { return rs[i].To > offset })
}

// With adds a range. Like append, it may change the set that it is called on.
func (rs Ranges) With(r Range) Ranges {
	if r.Empty() {
		return rs
	}
	first := rs.past(max(r.From, 1) - 1)
	end := first
	for ; end < len(rs) && rs[end].From <= r.To; end++ {
		r = Range{min(r.From, rs[end].From), max(r.To, rs[end].To)}
	}
	return slices.Replace(rs, first, end, r)
}

// Without is like With, but takes the range out.
func (rs Ranges) Without(r Range) Ranges {
	first := rs.past(r.From)
	end := first
	for end < len(rs) && rs[end].From < r.To {
		end++
	}
	if r.Empty() || first == end {
		return rs
	}
	left := Ranges{{rs[first].From, r.From}, {r.To, rs[end-1].To}}
	return slices.Replace(rs, first, end, slices.DeleteFunc(left, Range.Empty)...)
}

// Next returns the set's first offset from one on, or math.MaxUint64.
func (rs Ranges) Next(from uint64) uint64 {
	if i := rs.past(from); i < len(rs) {
		return max(rs[i].From, from)
	}
	return math.MaxUint64
}

// Hole returns the first offsets within a range that the set lacks. If it lacks none, that is empty, and starts at the range's end.
func (rs Ranges) Hole(within Range) Range {
	from := within.From
	if i := rs.past(from); i < len(rs) && rs[i].From <= from {
		from = rs[i].To
	}
	return Range{min(from, within.To), min(rs.Next(from), within.To)}
}
