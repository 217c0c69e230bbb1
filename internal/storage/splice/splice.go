// Package splice puts bytes together again from copies that are each damaged in other places.
package splice

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
)

const (
	// Where two copies differ is split into at most so many stretches, each of which may be right in either.
	maxStretches = 8
	// maxBytes bounds all the guesses of one search, since liars can supply copies. Each counts for at least leastBytes.
	maxBytes, leastBytes = 256 << 20, 256 << 10
)

// Find returns a mixture of the copies that fits, or nil. Any of them may be false, or of another length.
func Find(copies [][]byte, fits func([]byte) bool) []byte {
	left := maxBytes
	for guess := range guesses(copies) {
		if fits(guess) {
			return guess
		} else if left -= max(len(guess), leastBytes); left <= 0 {
			break
		}
	}
	return nil
}

// guesses yields the likeliest first.
func guesses(copies [][]byte) iter.Seq[[]byte] {
	shortestFirst := func(a, b []byte) int { return cmp.Or(cmp.Compare(len(a), len(b)), bytes.Compare(a, b)) }
	distinct := slices.CompactFunc(slices.SortedFunc(slices.Values(copies), shortestFirst), bytes.Equal)
	distinct = slices.DeleteFunc(distinct, func(c []byte) bool { return len(c) == 0 })
	return func(yield func([]byte) bool) {
		var pairs []pair
		for i, c := range distinct {
			if !yield(c) {
				return
			}
			earlier := ofLength(distinct[:i], len(c))
			if len(earlier) == 2 && !yield(commonest(ofLength(copies, len(c)))) {
				return
			}
			for _, other := range earlier {
				pairs = append(pairs, pair{a: other, b: c})
			}
		}
		for stretches := 2; stretches <= maxStretches; stretches *= 2 {
			for i := range pairs {
				if !pairs[i].mix(stretches, yield) {
					return
				}
			}
		}
	}
}

func ofLength(copies [][]byte, length int) [][]byte {
	return slices.DeleteFunc(slices.Clone(copies), func(c []byte) bool { return len(c) != length })
}

// commonest takes each byte from most copies.
func commonest(copies [][]byte) []byte {
	voted := make([]byte, len(copies[0]))
	var votes [256]int
	for at := range voted {
		for _, c := range copies {
			if votes[c[at]]++; votes[c[at]] > votes[voted[at]] {
				voted[at] = c[at]
			}
		}
		for _, c := range copies {
			votes[c[at]] = 0
		}
	}
	return voted
}

// pair is two copies of one length that differ.
type pair struct {
	a, b   []byte
	breaks []gap // the widest first
}

// gap is the bytes that are alike between two that differ.
type gap struct{ end, width int }

func (p *pair) findBreaks() {
	last := -1
	for at := range p.a {
		if p.a[at] == p.b[at] {
			continue
		}
		if g := (gap{at, at - last - 1}); last >= 0 && (len(p.breaks) < maxStretches-1 || g.width > p.breaks[maxStretches-2].width) {
			p.breaks = append(p.breaks[:min(len(p.breaks), maxStretches-2)], g)
			slices.SortStableFunc(p.breaks, func(x, y gap) int { return cmp.Compare(y.width, x.width) })
		}
		last = at
	}
}

// mix yields each way to take so many stretches from either copy, and reports whether to go on.
func (p *pair) mix(stretches int, yield func([]byte) bool) bool {
	if stretches == 2 {
		p.findBreaks()
	} else if len(p.breaks) < stretches/2 { // fewer have covered them all
		return true
	}
	edges := []int{0, len(p.a)}
	for _, g := range p.breaks[:min(len(p.breaks), stretches-1)] {
		edges = append(edges, g.end)
	}
	slices.Sort(edges)
	for choice := 1; choice < 1<<(len(edges)-1)-1; choice++ {
		guess := slices.Clone(p.a)
		for i, from := range edges[:len(edges)-1] {
			if choice>>i&1 == 1 {
				copy(guess[from:], p.b[from:edges[i+1]])
			}
		}
		if !yield(guess) {
			return false
		}
	}
	return true
}
