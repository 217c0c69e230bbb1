package groups

import "slices"

// maxSpans bounds what a caller that fetches here and there can make a lane remember. The
// highest are forgotten, which only makes them count as not sent.
const maxSpans = 256

// Span is the offsets [From, To).
type Span struct{ From, To uint64 }

// spans is a set of offsets. Its members are in order, and neither empty nor adjacent.
type spans []Span

func (s *spans) add(from, to uint64) {
	if from >= to {
		return
	}
	first := 0
	for first < len(*s) && (*s)[first].To < from {
		first++
	}
	end := first
	for ; end < len(*s) && (*s)[end].From <= to; end++ {
		from, to = min(from, (*s)[end].From), max(to, (*s)[end].To)
	}
	*s = slices.Replace(*s, first, end, Span{from, to})
	*s = (*s)[:min(len(*s), maxSpans)]
}

func (s spans) firstMissing() uint64 {
	if len(s) == 0 || s[0].From > 0 {
		return 0
	}
	return s[0].To
}

func (s spans) missingBelow(end uint64) (missing []Span) {
	var next uint64
	for _, have := range append(slices.Clip(s), Span{end, end}) {
		if to := min(have.From, end); next < to {
			missing = append(missing, Span{next, to})
		}
		next = have.To
	}
	return missing
}

func size(all []Span) (count uint64) {
	for _, s := range all {
		count += s.To - s.From
	}
	return count
}
