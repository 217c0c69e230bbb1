package homes

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestASlowHomeKeepsItsShareOfLanesAndNoneMovesBackWhileItIsKept(t *testing.T) {
	log := statetest.New(identitytest.New(4, 1).Cheap())
	v := &Homes{latest: log.Signed(0, log.Execute(nil)), ownedIn: lane.Table[uint64]{}, homes: []*served{{}, {}, {}}}
	var all []lane.ID
	for n := range uint32(900) {
		all = append(all, lane.ID{Topic: identitytest.TopicID, Number: n})
	}
	route := func(cut uint32, kept []lane.ID) (first, second, third []lane.ID) {
		v.kept = kept
		v.want(v.homes[0], &wire.HomeWant{CutPercent: &cut})
		v.route()
		return slices.Clone(v.homes[0].kept), slices.Clone(v.homes[1].kept), slices.Clone(v.homes[2].kept)
	}
	_, before, _ := route(0, all)
	slow, second, third := route(67, all)
	if len(slow) < 75 || len(slow) > 125 || min(len(second), len(third)) < 370 || len(slow)+len(second)+len(third) != len(all) {
		t.Errorf("the homes keep %d, %d and %d lanes", len(slow), len(second), len(third))
	}
	if slices.ContainsFunc(before, func(id lane.ID) bool { return !slices.Contains(second, id) }) {
		t.Error("a lane has left a well home")
	}
	if well, _, _ := route(0, all); !slices.Equal(well, slow) {
		t.Errorf("once it is well, it keeps %d lanes in place of %d", len(well), len(slow))
	}
	route(0, nil)
	if well, _, _ := route(0, all); len(well) != 300 {
		t.Errorf("in the next backlog, it keeps %d lanes", len(well))
	}
}
