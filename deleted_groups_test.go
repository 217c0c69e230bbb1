package tallylog

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestChangesThatOneBlockReinstatesMakeNoGroupThatNeverWas(t *testing.T) {
	const recovery, deletion = 27, 40
	from := func(start ...uint64) []*wire.Group { return []*wire.Group{{Name: "g", Topic: 1, Start: start}} }
	change := func(height uint64, before, after []*wire.Group) *wire.AppliedChange {
		rules := uint32(identity.FourthRules)
		return &wire.AppliedChange{Height: height, Before: &wire.Cluster{Rules: rules, Groups: before}, After: &wire.Cluster{Rules: rules, Groups: after}}
	}
	for name, test := range map[string]struct {
		changes []*wire.AppliedChange
		want    []pastLife
	}{
		"made again twice": {
			[]*wire.AppliedChange{change(recovery, from(), from(1)), change(recovery, from(1), from(2)), change(deletion, from(2), nil)},
			[]pastLife{{id: 0, deletedAt: recovery, topic: 1}, {id: recovery, deletedAt: deletion, topic: 1}},
		},
		"made again as it was": {
			[]*wire.AppliedChange{change(recovery, from(), nil), change(recovery, nil, from()), change(deletion, from(), nil)},
			[]pastLife{{id: 0, deletedAt: deletion, topic: 1}},
		},
	} {
		if got := livesIn(test.changes, "g"); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}
