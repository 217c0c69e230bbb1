package proof_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/proof"
)

func TestAnAuditPathProvesOneLeafAtOneIndex(t *testing.T) {
	var leaves []proof.Hash
	var peaks proof.Peaks
	for count := uint64(1); count < 40; count++ {
		last := proof.Sum(proof.KindSeal, []byte{byte(count)})
		leaves, peaks = append(leaves, last), peaks.With(count-1, last)
		tree, root := proof.Peaks{}.Then(0, leaves), peaks.Root()
		if tree.Root(0, count) != root {
			t.Fatalf("%d leaves have another root than their peaks", count)
		}
		for index := range count {
			path := tree.AuditPath(index, count)
			for claimed := range count + 1 {
				if proof.Audit(tree(0, index), claimed, count, path, root[:]) != (claimed == index) {
					t.Fatalf("leaf %d of %d is misjudged at %d", index, count, claimed)
				}
			}
		}
	}
}
