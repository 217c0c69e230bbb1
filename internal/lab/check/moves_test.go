package check

import (
	"fmt"
	"testing"
	"time"
)

// The lane goes from a worker of member 2 to one of member 1, long after any join.
func TestOnlyLimitsOnTheirOwnMembersExplainAMoveBetweenOldWorkers(t *testing.T) {
	flapper := Stay{Member: 1, From: 20 * time.Second, To: 22 * time.Second, Ending: Killed}
	for name, c := range map[string]struct {
		extra             Stay
		count, violations int
	}{
		"the giver's member is oversized":         {Stay{Member: 2}, 40, 0},
		"it is large, in a fleet that stays even": {Stay{Member: 2}, 20, 1},
		"a third member is oversized":             {Stay{Member: 3}, 40, 1},
		"the taker's member is oversized":         {Stay{Member: 1}, 40, 0},
		"the taker's member has a rogue":          {Stay{Member: 1, Hostile: true}, 1, 0},
		"the taker's member flapped":              {flapper, 7, 0},
		"it flapped within its allowance":         {flapper, 6, 1},
	} {
		s := newStory(16)
		s.Stays[1].Member = 2
		for i := range c.count {
			extra := c.extra
			extra.Worker = fmt.Sprint("extra-", i)
			s.Stays = append(s.Stays, &extra)
		}
		s.regain(2, 0)
		if v := s.judge(); len(v.Violations) != c.violations {
			t.Errorf("%s: %v", name, v.Violations)
		}
	}
}

// Worker a's lane goes to b at 59 s, and on to c at 60 s.
func TestAWorkerMayRegainOnlyALaneThatPassedItBy(t *testing.T) {
	for name, c := range map[string]struct {
		worker     string
		second     time.Duration
		freedAt    time.Duration
		violations int
	}{
		"the taker":                      {"c", 59, 59, 0},
		"the taker, long ago":            {"c", 30, 59, 1},
		"the taker, when none was freed": {"c", 59, 11, 1},
		"another":                        {"another", 59, 59, 1},
	} {
		s := newStory(16)
		s.regain(2, 0)
		s.Tenures[1].FirstCall = c.freedAt * time.Second
		s.SeenUnheard(c.worker, c.second*time.Second)
		if v := s.judge(); len(v.Violations) != c.violations {
			t.Errorf("%s was unheard: %v", name, v.Violations)
		}
	}
}

func TestShortStaysThatAreFarApartExplainNoMove(t *testing.T) {
	s := newStory(16)
	s.Stays[1].Member = 2
	for i := range 10 {
		to := -time.Duration(i) * 20 * time.Second
		s.Stays = append(s.Stays, &Stay{Worker: fmt.Sprint("extra-", i), Member: 1, From: to - time.Second, To: to, Ending: Killed})
	}
	s.regain(2, 0)
	if v := s.judge(); len(v.Violations) != 1 {
		t.Error(v.Violations)
	}
}

func TestAnOversizedMemberWithNoMoreLanesThanTheTakersExplainsNoMove(t *testing.T) {
	s := newStory(16)
	s.Stays[1].Member = 2
	for i := range 40 {
		s.Stays = append(s.Stays, &Stay{Worker: fmt.Sprint("extra-", i), Member: 2})
	}
	s.regain(2, 2)
	if v := s.judge(); len(v.Violations) != 1 {
		t.Error(v.Violations)
	}
}

func TestAHostileMemberThatKeepsFlappingExplainsNoMoveBetweenOthers(t *testing.T) {
	for since, violations := range map[time.Duration]int{55 * time.Second: 0, 30 * time.Second: 1} {
		s := newStory(16)
		for from := since; from < 70*time.Second; from += time.Second {
			s.Stays = append(s.Stays, &Stay{Worker: fmt.Sprint("rogue-", from), Member: 6, From: from, To: from + time.Second, Ending: Killed, Hostile: true})
		}
		s.first()
		s.give("b", 2, 45, 80, 59)
		s.give("c", 3, 80, 100, 60)
		if v := s.judge(); len(v.Violations) != violations {
			t.Errorf("flapping since %v: %v", since, v.Violations)
		}
	}
}

func TestAnOverdueLaneExplainsOneMoveFromItsNewOwner(t *testing.T) {
	for name, c := range map[string]struct {
		waited            time.Duration
		moves, violations int
	}{
		"one move":             {8 * time.Second, 1, 0},
		"two moves":            {8 * time.Second, 2, 1},
		"a lane that is fresh": {time.Second, 1, 1},
	} {
		s := newStory(16)
		deliver := func(worker string, lane uint32, epoch, offset uint64, at, sent time.Duration) {
			s.producer.Acknowledged(lane, offset, s.log[offset])
			s.Tenure(Owner{Group: group, Lane: lane, Epoch: epoch, Worker: worker}).Deliver(at, []Event{{Offset: offset, Content: s.log[offset], Sent: sent}})
		}
		s.all()
		deliver("b", 1, 3, 0, 58*time.Second, 58*time.Second-c.waited)
		for lane := range uint32(c.moves) {
			deliver("b", 2+lane, 1, 0, 59*time.Second, 59*time.Second)
			deliver("c", 2+lane, 2, 1, time.Minute, time.Minute)
		}
		if v := s.judge(); len(v.Violations) != c.violations {
			t.Errorf("%s: %v", name, v.Violations)
		}
	}
}

// The lane goes from b to c, long after any join. Both are of member 1, which lost no lane.
func TestAPenaltyExplainsOnlyTheMovesThatEvenItsMembersCounts(t *testing.T) {
	for name, c := range map[string]struct {
		seen                         Penalty
		rogue                        bool
		taker, violations, penalised int
	}{
		"a healthy member":       {Penalty{group, 1, 58 * time.Second}, false, 0, 0, 1},
		"a member with a rogue":  {Penalty{group, 1, 58 * time.Second}, true, 0, 0, 0},
		"the counts were even":   {Penalty{group, 1, 58 * time.Second}, false, 1, 1, 0},
		"the penalty is old":     {Penalty{group, 1, 30 * time.Second}, false, 0, 1, 0},
		"it came after the move": {Penalty{group, 1, 61 * time.Second}, false, 0, 1, 0},
		"another member's":       {Penalty{group, 2, 58 * time.Second}, false, 0, 1, 0},
		"another group's":        {Penalty{"another", 1, 58 * time.Second}, false, 0, 1, 0},
	} {
		s := newStory(16)
		s.Stays[1].Member = 1
		s.Stays = append(s.Stays, &Stay{Worker: "extra", Member: 1, Hostile: c.rogue})
		s.regain(2, c.taker)
		s.SeenHeldBack(c.seen)
		if v := s.judge(); len(v.Violations) != c.violations || v.Penalised != c.penalised {
			t.Errorf("%s: %d penalised, and %v", name, v.Penalised, v.Violations)
		}
	}
}

// A newcomer draws fewer lanes than any of their owners had. Here each owner had one.
func TestAWorkerThatLeavesJustAfterJoiningExplainsNoMoreMovesThanItsShare(t *testing.T) {
	s := newStory(16)
	s.all()
	s.Stays = append(s.Stays, &Stay{Worker: "r", From: 58 * time.Second, Sessions: []time.Duration{58 * time.Second}, To: 59 * time.Second, Ending: Left})
	for lane := uint32(1); lane <= 3; lane++ {
		for i := range uint64(2) {
			s.producer.Acknowledged(lane, i, s.log[i])
			owner := Owner{Group: group, Lane: lane, Epoch: 1 + i, Worker: fmt.Sprint("extra-", lane, i)}
			s.Tenure(owner).Deliver(time.Duration(59+i)*time.Second, s.events(i, i+1))
		}
	}
	if v := s.judge(); len(v.Violations) != 2 {
		t.Error(v.Violations)
	}
}
