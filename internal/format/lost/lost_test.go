package lost_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/lab/known"
)

const lanes, offsets = 3, 24

func chainAt(offset uint64) proof.Hash { return proof.Hash{1, byte(offset)} }

var entries = rapid.Custom(func(t *rapid.T) lost.Range {
	from := rapid.Uint64Range(0, offsets).Draw(t, "from")
	id := lane.ID{Topic: 1, Number: rapid.Uint32Range(0, lanes-1).Draw(t, "lane")}
	return lost.Range{Lane: id, From: from, To: rapid.Uint64Range(from, offsets).Draw(t, "to"), Before: chainAt(from)}
})

func has(ranges []lost.Range, id lane.ID, offset uint64) bool {
	for _, r := range ranges {
		if r.Lane == id && r.From <= offset && offset < r.To {
			return true
		}
	}
	return false
}

func TestSetsAgreeWithCountingEachOffset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lists := rapid.SliceOfN(rapid.SliceOfN(entries, 0, 6), 4, 4).Draw(t, "lists")
		var sets []lost.Set
		for _, list := range lists {
			sets = append(sets, lost.Union(lost.Set{Ranges: list}))
		}
		common, beyond := lost.Common(sets, 3, 1), sets[0].Beyond(sets[1])
		for number := range uint32(lanes) {
			for offset, id := uint64(0), (lane.ID{Topic: 1, Number: number}); offset <= offsets; offset++ {
				count := 0
				for i, list := range lists {
					if _, at := sets[i].At(id, offset); at != has(list, id, offset) {
						t.Fatalf("set %d is wrong at %v %d", i, id, offset)
					} else if at {
						count++
					}
				}
				if has(common.Ranges, id, offset) != (count >= 3) || has(beyond.Ranges, id, offset) != (has(lists[0], id, offset) && !has(lists[1], id, offset)) {
					t.Fatalf("at %v %d, %v is common and %v beyond", id, offset, common, beyond)
				}
			}
		}
		if again, err := lost.Parse(common.Encode()); err != nil || !again.Witnessed(lost.Set{}, sets, 1) || again.Events() != common.Events() {
			t.Fatalf("%v is read back as %v, %v", common, again, err)
		}
	})
}

func TestStepsAreCommonOnlyAsFarBackAsEnoughBrokersLackThem(t *testing.T) {
	all, last := lost.Set{Steps: []lost.Steps{{Height: 9}}}, lost.Set{Steps: []lost.Steps{{After: 5, Height: 9, Previous: chainAt(5)}}}
	if got := lost.Common([]lost.Set{last, all, all, all}, 4, 2); got.Len() > 0 {
		t.Errorf("with one broker that has the earlier ones, %v is common", got)
	}
	if got := lost.Common([]lost.Set{last, last, all, all}, 4, 2); got.Len() != 1 || got.Steps[0] != last.Steps[0] || all.Beyond(got).Len() == 0 {
		t.Errorf("with two, %v is common", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(lost.Set{Ranges: []lost.Range{{From: 1, To: 2, Before: chainAt(1)}}, Steps: []lost.Steps{{Topic: 1, Height: 2}}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := lost.Parse(b); err == nil && (!bytes.Equal(s.Encode(), b) || s.Beyond(s).Len() > 0) {
			t.Errorf("%x is read as %v", b, s)
		}
	})
}

func TestAnyNumberOfRangesCanBeVotedLost(t *testing.T) {
	known.Bug(t)
	var s lost.Set
	for n := range uint64(lost.MaxEntries + 1) {
		s.Ranges = append(s.Ranges, lost.Range{Lane: lane.ID{Topic: 1}, From: 2 * n, To: 2*n + 1})
	}
	if _, err := lost.Parse(s.Encode()); err != nil {
		t.Error(err)
	}
}
