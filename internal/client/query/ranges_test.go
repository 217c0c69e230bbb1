package query

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Each broker's answer is one offset. A quorum accepted the acknowledged one, and liars say anything.
func TestASettledEndCoversWhatWasAcknowledgedAndExists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const acknowledged, decided = 5, 8
		f := rapid.IntRange(1, 3).Draw(t, "f")
		n, need := 3*f+1, 2*f+1
		var first, latest [][]uint64
		for broker := range n {
			least, most := uint64(0), uint64(decided)
			if broker < f {
				most = 20
			} else if broker < need {
				least = acknowledged
			}
			at := rapid.Uint64Range(least, most).Draw(t, "first")
			first, latest = append(first, []uint64{at}), append(latest, []uint64{rapid.Uint64Range(at, most).Draw(t, "latest")})
		}
		if offsets, _ := settle(first, first, need, f+1); offsets == nil {
			t.Fatal("the answers of all brokers settle nothing")
		}
		for range rapid.IntRange(0, f+1).Draw(t, "silent") {
			i := rapid.IntRange(0, len(first)-1).Draw(t, "who")
			first, latest = slices.Delete(first, i, i+1), slices.Delete(latest, i, i+1)
		}
		if offsets, _ := settle(first, latest, need, f+1); offsets != nil && (offsets[0] < acknowledged || offsets[0] > decided) {
			t.Fatalf("%v and then %v give %v", first, latest, offsets)
		}
	})
}
