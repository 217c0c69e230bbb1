package recovery_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// past is what the brokers of one era went through above block 10: a chain of blocks that may have been decided.
type past struct {
	chain []proof.Hash // chain[0] is block 10
	seals []recovery.Sealed
}

func blockName(height, variant uint64) proof.Hash {
	return proof.Sum(proof.KindBlock, fmt.Append(nil, height, variant))
}

func (p past) baseAt(height uint64) recovery.Base {
	return recovery.Base{Instance: agree.Instance{Parent: p.chain[height-10]}}
}

func (p past) lock(height, term uint64, block proof.Hash) agree.Claim {
	return agree.Claim{Kind: agree.Write, Height: height, Term: term, Block: block, Instance: p.baseAt(height - 1).Instance}
}

// randomPast has each block locked by just one sealer, in term 5. The others hold what agreement allows
// beside that: earlier locks on other blocks, and later ones on other parents. Or they withhold everything.
func randomPast(r *rand.Rand) past {
	p := past{seals: make([]recovery.Sealed, 3+r.IntN(5))}
	for height := range 1 + r.Uint64N(6) {
		p.chain = append(p.chain, blockName(10+height, 0))
	}
	for i := range p.seals {
		height := 10 + r.Uint64N(1+r.Uint64N(uint64(len(p.chain))))
		p.seals[i] = recovery.Sealed{Broker: wire.Seat(i), Height: height, Executable: 10 + r.Uint64N(height-9)}
	}
	for height := uint64(11); height < 10+uint64(len(p.chain)); height++ {
		orphan := p.lock(height, 9, blockName(height, 2))
		orphan.Parent = blockName(height-1, 1)
		for _, lock := range []agree.Claim{p.lock(height, 5, p.chain[height-10]), p.lock(height, r.Uint64N(5), blockName(height, 1)), orphan} {
			s := &p.seals[r.IntN(len(p.seals))]
			s.Locks = append(s.Locks, lock)
		}
	}
	return p
}

func (p past) cut(plan *wire.RecoveryStatement) []proof.Hash {
	proven := recovery.Proven(plan, p.seals)
	return slices.Concat(p.chain[:proven-9], recovery.Carried(plan, p.seals, p.baseAt(proven)))
}

func forRandomPasts(check func(seed uint64, r *rand.Rand, p past)) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		check(seed, r, randomPast(r))
	}
}

func TestTheCutKeepsEveryBlockThatOneSealerLockedInAnyOrderOfSeals(t *testing.T) {
	forRandomPasts(func(seed uint64, r *rand.Rand, p past) {
		r.Shuffle(len(p.seals), func(i, j int) { p.seals[i], p.seals[j] = p.seals[j], p.seals[i] })
		if got := p.cut(&wire.RecoveryStatement{Height: 10}); !slices.Equal(got, p.chain) {
			t.Fatalf("seed %d: the cut keeps %d of %d blocks, or other ones", seed, len(got), len(p.chain))
		}
	})
}

func TestACutThatGivesUpKeepsJustWhatOneSealerCanExecute(t *testing.T) {
	forRandomPasts(func(seed uint64, r *rand.Rand, p past) {
		// A sealer may be able to execute a block that is only locked.
		s := &p.seals[r.IntN(len(p.seals))]
		s.Executable = 10 + r.Uint64N(uint64(len(p.chain)))
		best := slices.MaxFunc(p.seals, func(a, b recovery.Sealed) int { return cmp.Compare(a.Executable, b.Executable) })
		if got := p.cut(&wire.RecoveryStatement{Height: 10, GiveUp: true}); !slices.Equal(got, p.chain[:best.Executable-9]) {
			t.Fatalf("seed %d: the cut ends at block %d, and block %d can be executed", seed, len(got)+9, best.Executable)
		}
	})
}

func TestTheCutKeepsWhatTheLatestLockedOpeningCarried(t *testing.T) {
	forRandomPasts(func(seed uint64, _ *rand.Rand, p past) {
		for i := range p.seals {
			p.seals[i].Locks = nil
		}
		p.seals[0].Opening = &recovery.LockedOpening{Serial: 1, Proven: 10, Carried: []proof.Hash{blockName(11, 1)}}
		p.seals[1].Opening = &recovery.LockedOpening{Serial: 2, Proven: 10, Carried: p.chain[1:]}
		if len(p.chain) > 1 {
			p.seals[2].Locks = []agree.Claim{p.lock(11, 7, blockName(11, 3))}
		}
		if got := p.cut(&wire.RecoveryStatement{Height: 10}); !slices.Equal(got, p.chain) {
			t.Fatalf("seed %d: the cut keeps %d of %d blocks, or other ones", seed, len(got), len(p.chain))
		}
	})
}

func TestTheCutTakesNoLockOfAnotherEraOrOfATermBelowItsBase(t *testing.T) {
	p := past{chain: []proof.Hash{blockName(10, 0)}}
	foreign, base := p.lock(11, 9, blockName(11, 1)), p.baseAt(10)
	foreign.Era++
	base.Term = 5
	seals := []recovery.Sealed{{Height: 10, Locks: []agree.Claim{foreign, p.lock(11, 4, blockName(11, 2))}}}
	if got := recovery.Carried(&wire.RecoveryStatement{Height: 10}, seals, base); len(got) > 0 {
		t.Errorf("the cut carries %v", got)
	}
}
