package worker

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestCommitsGatherAtInstantsAndAreNoRarer(t *testing.T) {
	const commits = 10_000
	random := rand.New(rand.NewPCG(1, 1))
	for _, interval := range []time.Duration{20 * time.Millisecond, 375 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond} {
		began := time.Unix(1_800_000_000, 123_456_789)
		wall := began
		for range commits {
			drawn := interval*3/4 + time.Duration(random.Int64N(int64(interval/2)))
			wait := untilInstant(wall, drawn)
			wall = wall.Add(wait)
			if (wait-drawn).Abs() > drawn/6 || interval >= 4*commitInstants && !wall.Round(commitInstants).Equal(wall) {
				t.Fatalf("a wait of %v became %v, and ended at %v", drawn, wait, wall)
			}
		}
		if mean := wall.Sub(began) / commits; mean > interval*103/100 {
			t.Errorf("commits that should be %v apart were %v", interval, mean)
		}
	}
}
