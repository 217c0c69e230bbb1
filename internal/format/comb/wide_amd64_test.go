//go:build !purego

package comb

import (
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestLanesAgreeWithPlainNumbersAtTheLimitsOfTheirLimbs(t *testing.T) {
	if !wide {
		t.Skip("this processor has no AVX-512 IFMA")
	}
	const result = 1<<51 + 1<<18 - 1
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	rapid.Check(t, func(t *rapid.T) {
		draw := func(most uint64) (e *elements, values [width]big.Int) {
			e = new(elements)
			for lane := range width {
				for limb := range slices.Backward(e[:]) {
					e[limb][lane] = rapid.OneOf(rapid.Just(most), rapid.Uint64Max(most)).Draw(t, "limb")
					values[lane].Lsh(&values[lane], 51).Add(&values[lane], new(big.Int).SetUint64(e[limb][lane]))
				}
			}
			return e, values
		}
		expect := func(got *elements, op func(z, x, y *big.Int) *big.Int, x, y [width]big.Int) {
			for lane := range width {
				bytes, want := got.lane(lane), op(new(big.Int), &x[lane], &y[lane])
				slices.Reverse(bytes[:])
				if want.Sub(want, new(big.Int).SetBytes(bytes[:])).Mod(want, prime).Sign() != 0 ||
					slices.ContainsFunc(got[:], func(limb [width]uint64) bool { return limb[lane] > result }) {
					t.Fatalf("lane %d of %x is wrong", lane, got)
				}
			}
		}
		var first, second elements
		x, xs := draw(1<<52 - 1)
		y, ys := draw(1<<52 - 1)
		mul(&first, x, y)
		expect(&first, (*big.Int).Mul, xs, ys)
		x, xs = draw(result)
		y, ys = draw(result)
		addSub(&first, &second, x, y)
		expect(&first, (*big.Int).Add, xs, ys)
		expect(&second, (*big.Int).Sub, xs, ys)
	})
}
