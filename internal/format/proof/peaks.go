package proof

import (
	"math/bits"
	"slices"
)

// Peaks is all that adding to a growing tree takes: the roots of its full subtrees, joined, largest
// first. There is one for each bit of the count of leaves. The tree has the shape of RFC 6962, with no padding.
type Peaks []byte

// Fit reports whether untrusted peaks can be those of so many leaves.
func (p Peaks) Fit(count uint64) bool { return len(p) == Size*bits.OnesCount64(count) }

// With adds a leaf after so many. Like append, it may overwrite p.
func (p Peaks) With(count uint64, leaf Hash) Peaks {
	for ; count&1 == 1; count >>= 1 {
		p, leaf = p[:len(p)-Size], parent((*Hash)(p[len(p)-Size:]), &leaf)
	}
	return append(p, leaf[:]...)
}

// WithAll is With for many leaves, which it overwrites.
func (p Peaks) WithAll(m *Many, count uint64, level []Hash) Peaks {
	unpaired := make([]Hash, 0, 16)
	for ; len(level) > 0; count >>= 1 {
		parents, rest := 0, level
		if count&1 == 1 {
			m.parent(&level[0], (*Hash)(p[len(p)-Size:]), &rest[0])
			p, parents, rest = p[:len(p)-Size], 1, rest[1:]
		}
		for ; len(rest) > 1; parents, rest = parents+1, rest[2:] {
			m.parent(&level[parents], &rest[0], &rest[1])
		}
		m.Flush()
		unpaired, level = append(unpaired, rest...), level[:parents]
	}
	for _, peak := range slices.Backward(unpaired) {
		p = append(p, peak[:]...)
	}
	return p
}

// Root returns the hash that covers every leaf, which is zero if there is none.
func (p Peaks) Root() (root Hash) {
	for at := len(p) - Size; at >= 0; at -= Size {
		if peak := (*Hash)(p[at:]); at == len(p)-Size {
			root = *peak
		} else {
			root = parent(peak, &root)
		}
	}
	return root
}
