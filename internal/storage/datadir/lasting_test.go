package datadir

import (
	"slices"
	"testing"
)

func TestSomeCheckpointOutlastsACopyOfAnyLength(t *testing.T) {
	t.Parallel()
	const step, count = 7, 3000
	var kept []uint64
	var at [count][]uint64
	for i := range at {
		if kept = thinned(append(kept, uint64(i+1)*step)); len(kept) > 16 {
			t.Fatalf("%d are kept", len(kept))
		}
		at[i] = slices.Clone(kept)
	}
	for begin := 0; begin < count; begin += 13 {
		for n := 1; begin+n < count; n += 1 + n/8 {
			if !slices.ContainsFunc(at[begin], func(height uint64) bool {
				return slices.Contains(at[begin+n], height) && uint64(begin+1)*step-height < 2*uint64(n)*step
			}) {
				t.Fatalf("of %v, no recent one is among %v", at[begin], at[begin+n])
			}
		}
	}
}
