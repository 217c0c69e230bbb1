package group

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestSharingKeepsTheCeilingAndIsOtherwiseThePlainPlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p problem
		var sizes []int
		for member, n := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 2, 5, 30, 100}), 1, 7).Draw(t, "sizes") {
			p.members, sizes = append(p.members, slices.Repeat([]int{member}, n)...), append(sizes, n)
		}
		p.lanes = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) planLane {
			return planLane{worker: rapid.IntRange(nobody, len(p.members)-1).Draw(t, "worker"), loose: rapid.Bool().Draw(t, "loose")}
		}), 1, 300).Draw(t, "lanes")
		free := slices.Repeat([]int{unlimited}, 7)
		plain := problem{lanes: slices.Clone(p.lanes), members: p.members, allowances: slices.Clone(free)}
		plain.solve()
		p.share(free, 2, fewestWorkers)

		ceiling, held, c := ceiling(len(p.lanes), sizes, fewestWorkers), p.held(7), counts(p.lanes, len(p.members))
		if slices.Max(plain.held(7)) <= ceiling && !slices.Equal(p.lanes, plain.lanes) {
			t.Fatal("the ceiling does not bind, and yet changed the plan")
		}
		if slices.Max(held) > ceiling || slices.ContainsFunc(p.lanes, func(l planLane) bool { return l.worker == nobody }) {
			t.Fatalf("members hold %v of %d lanes under a ceiling of %d", held, len(p.lanes), ceiling)
		}
		for poor, member := range p.members {
			for rich, other := range p.members {
				if c[rich] > c[poor]+1 && (member == other || held[member] < ceiling) {
					t.Fatalf("worker %d could take a lane from worker %d: %v", poor, rich, c)
				}
			}
		}
		settled := slices.Clone(p.lanes)
		if p.share(free, 2, fewestWorkers); !slices.Equal(p.lanes, settled) {
			t.Fatal("a second run moved lanes again")
		}

		limits := rapid.SliceOfN(rapid.SampledFrom([]int{0, 3, 100, unlimited}), 7, 7).Draw(t, "limits")
		for i := range rapid.IntRange(0, len(p.lanes)).Draw(t, "orphans") {
			p.lanes[i].worker = nobody
		}
		p.share(limits, 2, fewestWorkers)
		if slices.ContainsFunc(p.lanes, func(l planLane) bool { return l.worker == nobody }) || len(sizes) == 7 && slices.Min(sizes) >= 30 && slices.Max(p.held(7)) > divideUp(len(p.lanes), 3) {
			t.Fatalf("under limits %v, members hold %v of %d lanes", limits, p.held(7), len(p.lanes))
		}
	})
}

// Every worker can handle four times the lanes that an even spread would give it.
func TestMembersOfUnequalSizeKeepUp(t *testing.T) {
	for _, sizes := range [][]int{{100, 1}, {100, 5}, {30, 10}, {100, 5, 5, 5, 5, 5, 5}, {60, 30, 15, 8, 4, 2, 1}} {
		c := newCrowd(newFixture(t, 256), 0, 1)
		for member, n := range sizes {
			for range n {
				c.add(wire.MemberID(member), honest)
			}
		}
		capacity := uint64(4 * 2 * usualRate * 256 / len(c.actors))
		for _, a := range c.actors {
			a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
				return atMost(capacity/uint64(len(c.grants(a.client))))(lane, committed, end)
			}
		}
		c.run(15 * time.Second)
		idle := slices.ContainsFunc(c.actors, func(a *actor) bool { return len(c.grants(a.client)) == 0 })
		if c.timely() < 1 || len(c.describe().Penalties) > 0 || c.moves(wire.Cause_CAUSE_STALL) > 0 || idle && len(sizes) < 7 {
			t.Errorf("with %v workers, %.2f of lanes are on time, with penalties %v; some have no lane: %v", sizes, c.timely(), c.describe().Penalties, idle)
		}
	}
}
