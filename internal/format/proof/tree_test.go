package proof_test

import (
	"math/bits"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var hashes = rapid.Custom(func(t *rapid.T) proof.Hash {
	return proof.Sum(proof.KindResult, rapid.SliceOf(rapid.Byte()).Draw(t, "leaf"))
})

func TestPathsLeadThroughNestedTrees(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		inner, outer := rapid.SliceOfN(hashes, 1, 40).Draw(t, "inner"), rapid.SliceOfN(hashes, 1, 40).Draw(t, "outer")
		i, j := rapid.IntRange(0, len(inner)-1).Draw(t, "i"), rapid.IntRange(0, len(outer)-1).Draw(t, "j")
		lower := proof.NewTree(inner)
		outer[j] = lower.Root()
		upper := proof.NewTree(outer)
		path := proof.Join(lower.Path(i), upper.Path(j))
		if root, ok := proof.Climb(inner[i], path); !ok || root != upper.Root() {
			t.Fatal("a true leaf does not reach the root")
		}
		if root, _ := proof.Climb(proof.Hash{1}, path); root == upper.Root() {
			t.Fatal("a false leaf reaches the root")
		}
	})
}

func TestChangingLeavesEqualsRebuilding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leaves := rapid.SliceOfN(hashes, 1, 70).Draw(t, "leaves")
		before := proof.NewTree(leaves)
		root := before.Root()
		var changes []proof.Change
		for _, i := range rapid.SliceOf(rapid.IntRange(0, len(leaves)-1)).Draw(t, "changed") {
			leaves[i] = hashes.Draw(t, "new")
			changes = append(changes, proof.Change{Index: i, Leaf: leaves[i]})
		}
		if before.With(changes).Root() != proof.NewTree(leaves).Root() || before.Root() != root {
			t.Fatal("the changed tree differs from a rebuilt one, or the old tree changed")
		}
	})
}

func TestAClimberJudgesEachPathAsClimbDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leaves := make([]proof.Hash, rapid.IntRange(1, 20).Draw(t, "leaves"))
		for i := range leaves {
			leaves[i][0] = byte(i + 1)
		}
		tree := proof.NewTree(leaves)
		climber, index := proof.Climber{Root: tree.Root()}, rapid.IntRange(0, len(leaves)-1)
		for range 40 {
			i := index.Draw(t, "index")
			leaf, path := leaves[i], tree.Path(i)
			switch fault := rapid.IntRange(0, 7).Draw(t, "fault"); {
			case fault == 0:
				leaf = leaves[index.Draw(t, "other")]
			case fault == 1:
				path.Turns ^= 1 << rapid.IntRange(0, 6).Draw(t, "turn")
			case fault == 2 && len(path.Siblings) > 0:
				path.Siblings[rapid.IntRange(0, len(path.Siblings)-1).Draw(t, "byte")]++
			case fault == 3:
				path.Siblings = path.Siblings[:proof.Size*rapid.IntRange(0, len(path.Siblings)/proof.Size).Draw(t, "depth")]
			}
			if root, ok := proof.Climb(leaf, path); climber.Reaches(leaf, path) != (ok && root == tree.Root()) {
				t.Fatalf("they differ on leaf %d, by %v", i, path)
			}
		}
	})
}

func TestMalformedPathsLeadNowhere(t *testing.T) {
	for _, path := range []*wire.Path{{Siblings: make([]byte, 31)}, {Siblings: make([]byte, 65*proof.Size)}, {Turns: 1}} {
		if _, ok := proof.Climb(proof.Hash{}, path); ok {
			t.Errorf("%v was accepted", path)
		}
	}
}

// naiveRoot is the definition in RFC 6962, section 2.1.
func naiveRoot(leaves []proof.Hash) proof.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := naiveRoot(leaves[:split]), naiveRoot(leaves[split:])
	return proof.Sum(proof.KindNode, left[:], right[:])
}

func TestPeaksGiveTheRootOfEveryPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var peaks proof.Peaks
		leaves := rapid.SliceOfN(hashes, 1, 70).Draw(t, "leaves")
		for i, leaf := range leaves {
			if peaks = peaks.With(uint64(i), leaf); !peaks.Fit(uint64(i+1)) || peaks.Root() != naiveRoot(leaves[:i+1]) {
				t.Fatalf("the peaks of %d leaves are wrong", i+1)
			}
		}
	})
}

func TestPaddingIsTheSameAsZeroLeaves(t *testing.T) {
	var leaves []proof.Hash
	for count := range 70 {
		padded := make([]proof.Hash, 1<<bits.Len(uint(max(count, 1)-1)))
		if copy(padded, leaves); !reflect.DeepEqual(proof.NewTree(leaves), proof.NewTree(padded)) {
			t.Fatalf("the trees of %d leaves differ", count)
		}
		leaves = append(leaves, proof.Hash{byte(count), 1})
	}
}

// BenchmarkNewTree builds those of bundles with 1 to 256 results.
func BenchmarkNewTree(b *testing.B) {
	leaves := make([]proof.Hash, 256)
	for b.Loop() {
		for count := range leaves {
			proof.NewTree(leaves[:count+1])
		}
	}
}
