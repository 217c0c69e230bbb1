package stall

import "slices"

// A member with at most one late lane for each fewLanes of the group's has few.
const fewLanes = 64

// survey is what one review finds of the group as a whole. No f members can bend any of it in their favour.
type survey struct {
	Review
	members              []tally
	workers              map[uint64]tally
	lateWorkers, stopped int // those that are late with most of their lanes, and those that have halted
	present, few         int // members with workers, and lanes

	usualPace uint64 // the moving sum of a lane's commits, at a member that has f others below it
	// usualLoad is that of the middle lane, kept between the usual pace and a small part of it, for when no events come.
	usualLoad uint64
	// working says that most lanes of such a member have lately advanced. Otherwise no pace can be asked of anyone.
	working bool
	// sharedUntil is the age up to which lateness is nobody's fault, or 0.
	sharedUntil int64
	// sharedPart is the most of a member's lanes that it covers, in thousandths.
	sharedPart int
}

// tally counts the lanes of a member or a worker.
type tally struct {
	lanes, late int
	advancedAt  int64 // the latest of those that are late
	// active ones have had events and a moment with their member. Of those, some are behind, and some stand still.
	active, behind, still int
	progress, pace, load  uint64
	oldest                int64 // of those behind
	slow                  int   // those behind that are not busy, since anyone who may write can flood a few
	swamped               bool  // some late one is busy
}

// partBehind is in thousandths.
func (t tally) partBehind() int { return 1000 * t.behind / max(t.active, 1) }

func (r Review) survey(lanes []Lane) *survey {
	s := &survey{Review: r, members: make([]tally, len(r.Members)), workers: map[uint64]tally{}, few: max(1, len(lanes)/fewLanes)}
	for i := range lanes {
		if l := &lanes[i]; l.Worker != 0 {
			s.members[l.Member], s.workers[l.Worker] = r.count(s.members[l.Member], l), r.count(s.workers[l.Worker], l)
		}
	}
	for _, w := range s.workers {
		if 2*w.late > w.lanes {
			s.lateWorkers++
		}
		if r.halted(w) {
			s.stopped++
		}
	}
	s.findPace()
	s.usualLoad = min(max(middleLoad(lanes), s.usualPace/slowPace), s.usualPace)
	for i := range lanes {
		switch l := &lanes[i]; {
		case l.Worker == 0 || !r.late(l):
		case s.busy(l):
			w := s.workers[l.Worker]
			w.swamped = true
			s.workers[l.Worker] = w
		case r.behind(l):
			s.members[l.Member].slow++
		}
	}
	s.findShared()
	return s
}

func (r Review) count(t tally, l *Lane) tally {
	t.lanes, t.progress, t.pace, t.load = t.lanes+1, t.progress+l.Progress, t.pace+l.pace(), t.load+l.Load
	if r.late(l) {
		t.late, t.advancedAt = t.late+1, max(t.advancedAt, l.Clock.AdvancedAt)
	}
	if l.Backlog == 0 && l.Progress == 0 || r.Now-l.MemberSince < r.StallAge/2 {
		return t
	}
	t.active++
	if r.behind(l) {
		t.behind, t.oldest = t.behind+1, max(t.oldest, l.Age)
		if min(l.Age, r.Now-l.Clock.AdvancedAt) >= r.StallAge/2 {
			t.still++
		}
	}
	return t
}

// behind reports whether a lane's lateness says something of its member. Anyone can pass a late lane on.
func (r Review) behind(l *Lane) bool {
	return r.late(l) && r.Now-l.MemberSince >= r.StallAge/2 && (l.Turns == 0 || l.Clock.Run+r.Passed >= r.StallAge/2)
}

func (s *survey) findPace() {
	var paces []uint64
	stopped := 0
	for _, t := range s.members {
		if t.lanes > 0 {
			paces = append(paces, t.progress/uint64(t.lanes))
		}
		if 2*t.still > t.active {
			stopped++
		}
	}
	if len(paces) > 0 {
		slices.Sort(paces)
		usual := min(s.Faulty, len(paces)-1)
		s.usualPace, s.working = paces[usual], stopped <= usual
	}
}

func middleLoad(lanes []Lane) uint64 {
	loads := []uint64{0}
	for i := range lanes {
		if lanes[i].Load > 0 {
			loads = append(loads, lanes[i].Load)
		}
	}
	slices.Sort(loads)
	return loads[len(loads)/2]
}

// findShared takes lateness for nobody's fault if an honest member has it and no honest one is known to be free of it, or if nobody is.
func (s *survey) findShared() {
	var ages []int64
	var parts []int
	keepingUp, spare := 0, 0
	// A newcomer shows nothing by having no late lane, unless it was there before the late events came.
	var oldest int64
	for _, t := range s.members {
		oldest = max(oldest, t.oldest)
	}
	for member, t := range s.members {
		m := s.Members[member]
		if m.Workers > 0 {
			s.present++
		}
		switch {
		case 2*t.behind > t.active || t.slow > s.few:
			ages, parts = append(ages, t.oldest), append(parts, t.partBehind())
		case t.active > 0:
			keepingUp++
		case m.Workers > 0 && !m.HeldBack && (s.SeventhRules || s.Now-m.Since >= min(oldest, newAges*s.StallAge)):
			spare++
		}
	}
	if len(ages) > s.Faulty && keepingUp <= s.Faulty || len(ages) > 0 && keepingUp+spare == 0 {
		slices.Sort(ages)
		slices.Sort(parts)
		honest := max(0, len(ages)-1-s.Faulty)
		s.sharedUntil, s.sharedPart = 2*ages[honest]+s.StallAge, 2*parts[honest]
	}
}

// excuses reports whether a lane is late only as all are. That is no cover for one that an idle worker neglects while the others work, for one
// that is twice as late as theirs, or for a member that is behind in twice their part of its lanes. A group's only member shares it if all its workers have halted.
func (s *survey) excuses(l *Lane) bool {
	if s.alone(l) {
		return s.stopped >= s.Members[l.Member].Workers
	}
	asOthers := l.Age <= s.sharedUntil && (s.members[l.Member].partBehind() <= s.sharedPart || s.hasFew(l))
	return asOthers && (!s.working || !s.neglected(l) || s.toils(s.workers[l.Worker]))
}

// toils reports whether a worker does a fair part of the usual work. Many go through a backlog lane by lane.
func (s *survey) toils(w tally) bool { return w.pace > s.usualPace*uint64(w.lanes)/slowPace }
