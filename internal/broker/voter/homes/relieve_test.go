package homes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// homesWith deals workers of uneven sizes to homes with those cuts, by lot.
func homesWith(seed uint64, cuts ...uint32) (piles []*pile, load float64) {
	for i, cut := range cuts {
		piles = append(piles, &pile{served: &served{address: fmt.Sprint(i), cut: cut}})
	}
	r := rand.New(rand.NewPCG(seed, 0))
	for id := range wire.WorkerID(300) {
		p, w := piles[r.IntN(len(piles))], weighed{id, (1 + 4*r.Float64()) * (1 << 20)}
		p.load, p.movable, load = p.load+w.load, append(p.movable, w), load+w.load
	}
	return piles, load
}

func settle(piles []*pile) {
	r, sorted := relief{moves: map[wire.WorkerID]move{}}, slices.Clone(piles)
	for r.moveOne(sorted) {
	}
}

func TestOnlySlowHomesLoseWorkersAndEachKeepsItsPart(t *testing.T) {
	for seed := range uint64(20) {
		piles, load := homesWith(seed, 50, 100, 10, 0, 0, 0)
		settle(piles)
		if part := load * 0.5 / 4.4; piles[0].load > part*(1+evenEnough) || piles[0].load < part*0.8 || len(piles[1].movable) > 0 {
			t.Errorf("seed %d: the slow home has %.2f of its part, and the one with no share %d workers", seed, piles[0].load/part, len(piles[1].movable))
		}
		if slices.ContainsFunc(piles[2:], func(p *pile) bool { return len(p.moves) > 0 }) {
			t.Errorf("seed %d: a worker was moved off a well home", seed)
		}
	}
}

func TestNoWorkerIsMovedToALaterHome(t *testing.T) {
	piles, _ := homesWith(1, 100, 0, 0)
	piles[0].lateness, piles[1].lateness = 100, 200
	settle(piles)
	if moves := piles[0].moves; len(moves) == 0 || slices.ContainsFunc(moves, func(m *wire.HomeMove) bool { return m.Address != piles[2].address }) {
		t.Errorf("the moves are %v", moves)
	}
}
