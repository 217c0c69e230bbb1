package group

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func drawProblem(t *rapid.T, maxLanes, maxWorkers int) problem {
	p := problem{
		members:    rapid.SliceOfN(rapid.IntRange(0, 2), 1, maxWorkers).Draw(t, "members"),
		allowances: []int{unlimited, unlimited, unlimited},
	}
	p.lanes = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) planLane {
		return planLane{
			worker: rapid.IntRange(nobody, len(p.members)-1).Draw(t, "worker"),
			load:   rapid.Uint64Range(0, 100).Draw(t, "load"),
			loose:  rapid.Bool().Draw(t, "loose"),
		}
	}), 1, maxLanes).Draw(t, "lanes")
	return p
}

func counts(lanes []planLane, workers int) []int {
	counts := make([]int, workers)
	for _, l := range lanes {
		if l.worker != nobody {
			counts[l.worker]++
		}
	}
	return counts
}

func balanced(lanes []planLane, workers int) bool {
	c := counts(lanes, workers)
	return slices.Max(c)-slices.Min(c) <= 1
}

func differences(a, b []planLane) (n int) {
	for i := range a {
		if a[i].worker != b[i].worker {
			n++
		}
	}
	return n
}

// fewestMoves tries every way to give out the lanes from the first on.
func fewestMoves(before, after []planLane, first, workers int) int {
	fewest := math.MaxInt
	if first == len(after) {
		if balanced(after, workers) {
			return differences(before, after)
		}
		return fewest
	}
	for worker := range workers {
		after[first].worker = worker
		fewest = min(fewest, fewestMoves(before, after, first+1, workers))
	}
	return fewest
}

func TestAssignorMovesAsFewLanesAsBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			p := drawProblem(t, 7, 4)
			before := slices.Clone(p.lanes)
			changed := p.solve()
			want := fewestMoves(before, slices.Clone(before), 0, len(p.members))
			if got := differences(before, p.lanes); got != want || len(changed) != want || !balanced(p.lanes, len(p.members)) {
				t.Fatalf("moved %d lanes and listed %d, to %v; %d moves can balance them", got, len(changed), p.lanes, want)
			}
		}
	})
}

func TestAssignorKeepsAllowancesAndLeavesNoLaneOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawProblem(t, 200, 30)
		allowed := rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, unlimited}), 3, 3).Draw(t, "allowances")
		allowed[p.members[0]] = unlimited
		p.allowances = slices.Clone(allowed)
		gained := make([]int, 3)
		for _, number := range p.solve() {
			gained[p.members[p.lanes[number].worker]]++
		}
		if slices.ContainsFunc(p.lanes, func(l planLane) bool { return l.worker == nobody }) {
			t.Fatal("a lane has no worker")
		}
		c := counts(p.lanes, len(p.members))
		for worker, member := range p.members {
			if allowed[member] != unlimited {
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
		if p.allowances = slices.Clone(allowed); !slices.Contains(allowed, 1) && len(p.solve()) > 0 {
			t.Fatal("a second run moved lanes again")
		}
	})
}

func TestAssignorPutsHotLanesApart(t *testing.T) {
	for _, test := range []struct {
		name    string
		workers int
		lanes   []planLane
		want    []int
	}{
		{"a newcomer takes from the busiest", 3, []planLane{{0, 1, false}, {0, 1, false}, {1, 90, false}, {1, 99, false}}, []int{0, 0, 2, 1}},
		{"a lone hot lane stays put", 2, []planLane{{0, 99, false}, {0, 1, false}}, []int{0, 1}},
		{"a hot orphan goes to the idlest", 2, []planLane{{0, 99, false}, {1, 1, false}, {nobody, 1, true}, {nobody, 99, true}}, []int{0, 1, 0, 1}},
		{"halves get a hot lane each", 2, []planLane{{0, 1, false}, {0, 1, false}, {0, 99, false}, {0, 99, false}}, []int{1, 0, 0, 1}},
	} {
		p := problem{lanes: test.lanes, members: make([]int, test.workers), allowances: []int{unlimited}}
		p.solve()
		var got []int
		for _, l := range p.lanes {
			got = append(got, l.worker)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: lanes went to %v, want %v", test.name, got, test.want)
		}
	}
}

// wideGroup has 3,000 workers on 4,096 lanes of uneven load.
func wideGroup(b *testing.B) (*fixture, []*client) {
	f := newFixture(b, 4096, func(c *wire.Cluster) { c.Settings.MaxJoinsPerMinute = 65536 })
	var clients []*client
	for i := range 3000 {
		clients = append(clients, f.join(wire.MemberID(i%7)))
	}
	f.block()
	for _, l := range f.lanes() {
		l.Load = rand.Uint64N(1 << 20)
	}
	return f, clients
}

// BenchmarkChange times the whole block in which one worker expires and another joins.
func BenchmarkChange(b *testing.B) {
	f, clients := wideGroup(b)
	for b.Loop() {
		f.expire(clients[0])
		clients = append(clients[1:], f.join(clients[0].peer.Member))
		f.block()
	}
}

// BenchmarkSecondWorker times the assignor on the longest plan for one join.
func BenchmarkSecondWorker(b *testing.B) {
	lanes := make([]planLane, 4096)
	for i := range lanes {
		lanes[i].load = rand.Uint64N(1 << 20)
	}
	for b.Loop() {
		p := problem{lanes: slices.Clone(lanes), members: []int{0, 0}, allowances: []int{unlimited}}
		p.solve()
	}
}

func BenchmarkQuietBlock(b *testing.B) {
	f, _ := wideGroup(b)
	for b.Loop() {
		f.groups.EndBlock(f.env)
	}
}

func BenchmarkReview(b *testing.B) {
	f, _ := wideGroup(b)
	for b.Loop() {
		f.groups.groups[0].review(f.env)
	}
}

func BenchmarkSnapshot(b *testing.B) {
	f, _ := wideGroup(b)
	for b.Loop() {
		f.groups.Snapshot()
	}
}
