package wire

import (
	"math"
	"slices"
	"testing"
)

func TestARejectionHasExactlyTheOffsetsThatWereAdded(t *testing.T) {
	offsets := []uint64{10, 11, 18, 19, 500, 10 + 8*MaxMoreBytes}
	r := &Rejection{Offset: offsets[0]}
	for _, offset := range offsets[1:] {
		if !r.Add(offset) || r.Last() != offset {
			t.Fatalf("after adding %d it ends at %d", offset, r.Last())
		}
	}
	if r.Add(r.Last()+1) || r.Covers(9) || r.Covers(r.Last()+1) || !slices.Equal(slices.Collect(r.Offsets()), offsets) {
		t.Errorf("it has %v", slices.Collect(r.Offsets()))
	}
	if got := slices.Collect(r.Within(12, 500).Offsets()); !slices.Equal(got, []uint64{18, 19}) || r.Within(20, 500) != nil {
		t.Errorf("a part has %v", got)
	}
	if !r.WellFormed(r.Last()+1) || r.WellFormed(r.Last()) {
		t.Error("it must end below its commit")
	}
	for _, bad := range []*Rejection{
		{More: []byte{1, 0}}, {More: slices.Repeat([]byte{1}, MaxMoreBytes+1)}, {Offset: math.MaxUint64 - 1, More: []byte{0x80}},
	} {
		if bad.WellFormed(math.MaxUint64) {
			t.Errorf("%v passes", bad)
		}
	}
}
