package quorum

import (
	"slices"
	"testing"
)

func TestTwoLiarsAmongSevenMoveNothingPastTheHonest(t *testing.T) {
	values := []int{900, 3, 1, 5, 2, 800, 4}
	before := slices.Clone(values)
	if some, most, middle := Reached(3, values), Reached(5, values), Median(values); some != 5 || most != 3 || middle != 4 {
		t.Errorf("f+1 reach %d, 2f+1 reach %d, and the median is %d", some, most, middle)
	}
	if !slices.Equal(values, before) {
		t.Errorf("the values were reordered: %v", values)
	}
}
