package proof

import (
	"iter"
	"math/bits"
	"slices"
)

// Subtrees gives the root of the full subtree over the leaves from index<<level on, in a tree that Peaks would grow.
type Subtrees func(level int, index uint64) Hash

// Then is Above, given all the later leaves.
func (p Peaks) Then(count uint64, leaves []Hash) Subtrees {
	return p.Above(count, maxDepth, func(_ int, index uint64) Hash { return leaves[index-count] })
}

// Above returns the subtrees of a tree whose first leaves are known only by their peaks, which must fit. It takes
// those of every stride-th level from stored, and joins the others. It is not for subtrees below a peak.
func (p Peaks) Above(count uint64, stride int, stored Subtrees) (s Subtrees) {
	return func(level int, index uint64) Hash {
		if (index+1)<<level <= count {
			return Hash(p[Size*bits.OnesCount64(count>>(level+1)):])
		} else if level%stride == 0 {
			return stored(level, index)
		}
		return s.Joined(level, index)
	}
}

// Joined makes a subtree's root from its halves.
func (s Subtrees) Joined(level int, index uint64) Hash {
	return parent(new(s(level-1, 2*index)), new(s(level-1, 2*index+1)))
}

// Root returns the hash that covers the leaves [from, to). No larger subtree than theirs may lie across from.
func (s Subtrees) Root(from, to uint64) Hash {
	var peaks Peaks
	for from < to {
		level := bits.Len64(to-from) - 1
		peak := s(level, from>>level)
		peaks, from = append(peaks, peak[:]...), from+1<<level
	}
	return peaks.Root()
}

// AuditPath proves one leaf of so many, as in RFC 6962.
func (s Subtrees) AuditPath(index, count uint64) (path []byte) {
	for _, span := range siblings(index, count) {
		sibling := s.Root(span[0], span[1])
		path = append(path, sibling[:]...)
	}
	return path
}

// Audit reports whether an untrusted path shows a leaf to be at an index, among so many under a root.
func Audit(leaf Hash, index, count uint64, path, root []byte) bool {
	for _, span := range siblings(index, count) {
		if len(path) < Size {
			return false
		} else if sibling := (*Hash)(path); span[0] < index {
			leaf = parent(sibling, &leaf)
		} else {
			leaf = parent(&leaf, sibling)
		}
		path = path[Size:]
	}
	return index < count && len(path) == 0 && slices.Equal(leaf[:], root)
}

// siblings yields the ranges of leaves beside the way from one leaf up to the root.
func siblings(index, count uint64) iter.Seq2[int, [2]uint64] {
	var spans [][2]uint64
	for from, to := uint64(0), count; to-from > 1; {
		if middle := from + 1<<(bits.Len64(to-from-1)-1); index < middle {
			spans, to = append(spans, [2]uint64{middle, to}), middle
		} else {
			spans, from = append(spans, [2]uint64{from, middle}), middle
		}
	}
	return slices.Backward(spans)
}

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
