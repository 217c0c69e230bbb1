package tempo

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTheLengthFollowsItsAudienceAndShortensWithTheLoad(t *testing.T) {
	events := func(rate int) float64 { return Weight(rate, rate<<10) }
	for name, c := range map[string]struct {
		Load
		want time.Duration
	}{
		"nothing":           {Load{}, Shortest},
		"a few clients":     {Load{21, 7, 30, events(40_000), 2}, 20 * ms},
		"hundreds":          {Load{210, 14, 300, events(100_000), 0}, Longest},
		"at twice the load": {Load{210, 14, 300, events(200_000), 0}, 32 * ms},
		"with six stores":   {Load{210, 28, 300, events(400_000), 6}, 20 * ms},
		"and thousands":     {Load{20_000, 28, 3000, events(400_000), 6}, 24 * ms},
		"two million":       {Load{210, 56, 300, events(2_000_000), 16}, Shortest},
	} {
		if got := Wish(0, Length(c.Load)); got != c.want {
			t.Errorf("%s: the beat is %v, want %v", name, got, c.want)
		}
	}
}

func TestAWishKeepsTheLengthInForceWhileThatIsNear(t *testing.T) {
	for needed, want := range map[time.Duration]time.Duration{15 * ms: 16 * ms, 17 * ms: 20 * ms, 23 * ms: 20 * ms, 24 * ms: 24 * ms} {
		if got := Wish(20*ms, needed); got != want {
			t.Errorf("for %v it is %v, want %v", needed, got, want)
		}
	}
}

func TestNoTwoMembersCanLengthenTheOthersBeat(t *testing.T) {
	if got := Modest(2, []float64{3, 1000, 3, 3, 1000, 3, 3}); got != 21 {
		t.Errorf("they count as %v producers", got)
	}
}

// The two liars tell each broker whatever they like, anew in each round.
func TestHonestClocksMeetBetweenWhereTheyBegan(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		clocks := make([]time.Duration, 5)
		for i := range clocks {
			clocks[i] = time.Duration(random.Int64N(int64(time.Hour)))
		}
		least, most := slices.Min(clocks), slices.Max(clocks)
		for range 25 {
			before := slices.Clone(clocks)
			for i := range clocks {
				var readings []Reading
				for _, clock := range slices.Delete(slices.Clone(before), i, i+1) {
					readings = append(readings, Reading{clock, clock})
				}
				for range 2 {
					lie := []time.Duration{math.MinInt64, math.MaxInt64, before[i]}[random.IntN(3)]
					readings = append(readings, Reading{lie, lie})
				}
				clocks[i] = Midpoint(before[i], readings, 7, 2)
			}
		}
		if low, high := slices.Min(clocks), slices.Max(clocks); high-low > ms/4 || low < least || high > most {
			t.Fatalf("seed %d: clocks from %v to %v ended at %v", seed, least, most, clocks)
		}
	}
}

func TestSlowPongsMoveNoClock(t *testing.T) {
	if got := Midpoint(time.Second, slices.Repeat([]Reading{{time.Second - 30*ms, time.Second + ms}}, 6), 7, 2); got != time.Second {
		t.Errorf("it moved to %v", got)
	}
}

func TestOnlyThoseThatAreSeldomLateAreWaitedFor(t *testing.T) {
	for lateEvery, want := range map[int]int{1: 0, 2: 0, 20: 99} {
		var s Standing
		waited := 0
		for beat := 1; beat <= 100; beat++ {
			if s.Good() {
				waited++
			}
			s.Note(beat%lateEvery != 0)
		}
		if waited > want+1 || waited < want {
			t.Errorf("one that is late at one beat in %d was waited for %d times, want %d", lateEvery, waited, want)
		}
	}
}
