package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
)

// Workers 1 and 2 go in turn, and each had lane 0. It then goes to worker 3, which hands lane 1 to worker 4.
func TestOnlyALaneThatTwoOwnersLeftLateExplainsOneMoreMove(t *testing.T) {
	for name, c := range map[string]struct {
		lag    time.Duration
		epoch  uint64 // of lane 1 at the end
		broken bool
	}{
		"one more move":  {8 * time.Second, 2, false},
		"two more":       {8 * time.Second, 3, true},
		"a lane on time": {0, 2, true},
	} {
		var described []Entry
		for version, lanes := range [][]tallylog.GroupLane{
			{{Owner: 1, Epoch: 1, Lag: c.lag}, {Lane: 1, Owner: 3, Epoch: 1}},
			{{Owner: 2, Epoch: 2, Lag: c.lag}, {Lane: 1, Owner: 3, Epoch: 1}},
			{{Owner: 3, Epoch: 3}, {Lane: 1, Owner: 4, Epoch: c.epoch}},
		} {
			workers := []tallylog.GroupWorker{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}[version:]
			for range 2 {
				at := int64(len(described))
				described = append(described, Entry{Began: at, At: at, Group: &tallylog.GroupInfo{Version: uint64(version), Workers: workers, Lanes: lanes}})
			}
		}
		j := &judge{verdict: &Verdict{}, of: map[Kind][]Entry{Described: described}}
		if j.fewestMoves(); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: %+v", name, j.verdict.Violations)
		}
	}
}

// Workers 1, 2 and 3 have two lanes each, and worker 3 is unheard in the second of three states.
func TestAnUnheardWorkerExplainsOnlyTheLanesThatPassedItBy(t *testing.T) {
	for name, c := range map[string]struct {
		during, after [6]uint64 // owners
		broken        bool
	}{
		"one goes, and a lane comes to it later": {[6]uint64{2, 2, 2, 2, 3, 3}, [6]uint64{3, 2, 2, 2, 3, 3}, false},
		"one goes, and one of its own moves too": {[6]uint64{2, 2, 2, 2, 3, 3}, [6]uint64{3, 3, 2, 2, 2, 3}, true},
		"nobody goes, and it swaps a lane":       {[6]uint64{1, 1, 2, 2, 3, 3}, [6]uint64{3, 1, 2, 2, 1, 3}, true},
		"nobody goes, and others swap lanes":     {[6]uint64{2, 1, 1, 2, 3, 3}, [6]uint64{2, 1, 1, 2, 3, 3}, true},
		"it is given the lanes of one that goes": {[6]uint64{3, 3, 2, 2, 3, 3}, [6]uint64{3, 2, 2, 2, 3, 3}, true},
	} {
		j := &judge{verdict: &Verdict{}, of: map[Kind][]Entry{}}
		var lanes [6]tallylog.GroupLane
		for version, owners := range [][6]uint64{{1, 1, 2, 2, 3, 3}, c.during, c.after} {
			workers := []tallylog.GroupWorker{{ID: 1}, {ID: 2}, {ID: 3, Member: "another", Unheard: version == 1}}
			workers = slices.DeleteFunc(workers, func(w tallylog.GroupWorker) bool { return !slices.Contains(owners[:], w.ID) })
			for i, l := range lanes {
				if l.Owner != owners[i] {
					lanes[i] = tallylog.GroupLane{Lane: i, Owner: owners[i], Epoch: l.Epoch + 1}
				}
			}
			for range 2 {
				at, group := int64(len(j.of[Described])), &tallylog.GroupInfo{Version: uint64(version), Workers: workers, Lanes: slices.Clone(lanes[:])}
				j.of[Described] = append(j.of[Described], Entry{Began: at, At: at, Group: group})
			}
		}
		if j.fewestMoves(); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: %+v", name, j.verdict.Violations)
		}
	}
}

func TestNoCeilingExcusesUnevenWorkersOfOneMember(t *testing.T) {
	workers := []tallylog.GroupWorker{{ID: 1}, {ID: 2}, {ID: 3, Member: "another", Unheard: true}}
	if even(workers, map[uint64]int{1: 3, 2: 1, 3: 2}, false, nil) || !even(workers, map[uint64]int{1: 3, 2: 3}, false, nil) {
		t.Error("only the unheard worker may be short of lanes")
	}
}

// Worker 2's member is held back in the second state, and the last state is described many times.
func TestTheWaitAfterAPenaltyHidesNoMoveAndNoLastingImbalance(t *testing.T) {
	for name, c := range map[string]struct {
		last   [2]tallylog.GroupLane
		broken bool
	}{
		"nothing moves":          {[2]tallylog.GroupLane{{Owner: 1, Epoch: 1}, {Lane: 1, Owner: 2, Epoch: 1}}, false},
		"lanes are swapped":      {[2]tallylog.GroupLane{{Owner: 2, Epoch: 2}, {Lane: 1, Owner: 1, Epoch: 2}}, true},
		"a lane does not return": {[2]tallylog.GroupLane{{Owner: 1, Epoch: 1}, {Lane: 1, Owner: 1, Epoch: 2}}, true},
	} {
		j := &judge{verdict: &Verdict{}, of: map[Kind][]Entry{}}
		describe := func(times int, g tallylog.GroupInfo) {
			g.Workers = []tallylog.GroupWorker{{ID: 1}, {ID: 2}}
			for range times {
				at := int64(len(j.of[Described]))
				j.of[Described] = append(j.of[Described], Entry{Began: at, At: at, Group: &g})
			}
		}
		first := []tallylog.GroupLane{{Owner: 1, Epoch: 1}, {Lane: 1, Owner: 2, Epoch: 1}}
		describe(2, tallylog.GroupInfo{Lanes: first})
		describe(1, tallylog.GroupInfo{Lanes: first, Penalties: make([]tallylog.Penalty, 1)})
		describe(10, tallylog.GroupInfo{Version: 1, Lanes: c.last[:]})
		if j.fewestMoves(); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: %+v", name, j.verdict.Violations)
		}
	}
}

// Worker 2 gives its lane up for load, and the group is described once a second.
func TestOnlyItsOwnDeafnessExplainsThatAWorkerShedsAndOnlyForAWhile(t *testing.T) {
	for _, c := range []struct {
		fault   string
		seconds int64
		broken  bool
	}{{"cut [.deaf] worker-2", 30, false}, {"cut [.deaf] worker-2", 120, true}, {"cut [.deaf] worker-1", 30, true}, {"freeze worker-2", 30, true}, {"slow worker-2", 30, false}} {
		j := &judge{
			verdict: &Verdict{}, of: map[Kind][]Entry{Joined: {{Who: "worker-2.77", Worker: 2}}, Fault: {{Note: c.fault}}},
			grants: map[tenure]tallylog.LaneMove{{1, 2}: {Previous: 2, Cause: tallylog.CauseLoad}},
		}
		g := &tallylog.GroupInfo{Workers: []tallylog.GroupWorker{{ID: 1}, {ID: 2}}, Lanes: []tallylog.GroupLane{{Owner: 1, Epoch: 1}, {Lane: 1, Owner: 1, Epoch: 2}}}
		for second := range c.seconds {
			at := (second + 1) * int64(time.Second)
			j.of[Described] = append(j.of[Described], Entry{Began: at, At: at, Group: g})
		}
		if j.fewestMoves(); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%+v: %+v", c, j.verdict.Violations)
		}
	}
}

// Worker 3 has shed lane 2, and rests.
func TestSheddingExcusesNoOtherWorkersMovesOrCounts(t *testing.T) {
	for owners, broken := range map[[3]uint64]bool{{1, 2, 1}: false, {2, 1, 1}: true, {1, 1, 1}: true} {
		j := &judge{
			verdict: &Verdict{}, of: map[Kind][]Entry{Joined: {{Who: "worker-3.77", Worker: 3}}, Fault: {{Note: "slow worker-3"}}},
			grants: map[tenure]tallylog.LaneMove{{2, 1}: {Previous: 3, Cause: tallylog.CauseLoad}},
		}
		var lanes [3]tallylog.GroupLane
		for at, owners := range [][3]uint64{{1, 2, 1}, {1, 2, 1}, owners} {
			for i, l := range lanes {
				if l.Owner != owners[i] {
					lanes[i] = tallylog.GroupLane{Lane: i, Owner: owners[i], Epoch: l.Epoch + 1}
				}
			}
			g := &tallylog.GroupInfo{Workers: []tallylog.GroupWorker{{ID: 1}, {ID: 2}, {ID: 3}}, Lanes: slices.Clone(lanes[:])}
			j.of[Described] = append(j.of[Described], Entry{Began: int64(at + 1), At: int64(at + 1), Group: g})
		}
		if j.fewestMoves(); (len(j.verdict.Violations) > 0) != broken {
			t.Errorf("%v: %+v", owners, j.verdict.Violations)
		}
	}
}

// Each state gives the owners of twelve lanes, as a letter for a late one, and is described for half a second.
// Worker 4 is of worker 2's member. Worker 3 leaves, or else worker 4 joins.
func TestOnlyItsOwnLateLanesExplainThatAMemberGainsNoneAndOnlyForASecond(t *testing.T) {
	const three, late, onTime, mended = "111122223333", "1111bbbb1111", "111122221111", "111122221122"
	for name, c := range map[string]struct {
		states   []string
		replaced bool // worker 4 has joined beside worker 2, which is unheard
		broken   bool
	}{
		"it catches up and gets its share":     {states: []string{three, late, late, late, onTime, mended}},
		"it catches up and stays short":        {states: []string{three, late, onTime, onTime, onTime}, broken: true},
		"it was never late":                    {states: []string{three, onTime, mended}, broken: true},
		"half of its lanes are late":           {states: []string{three, "1111bb221111"}, broken: true},
		"its only lane is late":                {states: []string{"1111b1111111"}, broken: true},
		"the other member is late":             {states: []string{three, "aaaa2222aaaa"}, broken: true},
		"a third member is short too":          {states: []string{"1111bbb11113"}, broken: true},
		"more lanes move than were put off":    {states: []string{three, late, "211122211122"}, broken: true},
		"a dead worker's replacement has none": {states: []string{"1111bbbb3333"}, replaced: true, broken: true},
	} {
		j := &judge{verdict: &Verdict{}, of: map[Kind][]Entry{}}
		lanes := make([]tallylog.GroupLane, len(three))
		for version, state := range c.states {
			g := &tallylog.GroupInfo{Version: uint64(version), Workers: []tallylog.GroupWorker{{ID: 1, Member: "a"}, {ID: 2, Member: "b", Unheard: c.replaced}}}
			if strings.Contains(state, "3") {
				g.Workers = append(g.Workers, tallylog.GroupWorker{ID: 3, Member: "c"})
			}
			if c.replaced {
				g.Workers = append(g.Workers, tallylog.GroupWorker{ID: 4, Member: "b"})
			}
			for i, sign := range state {
				owner, lag := uint64(sign-'0'), time.Duration(0)
				if sign >= 'a' {
					owner, lag = uint64(sign-'a'+1), lateAfter
				}
				if lanes[i].Owner != owner {
					lanes[i].Epoch++
				}
				lanes[i].Lane, lanes[i].Owner, lanes[i].Lag = i, owner, lag
			}
			g.Lanes = slices.Clone(lanes)
			for range 5 {
				at := int64(len(j.of[Described])) * int64(100*time.Millisecond)
				j.of[Described] = append(j.of[Described], Entry{Began: at, At: at, Group: g})
			}
		}
		if j.fewestMoves(); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: %+v", name, j.verdict.Violations)
		}
	}
}

// Worker 3 goes while worker 2 may gain no lane. On crowded cores, a state is described once or never.
func TestLanesThatPassedAWorkerByAreExcusedHoweverSeldomTheGroupIsDescribed(t *testing.T) {
	const ms = time.Millisecond
	type sight struct {
		at, lag time.Duration // the lag is that of worker 2's lanes
		owners  string
		unheard bool
	}
	const three, passedBy, mended = "111122223333", "111122221111", "111122221122"
	for name, c := range map[string]struct {
		sights []sight
		end    time.Duration
		broken bool
	}{
		"the uneven state is seen once":  {sights: []sight{{200 * ms, 2700 * ms, three, false}, {1600 * ms, 0, passedBy, false}}, end: 2200 * ms},
		"it is never seen":               {sights: []sight{{200 * ms, 2700 * ms, three, false}}, end: 2200 * ms},
		"its lanes grow late unseen":     {sights: []sight{{200 * ms, 2000 * ms, three, false}}, end: 1200 * ms},
		"they have no time to grow late": {sights: []sight{{200 * ms, 1000 * ms, three, false}}, end: 1200 * ms, broken: true},
		"it has just been heard again":   {sights: []sight{{200 * ms, 0, passedBy, true}, {300 * ms, 0, passedBy, false}, {800 * ms, 0, passedBy, false}}, end: 900 * ms},
		"it was heard again long ago":    {sights: []sight{{200 * ms, 0, passedBy, true}, {300 * ms, 0, passedBy, false}, {1400 * ms, 0, passedBy, false}}, end: 1500 * ms, broken: true},
	} {
		j := &judge{verdict: &Verdict{}, of: map[Kind][]Entry{}}
		for _, s := range slices.Concat([]sight{{0, 0, three, false}, {100 * ms, 0, three, false}}, c.sights, []sight{{c.end, 0, mended, false}, {c.end + 100*ms, 0, mended, false}}) {
			version := slices.Index([]string{three, passedBy, mended}, s.owners)
			g := &tallylog.GroupInfo{Version: uint64(version), Workers: []tallylog.GroupWorker{{ID: 1, Member: "a"}, {ID: 2, Member: "b", Unheard: s.unheard}, {ID: 3, Member: "c"}}}
			if version > 0 {
				g.Workers = g.Workers[:2]
			}
			for i, sign := range s.owners {
				l := tallylog.GroupLane{Lane: i, Owner: uint64(sign - '0')}
				for _, moved := range []bool{version > 0 && three[i] != passedBy[i], version > 1 && passedBy[i] != mended[i]} {
					if moved {
						l.Epoch++
					}
				}
				if l.Owner == 2 {
					l.Lag = s.lag
				}
				g.Lanes = append(g.Lanes, l)
			}
			j.of[Described] = append(j.of[Described], Entry{Began: int64(s.at), At: int64(s.at), Group: g})
		}
		if j.fewestMoves(); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: %+v", name, j.verdict.Violations)
		}
	}
}
