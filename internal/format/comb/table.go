package comb

import "github.com/oasisprotocol/curve25519-voi/curve/scalar"

// shape lays out a signed comb. A scalar is written in digits that are each +1 or -1, and digit number
// (comb*teeth+tooth)*rounds+round belongs to that comb, tooth and round. There must be 253 at least.
type shape struct{ teeth, combs, rounds int }

// table holds, for each comb, every sum of its teeth in which the last counts as +1. The others are their negatives.
type table struct {
	shape
	sums []addend
	// The bits of factor*half+offset are its digits, with 0 for -1.
	offset scalar.Scalar
}

var half = scalar.New().Invert(scalar.NewFromUint64(2))

func newTable(s shape, tooth point) *table {
	t, weight := &table{shape: s}, scalar.One()
	points := make([]point, 0, 2*s.combs*s.teeth)
	for range s.combs * s.teeth {
		for round := range s.rounds {
			if round < 2 {
				points = append(points, tooth)
			}
			tooth.double()
			weight.Add(weight, weight)
		}
	}
	t.offset.Mul(weight.Sub(weight, scalar.One()), half)
	teeth, sums := addends(points), make([]point, 0, s.combs<<(s.teeth-1))
	for comb := range s.combs {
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

// terms are the sums that make one multiple, by round and then by comb.
type terms struct {
	sums     [maxTerms]addend
	negative [maxTerms]bool
}

const maxTerms = 32

// choose copies the terms in one pass, so that the processor waits for all its cache misses at once.
func (t *table) choose(factor *scalar.Scalar, into *terms) {
	var digits [40]byte
	var bits scalar.Scalar
	_ = bits.Add(bits.Mul(factor, half), &t.offset).ToBytes(digits[:32]) // fails only for another length
	var places [maxTerms]int
	last := 1 << (t.teeth - 1)
	for round := range t.rounds {
		for comb := range t.combs {
			signs, at := 0, (comb+1)*t.teeth*t.rounds+round
			for range t.teeth {
				at -= t.rounds
				signs = signs<<1 | int(digits[at>>3]>>(at&7)&1)
			}
			i := round*t.combs + comb
			into.negative[i] = signs < last
			places[i] = comb*last + (signs^(signs>>(t.teeth-1)-1))&(last-1)
		}
	}
	for i, place := range places[:t.rounds*t.combs] {
		into.sums[i] = t.sums[place]
	}
}

func (ts *terms) addRound(to *point, s shape, round int, subtract bool) {
	for i := round * s.combs; round < s.rounds && i < (round+1)*s.combs; i++ {
		to.add(&ts.sums[i], ts.negative[i] != subtract)
	}
}
