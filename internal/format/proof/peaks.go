package proof

import "math/bits"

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
