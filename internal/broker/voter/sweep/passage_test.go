package sweep

import (
	"slices"
	"testing"
	"time"
)

func turnsOf(places []placed) map[int]int {
	const lead = 1000
	turns := map[int]int{}
	for i := range places {
		places[i].index = i
	}
	for turn := range uint64(100) {
		if index, found := nextRear(slices.Clone(places), lead, turn); found {
			turns[index]++
		}
	}
	return turns
}

func TestHolesThatLieCloseAreFilledFromTheOldestAndDistantOnesTakeTurns(t *testing.T) {
	const day = int64(24 * time.Hour)
	places := []placed{{since: 0}}
	for i := range int64(9) {
		places = append(places, placed{since: day - i*int64(joinWithin)/2})
	}
	if turns := turnsOf(places); len(turns) != 2 || turns[0] != 10 || turns[9] != 90 {
		t.Errorf("the holes had these turns: %v", turns)
	}
}

func TestAPassThatHasItsLeadWaitsAndHoldsUpNoOther(t *testing.T) {
	const day = int64(24 * time.Hour)
	stuck := []placed{{since: 0, ahead: 1500}, {since: 1, ahead: 1100}}
	if turns := turnsOf(stuck); len(turns) > 0 {
		t.Errorf("lanes whose owners take nothing had these turns: %v", turns)
	}
	if turns := turnsOf(append(stuck[:2:2], placed{since: day})); turns[2] != 100 {
		t.Errorf("beside them, a later lane had these: %v", turns)
	}
	if turns := turnsOf(append(stuck[:2:2], placed{since: 2, ahead: 900})); turns[0] != 100 {
		t.Errorf("with a quicker lane among them, they had these: %v", turns)
	}
	if turns := turnsOf(append(slices.Repeat(stuck, 8), placed{since: -1})); turns[16] != 100 {
		t.Errorf("a lane that has joined them from behind had these: %v", turns)
	}
}
