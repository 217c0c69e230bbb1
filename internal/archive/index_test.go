package archive

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAMergedIndexHasExactlyItsInputsEntriesInAnyRange(t *testing.T) {
	t.Parallel()
	f, random := folder{newMemory(), topic}, rand.New(rand.NewPCG(1, 0))
	var inputs []*wire.ArchiveIndex
	var want []entry
	for i, count := range []int{0, 1, pageEntries, pageEntries + 1, 5000, indexObjectBytes / 8} {
		entries := make([]entry, count)
		for j := range entries {
			entries[j] = entry(j/3)*(math.MaxUint64/entry(count))&^placeMask | entry(j%3*1000+random.IntN(1000)) // so terms lie across pages
			want = append(want, entries[j]|entry(i)<<laneBits)
		}
		inputs = append(inputs, &wire.ArchiveIndex{First: uint64(32 + i), End: uint64(33 + i), Id: []byte{byte(i)}})
		must(t, f.writeIndex(t.Context(), inputs[i], each([][]entry{entries})))
	}
	slices.Sort(want)
	x := mergedIndex(inputs)
	if _, err := f.merge(t.Context(), x, inputs); err != nil || len(indexObjects(x)) != 2 {
		t.Fatalf("the merge gives %v: %v", x, err)
	}
	for _, r := range [][2]int{{0, len(want) - 1}, {0, 0}, {pageEntries - 1, pageEntries}, {pageEntries, pageEntries}, {100, 30_000}, {len(want) - 1, len(want) - 1}} {
		var got []entry
		must(t, all(f.scan(t.Context(), x, want[r[0]], want[r[1]]), func(page []entry) { got = append(got, page...) }))
		if !slices.Equal(got, want[r[0]:r[1]+1]) {
			t.Errorf("the range %v has %d entries", r, len(got))
		}
	}
}

// A hostile archiver can give any page a fitting hash.
func FuzzIndex(f *testing.F) {
	leaf := le.AppendUint64(le.AppendUint64(nil, 0), 7)
	hash := sha256.Sum256(leaf)
	f.Add(leaf, uint8(0))
	f.Add(wire.Encode(&wire.ArchivePages{Pages: []*wire.ArchivePage{{Length: 16, Hash: hash[:]}, {Length: 16, Hash: hash[:]}}}), uint8(1))
	f.Fuzz(func(t *testing.T, page []byte, depth uint8) {
		in, hash := folder{newMemory(), topic}, sha256.Sum256(page)
		x := &wire.ArchiveIndex{End: 1, Depth: uint32(depth % 4), Root: &wire.ArchivePage{Offset: 16, Length: uint32(len(page)), Hash: hash[:]}}
		must(t, in.put(t.Context(), indexObject(x, 0), slices.Concat(leaf, page)))
		var got []entry
		if all(in.scan(t.Context(), x, 0, math.MaxUint64), func(page []entry) { got = append(got, page...) }) == nil && !slices.IsSorted(got) {
			t.Fatalf("a search could miss some of %v", got)
		}
	})
}
