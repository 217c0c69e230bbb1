package comb

import (
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// shape lays out a signed comb. A scalar is written in digits that are each +1 or -1, and digit number
// (comb*teeth+tooth)*rounds+round belongs to that comb, tooth and round. There must be 253 at least.
type shape struct{ teeth, rounds int }

// A signature has the combs of two tables.
const combs, allCombs, maxRounds = 2, 2 * 2, 16

// table holds, for each comb, every sum of its teeth in which the last counts as +1. The others are their negatives.
type table struct {
	shape
	sums []addend
	// The bits of factor*half+offset are its digits, with 0 for -1.
	offset scalar.Scalar
}

var half = scalar.New().Invert(scalar.NewFromUint64(2))

func newTable(s shape, tooth point) *table {
	t, weight, step := &table{shape: s}, scalar.One(), scalar.NewFromUint64(1<<s.rounds)
	points := make([]point, 0, 2*combs*s.teeth)
	for range combs * s.teeth {
		for round := range s.rounds {
			if round < 2 {
				points = append(points, tooth)
			}
			tooth.double()
		}
		weight.Mul(weight, step)
	}
	t.offset.Mul(weight.Sub(weight, scalar.One()), half)
	teeth, sums := addends(points), make([]point, 0, combs<<(s.teeth-1))
	for comb := range combs {
		own, first, lowest := teeth[2*comb*s.teeth:], len(sums), neutral // each tooth, and then twice it
		for i := range s.teeth {
			lowest.add(&own[2*i], i < s.teeth-1)
		}
		sums = append(sums, lowest)
		for i := range s.teeth - 1 {
			for _, sum := range sums[first:] {
				sum.add(&own[2*i+1], false)
				sums = append(sums, sum)
			}
		}
	}
	t.sums = addends(sums)
	return t
}

// terms are the addends of one signature, by round and then by comb, with the key's combs first.
type terms struct {
	sums     [maxRounds * allCombs]*addend
	negative uint64 // a bit for each
}

// combsIn returns how many combs have a term in a round.
func combsIn(round int) int {
	if round < baseShape.rounds {
		return allCombs
	}
	return combs
}

// choose puts the terms of a multiple at the combs from first on.
func (t *table) choose(factor *scalar.Scalar, into *terms, first int) {
	var digits [40]byte
	var bits scalar.Scalar
	_ = bits.Add(bits.Mul(factor, half), &t.offset).ToBytes(digits[:32]) // fails only for another length
	last := t.teeth - 1
	for comb := range combs {
		var signs [maxRounds / 4]uint64 // 16 bits for each round
		for tooth := last; tooth >= 0; tooth-- {
			at := uint((comb*t.teeth + tooth) * t.rounds)
			own := uint64(binary.LittleEndian.Uint32(digits[at/8:]) >> (at % 8))
			for i := range signs {
				signs[i], own = signs[i]<<1|own&15*0x0000_2000_4000_8001&0x0001_0001_0001_0001, own>>4
			}
		}
		for round := range uint(t.rounds) {
			own, i := int(uint16(signs[round/4]>>(round%4*16))), round*allCombs+uint(first+comb)
			flip := own>>last - 1
			into.sums[i] = &t.sums[comb<<last|(own^flip)&(1<<last-1)]
			into.negative ^= uint64(flip&1) << i
		}
	}
}

// sumNarrow adds up each signature's terms.
func sumNarrow(all []terms, sums []point) {
	for i := range all {
		ts, sum := &all[i], &sums[i]
		*sum = neutral
		for round := maxRounds - 1; round >= 0; round-- {
			for comb := range combsIn(round) {
				at := round*allCombs + comb
				sum.add(ts.sums[at], ts.negative>>at&1 != 0)
			}
			if round > 0 {
				sum.double()
			}
		}
	}
}
