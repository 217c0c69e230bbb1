package assign

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const spread = 32

func drawProblem(t *rapid.T, maxLanes, maxWorkers int) Problem {
	p := Problem{
		Members:    rapid.SliceOfN(rapid.IntRange(0, 2), 1, maxWorkers).Draw(t, "members"),
		Allowances: []int{Unlimited, Unlimited, Unlimited},
	}
	p.Lanes = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Lane {
		return Lane{
			Worker: rapid.IntRange(Nobody, len(p.Members)-1).Draw(t, "worker"),
			Load:   rapid.Uint64Range(0, 100).Draw(t, "load"),
			Loose:  rapid.Bool().Draw(t, "loose"),
		}
	}), 1, maxLanes).Draw(t, "lanes")
	return p
}

func counts(lanes []Lane, workers int) []int {
	counts := make([]int, workers)
	for _, l := range lanes {
		if l.Worker != Nobody {
			counts[l.Worker]++
		}
	}
	return counts
}

func balanced(lanes []Lane, workers int) bool {
	c := counts(lanes, workers)
	return slices.Max(c)-slices.Min(c) <= 1
}

func differences(a, b []Lane) (n int) {
	for i := range a {
		if a[i].Worker != b[i].Worker {
			n++
		}
	}
	return n
}

// fewestMoves tries every way to give out the lanes from the first on.
func fewestMoves(before, after []Lane, first, workers int) int {
	fewest := math.MaxInt
	if first == len(after) {
		if balanced(after, workers) {
			return differences(before, after)
		}
		return fewest
	}
	for worker := range workers {
		after[first].Worker = worker
		fewest = min(fewest, fewestMoves(before, after, first+1, workers))
	}
	return fewest
}

func TestAssignorMovesAsFewLanesAsBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			p := drawProblem(t, 7, 4)
			before := slices.Clone(p.Lanes)
			changed := p.Solve()
			want := fewestMoves(before, slices.Clone(before), 0, len(p.Members))
			if got := differences(before, p.Lanes); got != want || len(changed) != want || !balanced(p.Lanes, len(p.Members)) {
				t.Fatalf("moved %d lanes and listed %d, to %v; %d moves can balance them", got, len(changed), p.Lanes, want)
			}
		}
	})
}

func TestAssignorKeepsAllowancesAndLeavesNoLaneOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawProblem(t, 200, 30)
		allowed := rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, Unlimited}), 3, 3).Draw(t, "allowances")
		allowed[p.Members[0]] = Unlimited
		p.Allowances = slices.Clone(allowed)
		gained := make([]int, 3)
		for _, number := range p.Solve() {
			gained[p.Members[p.Lanes[number].Worker]]++
		}
		if slices.ContainsFunc(p.Lanes, func(l Lane) bool { return l.Worker == Nobody }) {
			t.Fatal("a lane has no worker")
		}
		c := counts(p.Lanes, len(p.Members))
		for worker, member := range p.Members {
			if allowed[member] != Unlimited {
				continue
			}
			if slices.Max(c) > c[worker]+1 {
				t.Fatalf("worker %d could take another lane: %v", worker, c)
			}
			for other := range gained {
				if gained[other] > allowed[other] {
					t.Fatalf("member %d gained %d lanes", other, gained[other])
				}
			}
		}
		if p.Allowances = slices.Clone(allowed); !slices.Contains(allowed, 1) && len(p.Solve()) > 0 {
			t.Fatal("a second run moved lanes again")
		}
	})
}

func TestAssignorPutsHotLanesApart(t *testing.T) {
	for _, test := range []struct {
		name    string
		workers int
		lanes   []Lane
		want    []int
	}{
		{"a newcomer takes from the busiest", 3, []Lane{{0, 1, false, false}, {0, 1, false, false}, {1, 90, false, false}, {1, 99, false, false}}, []int{0, 0, 2, 1}},
		{"a lone hot lane stays put", 2, []Lane{{0, 99, false, false}, {0, 1, false, false}}, []int{0, 1}},
		{"a hot orphan goes to the idlest", 2, []Lane{{0, 99, false, false}, {1, 1, false, false}, {Nobody, 1, true, false}, {Nobody, 99, true, false}}, []int{0, 1, 0, 1}},
		{"halves get a hot lane each", 2, []Lane{{0, 1, false, false}, {0, 1, false, false}, {0, 99, false, false}, {0, 99, false, false}}, []int{1, 0, 0, 1}},
	} {
		p := Problem{Lanes: test.lanes, Members: make([]int, test.workers), Allowances: []int{Unlimited}}
		p.Solve()
		var got []int
		for _, l := range p.Lanes {
			got = append(got, l.Worker)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: lanes went to %v, want %v", test.name, got, test.want)
		}
	}
}

// BenchmarkSecondWorker times the assignor on the longest plan for one join.
func BenchmarkSecondWorker(b *testing.B) {
	lanes := make([]Lane, 4096)
	for i := range lanes {
		lanes[i].Load = rand.Uint64N(1 << 20)
	}
	for b.Loop() {
		p := Problem{Lanes: slices.Clone(lanes), Members: []int{0, 0}, Allowances: []int{Unlimited}}
		p.Solve()
	}
}

func TestSharingKeepsTheCeilingAndIsOtherwiseThePlainPlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p Problem
		var sizes []int
		for member, n := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 2, 5, 30, 100}), 1, 7).Draw(t, "sizes") {
			p.Members, sizes = append(p.Members, slices.Repeat([]int{member}, n)...), append(sizes, n)
		}
		p.Lanes = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Lane {
			return Lane{Worker: rapid.IntRange(Nobody, len(p.Members)-1).Draw(t, "worker"), Loose: rapid.Bool().Draw(t, "loose")}
		}), 1, 300).Draw(t, "lanes")
		free := slices.Repeat([]int{Unlimited}, 7)
		plain := Problem{Lanes: slices.Clone(p.Lanes), Members: p.Members, Allowances: slices.Clone(free)}
		plain.Solve()
		p.Share(free, 2, spread)

		ceiling, held, c := Ceiling(len(p.Lanes), sizes, spread), p.held(7), counts(p.Lanes, len(p.Members))
		if slices.Max(plain.held(7)) <= ceiling && !slices.Equal(p.Lanes, plain.Lanes) {
			t.Fatal("the ceiling does not bind, and yet changed the plan")
		}
		if slices.Max(held) > ceiling || slices.ContainsFunc(p.Lanes, func(l Lane) bool { return l.Worker == Nobody }) {
			t.Fatalf("members hold %v of %d lanes under a ceiling of %d", held, len(p.Lanes), ceiling)
		}
		for poor, member := range p.Members {
			for rich, other := range p.Members {
				if c[rich] > c[poor]+1 && (member == other || held[member] < ceiling) {
					t.Fatalf("worker %d could take a lane from worker %d: %v", poor, rich, c)
				}
			}
		}
		settled := slices.Clone(p.Lanes)
		if p.Share(free, 2, spread); !slices.Equal(p.Lanes, settled) {
			t.Fatal("a second run moved lanes again")
		}

		limits := rapid.SliceOfN(rapid.SampledFrom([]int{0, 3, 100, Unlimited}), 7, 7).Draw(t, "limits")
		for i := range rapid.IntRange(0, len(p.Lanes)).Draw(t, "orphans") {
			p.Lanes[i].Worker = Nobody
		}
		p.Share(limits, 2, spread)
		if slices.ContainsFunc(p.Lanes, func(l Lane) bool { return l.Worker == Nobody }) || len(sizes) == 7 && slices.Min(sizes) >= 30 && slices.Max(p.held(7)) > divideUp(len(p.Lanes), 3) {
			t.Fatalf("under limits %v, members hold %v of %d lanes", limits, p.held(7), len(p.Lanes))
		}
	})
}
