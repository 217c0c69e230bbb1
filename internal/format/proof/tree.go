package proof

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxDepth is the number of turns that a path can hold.
const maxDepth = 64

// Tree is an immutable Merkle tree, padded with zero hashes to a power of two.
// A leaf is any hash but a node's, or the root of another Tree: Join makes one
// path of the two.
type Tree struct {
	nodes []Hash // the root at 1, and the children of i at 2i and 2i+1
}

// NewTree builds the tree over leaves.
func NewTree(leaves []Hash) Tree {
	width := 1 << bits.Len(uint(max(len(leaves), 1)-1))
	nodes := make([]Hash, 2*width)
	copy(nodes[width:], leaves)
	for i := width - 1; i > 0; i-- {
		nodes[i] = parent(&nodes[2*i], &nodes[2*i+1])
	}
	return Tree{nodes}
}

// Change gives the leaf at Index a new hash.
type Change struct {
	Index int
	Leaf  Hash
}

// With returns a copy with some leaves changed, hashing only the nodes above them.
// Changes in order of index cost least.
func (t Tree) With(changes []Change) Tree {
	nodes := slices.Clone(t.nodes)
	stale := make([]int, len(changes))
	for i, c := range changes {
		stale[i] = len(nodes)/2 + c.Index
		nodes[stale[i]] = c.Leaf
	}
	for len(stale) > 0 && stale[0] > 1 {
		for i := range stale {
			stale[i] /= 2
		}
		stale = slices.Compact(stale)
		for _, i := range stale {
			nodes[i] = parent(&nodes[2*i], &nodes[2*i+1])
		}
	}
	return Tree{nodes}
}

// Root returns the hash that covers every leaf.
func (t Tree) Root() Hash { return t.nodes[1] }

// Path proves the leaf at index.
func (t Tree) Path(index int) *wire.Path {
	width := len(t.nodes) / 2
	siblings := make([]byte, 0, Size*bits.TrailingZeros(uint(width)))
	for i := width + index; i > 1; i /= 2 {
		siblings = append(siblings, t.nodes[i^1][:]...)
	}
	return &wire.Path{Turns: uint64(index), Siblings: siblings}
}

// Join continues a path within a tree by the path of that tree's root in another.
func Join(lower, upper *wire.Path) *wire.Path {
	return &wire.Path{
		Turns:    lower.GetTurns() | upper.GetTurns()<<(len(lower.GetSiblings())/Size),
		Siblings: slices.Concat(lower.GetSiblings(), upper.GetSiblings()),
	}
}

// Climb returns the root that an untrusted path leads to, or false if it is malformed.
func Climb(leaf Hash, path *wire.Path) (Hash, bool) {
	siblings, turns := path.GetSiblings(), path.GetTurns()
	if len(siblings)%Size != 0 || len(siblings) > maxDepth*Size {
		return Hash{}, false
	}
	for ; len(siblings) > 0; siblings, turns = siblings[Size:], turns>>1 {
		if sibling := (*Hash)(siblings); turns&1 == 1 {
			leaf = parent(sibling, &leaf)
		} else {
			leaf = parent(&leaf, sibling)
		}
	}
	return leaf, turns == 0
}

func parent(left, right *Hash) Hash {
	var b [1 + 2*Size]byte
	b[0] = byte(KindNode)
	copy(b[1:], left[:])
	copy(b[1+Size:], right[:])
	return sha256.Sum256(b[:])
}
