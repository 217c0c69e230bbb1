package stall

// judgeUnderSeventhRules is frozen with all that it calls, since blocks of those rules are executed again.
func (s *survey) judgeUnderSeventhRules(l *Lane) Verdict {
	c := l.Clock
	shared, inBacklog := s.excuses(l), s.AfterOutage || s.Now < c.BacklogUntil
	if s.alone(l) {
		shared = s.lateWorkers >= s.Members[l.Member].Workers
	}
	// A lane is queued if only its worker's others gain. Many go through a backlog lane by lane.
	gains := inBacklog && s.gains(l)
	queued := inBacklog && !gains && s.workerGains(l)
	excused := queued && (s.AfterOutage || s.alone(l)) && !s.passedOver(l)
	switch {
	case l.Worker == 0:
		return Verdict{Finding: Late}
	case shared || l.Offer == Withheld:
		s.noteBacklog(l)
		c.Run -= s.Passed
	case gains || excused:
		c.Run -= s.Passed
	case queued || l.Offer == Doubtful:
		c.Run += s.Passed / patience
	default:
		c.Run += min(l.Age-c.Age+s.Passed/patience, s.Passed)
	}
	c.Run = min(max(c.Run, 0), l.Age)

	v := Verdict{Finding: Late, Innocent: s.innocent(l), Few: s.hasFew(l), Notice: s.leastNotice()}
	over := c.Run - s.limit(l) - s.Period // so that a worker that commits once a stall age may be a little late
	switch {
	case l.Asked:
	case s.alone(l):
		if s.mostlyStill(l) {
			v.Finding = Stalled
		}
	case shared:
		v.Finding = Shared
	case over >= 0 && !s.inherited(l):
		v.Finding = Stalled
	case over >= v.Notice: // a handoff is never called off, so it had the grace to catch up in
		v.Finding, v.Notice = Stalled, 0
	case queued && !excused && s.waitedLong(l):
		v.Finding, v.Innocent = Queued, true
	case c.Run >= s.StallAge/2:
		v.Finding, v.Innocent = Slipping, v.Innocent || queued
	}
	return v
}

// inherited reports whether a lane's worker got it from a colleague, with its clock already running.
func (s *survey) inherited(l *Lane) bool {
	return l.WorkerSince > l.MemberSince && s.Now-l.WorkerSince < l.Clock.Run
}

// mostlyStill is for a group's only member, which can harm only itself. So its lanes are taken only
// when they stand still, and a worker that advances most of its others may be in a long call.
func (s *survey) mostlyStill(l *Lane) bool {
	ages := int64(hungAges)
	if w := s.workers[l.Worker]; w.still < 2 && !l.Limited || 2*w.still <= w.active {
		ages = patience
	}
	return l.Offer == Offered && l.Clock.Run >= s.StallAge && s.standing(l) >= ages*s.StallAge<<min(l.Clock.Taken, maxTaken)
}

// passedOver reports whether a lane stands still while its worker advances most of its late ones.
// That worker does not go lane by lane, so this one's call may hang.
func (s *survey) passedOver(l *Lane) bool {
	w := s.workers[l.Worker]
	return s.standing(l) >= s.StallAge && 2*w.still < w.behind
}
