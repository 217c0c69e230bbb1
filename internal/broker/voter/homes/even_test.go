package homes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// heap puts workers of uneven sizes at the first of six homes.
func heap(seed uint64, workers int) (piles []*pile) {
	for i := range 6 {
		piles = append(piles, &pile{served: &served{address: fmt.Sprint(i)}})
	}
	r := rand.New(rand.NewPCG(seed, 0))
	for i := range workers {
		w := weighed{wire.WorkerID(i), (1 + 4*r.Float64()) * (1 << 20)}
		piles[0].load, piles[0].movable = piles[0].load+w.load, append(piles[0].movable, w)
	}
	return piles
}

func settle(piles []*pile) (moves int) {
	e, sorted := evening{moves: map[wire.WorkerID]move{}}, slices.Clone(piles)
	for e.moveOne(sorted) {
		moves++
	}
	return moves
}

func TestWorkersAreDealtOutByBytesAndShares(t *testing.T) {
	for seed := range uint64(20) {
		piles := heap(seed, 120)
		piles[1].cut, piles[2].cut = 50, 100
		part := piles[0].load / 4.5
		moves := settle(piles)
		for i, p := range piles {
			if want := part * p.share(); p.load > want*(1+evenEnough) || i != 2 && p.load < want*0.8 {
				t.Errorf("seed %d: home %d has %.2f of its part", seed, i, p.load/want)
			}
		}
		if moves > 90 {
			t.Errorf("seed %d: it took %d moves", seed, moves)
		}
	}
}

func TestNoWorkerIsMovedToALaterHomeOrForALightLoad(t *testing.T) {
	piles := heap(1, 120)
	piles[0].lateness, piles[1].lateness = 20, 70
	if settle(piles); piles[1].load > 0 || piles[2].load == 0 {
		t.Errorf("the late home has %v bytes a second, and a prompt one %v", piles[1].load, piles[2].load)
	}
	light := heap(1, 0)
	for i := range 6 {
		light[0].load, light[0].movable = light[0].load+idleLoad, append(light[0].movable, weighed{wire.WorkerID(i), idleLoad})
	}
	if moves := settle(light); moves > 0 {
		t.Errorf("%d idle workers were moved", moves)
	}
}
