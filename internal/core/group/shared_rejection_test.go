package group

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestCommitsThatOverlapListEachEventOfASharedRejectionOnce(t *testing.T) {
	f, owner, _ := ownedLane(t)
	commit := func(to uint64, rejections ...*wire.Rejection) *wire.Refusal {
		_, refusal := f.commit(owner, f.vouched(owner, &wire.LaneCommit{Epoch: 2, Offset: to, Rejections: rejections}))
		return refusal
	}
	all := &wire.Rejection{Offset: 12}
	for _, offset := range []uint64{14, 20, 25} {
		all.Add(offset)
	}
	if commit(25, all) == nil || commit(30, all, &wire.Rejection{Offset: 21}) == nil {
		t.Error("a rejection may reach past its commit, or past the next rejection")
	}
	commit(20, all.Within(0, 20))
	commit(30, all)
	var got []uint64
	for _, r := range f.block() {
		if r.Kind == wire.GroupRecord_REJECTION {
			got = append(slices.AppendSeq(got, r.Rejection().Offsets()), r.To)
		}
	}
	if want := []uint64{12, 14, 15, 20, 25, 26}; !slices.Equal(got, want) {
		t.Errorf("the records have the offsets and ends %v, want %v", got, want)
	}
}
