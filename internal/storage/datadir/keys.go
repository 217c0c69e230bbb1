package datadir

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// keys is an immutable set in order of height. A busy week has a million, and one comes each second, so it is a B-tree
// whose versions share their nodes. A change, a search and the tally of any part each take logarithmic time.
type keys struct {
	root     *node
	from, to int // the part of the tree that counts
}

// fanOut bounds the keys or children of a node. Nodes that shrink are not merged, since sets shrink from their ends.
const fanOut = 32

// node has either keys or children, and at least one.
type node struct {
	keys     []key
	children []*node
	tally
}

// tally sums up some keys in a row.
type tally struct {
	count       int
	bottom, top uint64 // the first one's after, and the last one's height
	digest      uint64 // tells one set from another, whatever their trees' shapes
	cuts        uint64 // their sum
	broken      bool   // some key does not start where the one before it ends
}

func (t *tally) add(next tally) {
	if t.count == 0 {
		*t = next
	} else if next.count > 0 {
		*t = tally{t.count + next.count, t.bottom, next.top, t.digest + next.digest, t.cuts + next.cuts, t.broken || next.broken || next.bottom != t.top}
	}
}

func tallyOf(ks []key) (t tally) {
	for _, k := range ks {
		t.add(tally{count: 1, bottom: k.after, top: k.height, digest: k.digest(), cuts: k.cut})
	}
	return t
}

// digest must not change, since stores and their voter compare sums of it.
func (k key) digest() uint64 { return scramble(scramble(k.after) + k.height) }

// scramble is the last step of SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// pieces cuts a list into the fewest parts that fit a node, all of about one size.
func pieces[T any](list []T) iter.Seq[[]T] {
	count := max((len(list)+fanOut-1)/fanOut, 1)
	return slices.Chunk(list, max((len(list)+count-1)/count, 1))
}

func leavesOf(ks []key) (leaves []*node) {
	for piece := range pieces(ks) {
		leaves = append(leaves, &node{keys: slices.Clone(piece), tally: tallyOf(piece)})
	}
	return leaves
}

func parentsOf(children []*node) (parents []*node) {
	for piece := range pieces(children) {
		parent := &node{children: slices.Clone(piece)}
		for _, child := range piece {
			parent.add(child.tally)
		}
		parents = append(parents, parent)
	}
	return parents
}

func treeOf(nodes []*node) keys {
	for len(nodes) > 1 {
		nodes = parentsOf(nodes)
	}
	if len(nodes) == 0 {
		return keys{}
	} else if len(nodes[0].children) == 1 {
		return treeOf(nodes[0].children)
	}
	return keys{nodes[0], 0, nodes[0].count}
}

// keysOf sorts its list.
func keysOf(list ...key) keys {
	slices.SortStableFunc(list, func(a, b key) int { return cmp.Compare(a.height, b.height) })
	return treeOf(leavesOf(list))
}

// splice returns what takes a node's place once its keys between two indexes are replaced.
func (n *node) splice(from, to int, added []key) []*node {
	if n.keys != nil {
		return leavesOf(slices.Concat(n.keys[:from], added, n.keys[to:]))
	}
	children := make([]*node, 0, len(n.children)+1)
	for _, child := range n.children {
		switch adds := len(added) > 0 && from <= child.count; {
		case adds || from < child.count && to > 0 && (from > 0 || to < child.count):
			children, added = append(children, child.splice(max(from, 0), min(to, child.count), added)...), nil
		case from >= child.count || to <= 0:
			children = append(children, child)
		}
		from, to = from-child.count, to-child.count
	}
	return parentsOf(children)
}

// splice replaces the keys between two indexes, and lets go of the tree's other parts.
func (ks keys) splice(from, to int, added ...key) keys {
	if ks.len() == 0 {
		return keysOf(added...)
	}
	root, first := ks.root, ks.from
	if ks.to < root.count {
		root = treeOf(root.splice(ks.to, root.count, nil)).root
	}
	if first > 0 {
		root = treeOf(root.splice(0, first, nil)).root
	}
	return treeOf(root.splice(from, to, added))
}

// with replaces any key of the same height.
func (ks keys) with(k key) keys {
	from, to := ks.above(k.height-1), ks.above(k.height)
	if to == from+1 && ks.get(from) == k {
		return ks
	}
	return ks.splice(from, to, k)
}

// replace puts some keys, in order, in the place of those that end above one height, and at or below another.
func (ks keys) replace(above, upTo uint64, added []key) keys {
	return ks.splice(ks.above(above), ks.above(upTo), added...)
}

// without removes any key of a height.
func (ks keys) without(height uint64) keys {
	if _, ok := ks.at(height); !ok {
		return ks
	}
	return ks.splice(ks.above(height-1), ks.above(height))
}

// except removes just one key. A crash can leave two files that end at one height, of two histories.
func (ks keys) except(k key) keys {
	if i := ks.index(k); i >= 0 {
		return ks.splice(i, i+1)
	}
	return ks
}

func (ks keys) len() int { return ks.to - ks.from }

// gets is set only by the test that finds walks over all of history.
var gets *int

// get returns the key at an index.
func (ks keys) get(i int) key {
	if gets != nil {
		*gets++
	}
	n := ks.root
	for i += ks.from; n.keys == nil; {
		children := n.children
		for ; i >= children[0].count; children = children[1:] {
			i -= children[0].count
		}
		n = children[0]
	}
	return n.keys[i]
}

// above returns the index of the first key that ends above a height.
func (ks keys) above(height uint64) (i int) {
	if ks.len() == 0 {
		return 0
	}
	n := ks.root
	for n.keys == nil {
		children := n.children
		for ; len(children) > 1 && children[0].top <= height; children = children[1:] {
			i += children[0].count
		}
		n = children[0]
	}
	i += sort.Search(len(n.keys), func(j int) bool { return n.keys[j].height > height })
	return min(max(i, ks.from), ks.to) - ks.from
}

// slice returns the keys between two indexes.
func (ks keys) slice(from, to int) keys { return keys{ks.root, ks.from + from, ks.from + to} }

// upTo returns those that end at or below a height.
func (ks keys) upTo(height uint64) keys { return ks.slice(0, ks.above(height)) }

// beyond returns those that end above a height.
func (ks keys) beyond(height uint64) keys { return ks.slice(ks.above(height), ks.len()) }

// between returns those that end above one height, and at or below another.
func (ks keys) between(above, upTo uint64) keys { return ks.beyond(above).upTo(upTo) }

// oldest returns at most so many.
func (ks keys) oldest(most int) keys { return ks.slice(0, min(most, ks.len())) }

// newest returns at most so many.
func (ks keys) newest(most int) keys { return ks.slice(max(ks.len()-most, 0), ks.len()) }

func (ks keys) first() (key, bool) {
	if ks.len() == 0 {
		return key{}, false
	}
	return ks.get(0), true
}

func (ks keys) last() (key, bool) { return ks.newest(1).first() }

// top returns the height of the last, or 0.
func (ks keys) top() uint64 {
	k, _ := ks.last()
	return k.height
}

// at returns the key that ends at a height.
func (ks keys) at(height uint64) (key, bool) {
	if k, ok := ks.upTo(height).last(); ok && k.height == height {
		return k, true
	}
	return key{}, false
}

func (ks keys) has(k key) bool { return ks.index(k) >= 0 }

// index returns that of a key, or -1.
func (ks keys) index(k key) int {
	for i := ks.above(k.height) - 1; i >= 0; i-- {
		if found := ks.get(i); found == k {
			return i
		} else if found.height != k.height {
			break
		}
	}
	return -1
}

func (ks keys) all() iter.Seq[key] {
	return func(yield func(key) bool) {
		for i := 0; i < ks.len() && yield(ks.get(i)); i++ { //nolint:revive // the condition does the work
		}
	}
}

func (ks keys) backward() iter.Seq[key] {
	return func(yield func(key) bool) {
		for i := ks.len() - 1; i >= 0 && yield(ks.get(i)); i-- { //nolint:revive // likewise
		}
	}
}

func (ks keys) tally() tally {
	if ks.len() == 0 {
		return tally{}
	}
	return ks.root.tallyBetween(ks.from, ks.to)
}

func (n *node) tallyBetween(from, to int) (t tally) {
	if from <= 0 && to >= n.count {
		return n.tally
	} else if n.keys != nil {
		return tallyOf(n.keys[max(from, 0):min(to, n.count)])
	}
	for _, child := range n.children {
		if from < child.count && to > 0 {
			t.add(child.tallyBetween(from, to))
		}
		from, to = from-child.count, to-child.count
	}
	return t
}

// longestEnd returns the most of the newest keys that pass a test, which any fewer of them must pass too.
func (ks keys) longestEnd(passes func(keys) bool) keys {
	if passes(ks) {
		return ks
	}
	fails := 1
	for fails < ks.len() && passes(ks.newest(fails)) {
		fails *= 2
	}
	passed := fails / 2
	return ks.newest(passed + sort.Search(fails-passed-1, func(more int) bool { return !passes(ks.newest(passed + more + 1)) }))
}

// unbrokenEnd returns the newest keys, as far down as each starts where the one before it ends.
func (ks keys) unbrokenEnd() keys {
	return ks.longestEnd(func(end keys) bool { return !end.tally().broken })
}

// sharedEnd returns the newest keys, as far down as another set has just the same.
func (ks keys) sharedEnd(other keys) keys {
	if k, _ := ks.last(); !other.has(k) {
		return keys{}
	}
	other = other.upTo(ks.top())
	return ks.longestEnd(func(end keys) bool { return end.tally() == other.newest(end.len()).tally() })
}
