package check

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const group = "settlement"

// story is one lane of 100 events. Worker a is killed at 60 with 45 committed, b
// takes over, and hands the lane to the newcomer c at 80.
type story struct {
	*History
	producer *Producer
	log      []Content
}

func newStory(block uint64) *story {
	s := &story{History: New(block)}
	s.producer = s.Producer("p")
	for i := range uint64(100) {
		s.log = append(s.log, ContentOf(1, int64(i), []byte("key"), []byte("value")))
		s.producer.Acknowledged(0, i, s.log[i])
	}
	a := s.Join("a", 0)
	a.To, a.Ending = 10*time.Second, Killed
	s.Join("b", 0)
	s.Join("c", 19*time.Second).Member = 1
	return s
}

func (s *story) give(worker string, epoch, from, to uint64, second time.Duration) {
	t := s.Tenure(Owner{Group: group, Epoch: epoch, Worker: worker})
	for ; from < to; from += 5 {
		t.Deliver(second*time.Second, s.events(from, min(from+5, to)))
	}
}

// readBack reads the group's backlog after the run.
func (s *story) readBack(from, to uint64) {
	s.Tenure(Owner{Worker: "reader", BacklogOf: group}).Deliver(time.Minute, s.events(from, to))
}

func (s *story) events(from, to uint64) (events []Event) {
	for offset := from; offset < to; offset++ {
		events = append(events, Event{Offset: offset, Content: s.log[offset]})
	}
	return events
}

func (s *story) first()  { s.give("a", 1, 0, 60, 1) }
func (s *story) second() { s.give("b", 2, 45, 80, 11) }
func (s *story) third()  { s.give("c", 3, 80, uint64(len(s.log)), 20) }
func (s *story) all()    { s.first(); s.second(); s.third() }

func (s *story) judge() *Verdict {
	return Judge(Rules{Drained: []string{group}, MoveWindow: 5 * time.Second, Faulty: 2}, s.History)
}

func forEachBlockSize(t *testing.T, test func(*testing.T, *story)) {
	for _, block := range []uint64{1, 16, 4096} {
		t.Run(fmt.Sprint("block ", block), func(t *testing.T) { test(t, newStory(block)) })
	}
}

func TestAnHonestRunPassesWithEveryEventMatched(t *testing.T) {
	forEachBlockSize(t, func(t *testing.T, s *story) {
		s.all()
		s.Tenures[2].Deliver(21*time.Second, s.events(95, 100))
		s.Committed(Commit{group, 0, 1, 45})
		s.Committed(Commit{group, 0, 3, 100})
		v := s.judge()
		got := v.Groups[group]
		if len(v.Violations) > 0 || v.Matched != 100 || got.Delivered[0] != 100 || got.Redelivered != 15 {
			t.Fatalf("verdict %+v, group %+v", v, got)
		}
		if len(got.Moves) != 2 || !got.Moves[0].Orphaned() || got.Moves[1].Orphaned() {
			t.Fatalf("moves %+v", got.Moves)
		}
	})
}

func TestAnEventOfUnknownOutcomeMayBeDelivered(t *testing.T) {
	forEachBlockSize(t, func(t *testing.T, s *story) {
		s.log = append(s.log, 7)
		s.producer.Unknown(7)
		s.all()
		if v := s.judge(); len(v.Violations) > 0 {
			t.Fatal(v.Violations)
		}
	})
}

func TestAWorkerThatExpiredAndCameBackExplainsItsMoves(t *testing.T) {
	s := newStory(16)
	s.give("b", 1, 0, 60, 1)
	s.Tenures[0].Taken = true
	s.give("c", 2, 45, 80, 50)
	s.Stays[1].Sessions = []time.Duration{0, 59 * time.Second}
	s.give("b", 3, 80, 100, 60)
	if v := s.judge(); len(v.Violations) > 0 {
		t.Fatal(v.Violations)
	}
}

func TestNoCauseOrRuleExcusesRepeatsAfterAnOrderlyHandoff(t *testing.T) {
	s := newStory(16)
	s.all()
	s.Tenures[0].Taken, s.Tenures[0].HandedOver = true, true
	if v := Judge(Rules{}, s.History); len(v.Violations) != 1 || v.Violations[0].Promise != FewestMoves {
		t.Fatal(v.Violations)
	}
}

func TestOnlyTheMemberThatHadALaneTakenMayRegainOneLater(t *testing.T) {
	// Member 0 had the lane taken.
	for _, c := range []struct{ from, to, violations int }{{2, 0, 0}, {2, 1, 1}, {0, 0, 1}} {
		s := newStory(16)
		s.Stays[1].Member, s.Stays[2].Member = c.from, c.to
		s.regain(2, 0)
		if v := s.judge(); len(v.Violations) != c.violations {
			t.Errorf("from member %d to %d: %v", c.from, c.to, v.Violations)
		}
	}
}

func TestAMemberRegainsLanesOnlyUntilItHasItsShare(t *testing.T) {
	for _, c := range []struct{ giver, taker, violations int }{{2, 0, 0}, {1, 0, 1}, {3, 1, 0}, {3, 2, 1}} {
		s := newStory(16)
		s.Stays[1].Member, s.Stays[2].Member = 2, 0
		s.regain(c.giver, c.taker)
		if v := s.judge(); len(v.Violations) != c.violations {
			t.Errorf("from a worker with %d lanes to one with %d: %v", c.giver, c.taker, v.Violations)
		}
	}
}

// regain takes the lane from a. Long after any join, it goes from b to c, which hold so many lanes then.
func (s *story) regain(giver, taker int) {
	s.first()
	s.Tenures[0].Taken = true
	s.give("b", 2, 45, 80, 59)
	s.give("c", 3, 80, 100, 60)
	for i, worker := range append(slices.Repeat([]string{"b"}, giver-1), slices.Repeat([]string{"c"}, taker)...) {
		other := s.Tenure(Owner{Group: group, Lane: uint32(1 + i), Epoch: 1, Worker: worker})
		for offset, second := range []time.Duration{20, 70} {
			s.producer.Acknowledged(other.Lane, uint64(offset), s.log[offset])
			other.Deliver(second*time.Second, s.events(uint64(offset), uint64(offset+1)))
		}
	}
}

func TestAHostileWorkerExplainsOnlyTheMovesThatItTouches(t *testing.T) {
	for name, c := range map[string]struct {
		rogue      Stay
		violations int
	}{
		"it is the old owner":                {Stay{Worker: "b"}, 0},
		"it died as the lane was on its way": {Stay{Worker: "r", To: 58 * time.Second, Ending: Killed}, 0},
		"it died a few seconds before":       {Stay{Worker: "r", To: 56 * time.Second, Ending: Killed}, 1},
		"it died long before":                {Stay{Worker: "r", To: 30 * time.Second, Ending: Killed}, 1},
		"it stands by":                       {Stay{Worker: "r"}, 1},
	} {
		s := newStory(16)
		c.rogue.Hostile = true
		s.Stays = append(s.Stays, &c.rogue)
		s.first()
		s.give("b", 2, 45, 80, 59)
		s.give("c", 3, 80, 100, 60)
		if v := s.judge(); len(v.Violations) != c.violations {
			t.Errorf("%s: %v", name, v.Violations)
		}
	}
}

func TestAWorkerThatLeavesExplainsOthersMovesOnlyIfItHadJustJoined(t *testing.T) {
	for joined, violations := range map[time.Duration]int{58 * time.Second: 0, 55 * time.Second: 1} {
		s := newStory(16)
		s.Stays = append(s.Stays, &Stay{Worker: "r", From: joined, Sessions: []time.Duration{joined}, To: 59 * time.Second, Ending: Left})
		s.first()
		s.give("b", 2, 45, 80, 59)
		s.give("c", 3, 80, 100, 60)
		if v := s.judge(); len(v.Violations) != violations {
			t.Errorf("it joined at %v: %v", joined, v.Violations)
		}
	}
}

func TestEventsReadBackFromTheBacklogAreLateAndNotLost(t *testing.T) {
	forEachBlockSize(t, func(t *testing.T, s *story) {
		s.first()
		s.second()
		s.readBack(75, 100)
		if v := s.judge(); len(v.Violations) > 0 || v.Groups[group].Late != 20 || v.Matched != 100 {
			t.Fatalf("verdict %+v, group %+v", v, v.Groups[group])
		}
	})
}

func TestEachCheckFailsWhenItsRuleIsBroken(t *testing.T) {
	cases := []struct {
		name string
		want Promise
		tell func(*story)
	}{
		{"the last events never arrive", NothingLost, func(s *story) { s.first(); s.second() }},
		{"nothing arrives", NothingLost, func(*story) {}},
		{"the backlog lacks the last event", NothingLost, func(s *story) { s.first(); s.second(); s.readBack(80, 99) }},
		{"the backlog starts past what was delivered", NothingLost, func(s *story) { s.first(); s.second(); s.readBack(81, 100) }},
		{"only an earlier reader saw them", NothingLost, func(s *story) { s.first(); s.Tenure(Owner{}).Deliver(0, s.events(0, 100)) }},
		{"the backlog has a forgery", TrueContent, func(s *story) { s.first(); s.second(); s.log[90]++; s.readBack(75, 100) }},
		{"one event is forged", TrueContent, func(s *story) { s.log[50]++; s.all() }},
		{"two events are swapped", TrueContent, func(s *story) { s.log[3], s.log[4] = s.log[4], s.log[3]; s.all() }},
		{"only the killed owner got a forgery", OneOrder, func(s *story) { s.log[59]++; s.first(); s.log[59]--; s.second(); s.third() }},
		{"only the redelivery is forged", OneOrder, func(s *story) { s.first(); s.log[45]++; s.second(); s.third() }},
		{"a retried call has other events", OneOrder, func(s *story) { s.all(); s.log[99]++; s.Tenures[2].Deliver(0, s.events(95, 100)) }},
		{"a handler's events skip an offset", OneOrder, func(s *story) { s.first(); s.Tenures[0].Deliver(0, s.events(61, 62)) }},
		{"a retry is stored twice", OneOrder, func(s *story) { s.log = append(s.log, s.log[99]); s.all() }},
		{"two events share an offset", OneOrder, func(s *story) { s.Producer("q").Acknowledged(0, 5, 7); s.all() }},
		{"a producer's events change places", OneOrder, func(s *story) { s.producer.Acknowledged(1, 1, 7); s.producer.Acknowledged(1, 0, 8) }},
		{"two workers own one epoch", OneOwner, func(s *story) { s.first(); s.give("b", 1, 45, 100, 11) }},
		{"an epoch falls", OneOwner, func(s *story) { s.all(); s.Committed(Commit{group, 0, 2, 45}); s.Committed(Commit{group, 0, 1, 45}) }},
		{"a new owner skips events", SafeCommits, func(s *story) { s.first(); s.give("b", 2, 61, 100, 11) }},
		{"a new owner starts before the last one did", SafeCommits, func(s *story) { s.first(); s.second(); s.give("c", 3, 40, 100, 20) }},
		{"a new owner starts before the commit", SafeCommits, func(s *story) { s.all(); s.Committed(Commit{group, 0, 1, 50}) }},
		{"a commit moves back", SafeCommits, func(s *story) { s.all(); s.Committed(Commit{group, 0, 3, 90}); s.Committed(Commit{group, 0, 3, 85}) }},
		{"a commit passes what was delivered", SafeCommits, func(s *story) { s.all(); s.Committed(Commit{group, 0, 3, 101}) }},
		{"a lane moves for no reason", FewestMoves, func(s *story) { s.first(); s.give("b", 2, 45, 80, 59); s.give("c", 3, 80, 100, 60) }},
		{"an orderly handoff repeats events", FewestMoves, func(s *story) { s.first(); s.second(); s.give("c", 3, 75, 100, 20) }},
		{"a refused event is delivered", RefusedIsFinal, func(s *story) { s.log = append(s.log, 7); s.producer.Refused(7); s.all() }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			forEachBlockSize(t, func(t *testing.T, s *story) {
				c.tell(s)
				got := s.judge().Violations
				if !slices.ContainsFunc(got, func(v Violation) bool { return v.Promise == c.want }) {
					t.Fatalf("want a violation of %s, got %v", c.want, got)
				}
			})
		})
	}
}

func TestResultsMustBeTheEventsOnceEachAndInOrder(t *testing.T) {
	for name, spoil := range map[string]func([]Content){
		"doubled": func(log []Content) { copy(log[51:], log[50:]) },
		"lost":    func(log []Content) { copy(log[50:], log[51:]) },
		"swapped": func(log []Content) { log[50], log[51] = log[51], log[50] },
	} {
		forEachBlockSize(t, func(t *testing.T, s *story) {
			s.all()
			spoil(s.log)
			s.Tenure(Owner{Group: "next", Epoch: 1, Worker: "d"}).Deliver(0, s.events(0, 100))
			if v := Judge(Rules{Downstream: []string{"next"}}, s.History); !slices.ContainsFunc(v.Violations, func(v Violation) bool { return v.Promise == EmittedOnce }) {
				t.Errorf("with a result %s: %v", name, v.Violations)
			}
		})
	}
}
