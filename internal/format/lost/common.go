package lost

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

// Common returns what at least so many brokers lack, given each one's set. Every hash in it is
// one that so many witnesses give, or else is left out with its entry.
func Common(sets []Set, least, witnesses int) (common Set) {
	type edge struct {
		lane   lane.ID
		offset uint64
		change int
	}
	var edges []edge
	for _, s := range sets {
		for _, r := range s.Ranges {
			edges = append(edges, edge{r.Lane, r.From, 1}, edge{r.Lane, r.To, -1})
		}
	}
	// Starts come first, so that a range goes on where one broker's ends and another's begins.
	slices.SortFunc(edges, func(a, b edge) int {
		return cmp.Or(a.lane.Compare(b.lane), cmp.Compare(a.offset, b.offset), cmp.Compare(b.change, a.change))
	})
	var from uint64
	lacking := 0
	for _, e := range edges {
		if lacking += e.change; e.change > 0 && lacking == least {
			from = e.offset
		} else if e.change < 0 && lacking == least-1 {
			if r, ok := witnessed(sets, Range{Lane: e.lane, From: from, To: e.offset}, witnesses); ok {
				common.Ranges = append(common.Ranges, r)
			}
		}
	}
	for _, s := range sets {
		for _, st := range s.Steps {
			var all []Steps
			for _, other := range sets {
				if theirs, ok := other.StepsAt(st.Topic, st.Height); ok && theirs.After <= st.After {
					all = append(all, theirs)
				}
			}
			if len(all) >= least && quorum.Count(all, func(theirs Steps) bool { return theirs == st }) >= witnesses {
				common.Steps = append(common.Steps, st)
			}
		}
	}
	slices.SortStableFunc(common.Steps, func(a, b Steps) int { return cmp.Compare(b.After, a.After) }) // Union keeps the shortest
	return Union(common)
}

// witnessed gives a range the hash that enough brokers have at its start.
func witnessed(sets []Set, r Range, witnesses int) (Range, bool) {
	var claims []Range
	for _, s := range sets {
		if theirs, ok := s.At(r.Lane, r.From); ok && theirs.From == r.From {
			claims = append(claims, theirs)
		}
	}
	for _, c := range claims {
		if r.Before = c.Before; quorum.Count(claims, func(other Range) bool { return other.Before == c.Before }) >= witnesses {
			return r, true
		}
	}
	return r, false
}

// Witnessed reports whether each hash in a set is in an earlier one, or is given by so many brokers' sets.
func (s Set) Witnessed(earlier Set, sets []Set, witnesses int) bool {
	backed := func(has func(Set) bool) bool { return has(earlier) || quorum.Count(sets, has) >= witnesses }
	return !slices.ContainsFunc(s.Ranges, func(r Range) bool {
		return !backed(func(other Set) bool {
			theirs, ok := other.At(r.Lane, r.From)
			return ok && theirs.From == r.From && theirs.Before == r.Before
		})
	}) && !slices.ContainsFunc(s.Steps, func(st Steps) bool {
		return !backed(func(other Set) bool {
			theirs, _ := other.StepsAt(st.Topic, st.Height)
			return theirs == st
		})
	})
}
