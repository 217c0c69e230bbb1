package proof

import (
	"bytes"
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
	for level, used := 1, len(leaves); width > 1; level++ {
		width, used = width/2, (used+1)/2
		for i := width; i < 2*width; i++ {
			if i < width+used {
				nodes[i] = parent(&nodes[2*i], &nodes[2*i+1])
			} else {
				nodes[i] = padding[level]
			}
		}
	}
	return Tree{nodes}
}

// padding has the node of each level that is over no leaf.
var padding = func() (nodes [maxDepth]Hash) {
	for level := 1; level < maxDepth; level++ {
		nodes[level] = parent(&nodes[level-1], &nodes[level-1])
	}
	return nodes
}()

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
	path := &wire.Path{Siblings: make([]byte, 0, Size*bits.TrailingZeros(uint(len(t.nodes)/2)))}
	t.Extend(path, index)
	return path
}

// Extend continues a path that has reached the leaf at index, in place.
func (t Tree) Extend(path *wire.Path, index int) {
	path.Turns |= uint64(index) << (len(path.Siblings) / Size)
	for i := len(t.nodes)/2 + index; i > 1; i /= 2 {
		path.Siblings = append(path.Siblings, t.nodes[i^1][:]...)
	}
}

// Join continues a path within a tree by the path of that tree's root in another.
func Join(lower, upper *wire.Path) *wire.Path {
	path := &wire.Path{Siblings: make([]byte, 0, len(lower.GetSiblings())+len(upper.GetSiblings()))}
	Extend(path, lower)
	Extend(path, upper)
	return path
}

// Extend is Join in place.
func Extend(path, upper *wire.Path) {
	path.Turns |= upper.GetTurns() << (len(path.Siblings) / Size)
	path.Siblings = append(path.Siblings, upper.GetSiblings()...)
}

// Climb returns the root that an untrusted path leads to, or false if it is malformed.
func Climb(leaf Hash, path *wire.Path) (Hash, bool) {
	siblings, turns := path.GetSiblings(), path.GetTurns()
	if len(siblings)%Size != 0 || len(siblings) > maxDepth*Size {
		return Hash{}, false
	}
	for ; len(siblings) > 0; siblings, turns = siblings[Size:], turns>>1 {
		leaf = step(&leaf, siblings, turns)
	}
	return leaf, turns == 0
}

// Climber checks untrusted paths to one root. It stops where a path joins the last that held.
type Climber struct {
	Root  Hash
	last  *wire.Path
	nodes [maxDepth]Hash // that the last went through, from its leaf up
}

// Reaches reports whether path leads from leaf to the root. The path must not change afterwards.
func (c *Climber) Reaches(leaf Hash, path *wire.Path) bool {
	last, siblings, turns := c.last, path.GetSiblings(), path.GetTurns()
	if c.last = nil; len(siblings)%Size != 0 || len(siblings) > maxDepth*Size {
		return false
	}
	sameDepth := len(last.GetSiblings()) == len(siblings)
	for level := 0; len(siblings) > 0; level, siblings, turns = level+1, siblings[Size:], turns>>1 {
		if sameDepth && leaf == c.nodes[level] && turns == last.Turns>>level && bytes.HasSuffix(last.Siblings, siblings) {
			leaf, turns = c.Root, 0
			break
		}
		c.nodes[level], leaf = leaf, step(&leaf, siblings, turns)
	}
	if leaf != c.Root || turns != 0 {
		return false
	}
	c.last = path
	return true
}

// step goes up by the first of a path's siblings and turns.
func step(node *Hash, siblings []byte, turns uint64) Hash {
	if turns&1 == 1 {
		return parent((*Hash)(siblings), node)
	}
	return parent(node, (*Hash)(siblings))
}

// Pair returns the root of the tree over two leaves.
func Pair(left, right Hash) Hash { return parent(&left, &right) }

func parent(left, right *Hash) Hash {
	b := Short{byte(KindNode)}
	*(*Hash)(b[1:]), *(*Hash)(b[1+Size:]) = *left, *right
	return b.Sum(1 + 2*Size)
}
