package check

import (
	"slices"
	"testing"
	"time"
)

func TestAReadThatWasCutShortLeavesOnlyItsOwnPromiseAndLanesUnjudged(t *testing.T) {
	for name, c := range map[string]struct {
		unread               Unread
		readTo               uint64
		violations, unjudged int
	}{
		"this lane's backlog":       {Unread{NothingLost, group, []uint32{0}}, 90, 0, 1},
		"after it had read it all":  {Unread{NothingLost, group, []uint32{0}}, 100, 0, 0},
		"another lane's":            {Unread{NothingLost, group, []uint32{1}}, 90, 1, 0},
		"another group's":           {Unread{NothingLost, "audit", []uint32{0}}, 90, 1, 0},
		"only the history of moves": {Unread{FewestMoves, group, []uint32{0}}, 90, 1, 0},
	} {
		s := newStory(16)
		s.first()
		s.second()
		s.readBack(80, c.readTo)
		s.CutShort = []Unread{c.unread}
		if v := s.judge(); len(v.Violations) != c.violations || len(v.NotJudged) != c.unjudged {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func TestRepeatsAreNotJudgedWithoutTheMovesUnlessTheOwnerHandedOver(t *testing.T) {
	for _, handedOver := range []bool{false, true} {
		s := newStory(16)
		s.first()
		s.second()
		s.give("c", 3, 70, 100, 20)
		s.CutShort, s.Tenures[1].HandedOver = []Unread{{FewestMoves, group, []uint32{0}}}, handedOver
		if v := s.judge(); (len(v.Violations) == 1) != handedOver || (len(v.NotJudged) == 1) == handedOver {
			t.Errorf("handed over %v: %+v", handedOver, v)
		}
	}
}

func TestOnlyTheOwnersSilenceAtTheTimeExplainsAMove(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		stay                Stay
		explained, orphaned bool
	}{
		"a healthy owner":      {Stay{}, false, false},
		"a slow one":           {Stay{Slow: true}, false, false},
		"one that is cut off":  {Stay{Silences: []Span{{55 * second, 75 * second}}}, true, true},
		"one that was earlier": {Stay{Silences: []Span{{20 * second, 40 * second}}}, false, false},
		"one that is later":    {Stay{Silences: []Span{{70 * second, 90 * second}}}, false, false},
	} {
		s := newStory(16)
		c.stay.Worker = "x"
		s.Stays = []*Stay{&c.stay, {Worker: "y"}}
		s.give("x", 1, 0, 60, 50)
		s.give("y", 2, 60, 100, 60)
		v := s.judge()
		if move := v.Groups[group].Moves[0]; (len(v.Violations) == 0) != c.explained || move.Orphaned() != c.orphaned || c.orphaned && move.Departed.To != 55*second {
			t.Errorf("%s: %+v, after %+v", name, v, move.Departed)
		}
	}
}

// The lane goes from x to y at 60 s, and y has had another all along.
func TestALaneIsShedOnlyByAWorkerThatIsBehindAndNotToAnother(t *testing.T) {
	for name, c := range map[string]struct {
		giver, taker time.Duration
		violations   int
	}{
		"from a late worker to one on time": {time.Second, time.Millisecond, 0},
		"from one that is on time":          {time.Millisecond, time.Millisecond, 1},
		"within an overloaded group":        {stallAge, stallAge, 1},
	} {
		s := newStory(16)
		s.Stays = []*Stay{{Worker: "x", Slow: true}, {Worker: "y", Slow: true}}
		s.give("x", 1, 0, 60, 59)
		s.give("y", 2, 60, 100, 60)
		old, next := s.Tenures[0], s.Tenures[1]
		old.Shed, old.Delays, next.Delays, next.FirstSent = true, []time.Duration{c.giver}, nil, next.FirstCall
		s.Tenure(Owner{Group: group, Lane: 1, Worker: "y"}).Delays = slices.Repeat([]time.Duration{c.taker}, 70)
		if v := s.judge(); len(v.Violations) != c.violations {
			t.Errorf("%s: %v", name, v.Violations)
		}
	}
}
