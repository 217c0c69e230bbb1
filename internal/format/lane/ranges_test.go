package lane_test

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/lane"
)

func TestRangesAreASetOfOffsets(t *testing.T) {
	const size = 24
	rapid.Check(t, func(t *rapid.T) {
		var set lane.Ranges
		var has [size + 1]bool
		draw := func() lane.Range {
			return lane.Range{From: rapid.Uint64Range(0, size).Draw(t, "from"), To: rapid.Uint64Range(0, size).Draw(t, "to")}
		}
		first := func(from uint64, held bool, none uint64) uint64 {
			if i := slices.Index(has[from:], held); i >= 0 {
				return from + uint64(i)
			}
			return none
		}
		for range 12 {
			r, add := draw(), rapid.Bool().Draw(t, "add")
			if add {
				set = set.With(r)
			} else {
				set = set.Without(r)
			}
			for offset := r.From; offset < r.To; offset++ {
				has[offset] = add
			}
			var want lane.Ranges
			for from := first(0, true, size); from < size; from = first(want[len(want)-1].To, true, size) {
				want = append(want, lane.Range{From: from, To: first(from, false, size)})
			}
			within := draw()
			from := first(within.From, false, size)
			hole := lane.Range{From: min(from, within.To), To: min(first(from, true, size), within.To)}
			if !slices.Equal(set, want) || set.Next(within.From) != first(within.From, true, math.MaxUint64) || set.Hole(within) != hole {
				t.Fatalf("the set is %v and not %v, or its hole within %v is not %v", set, want, within, hole)
			}
		}
	})
}
