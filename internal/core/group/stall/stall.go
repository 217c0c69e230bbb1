// Package stall decides which lanes of a group their owners have let fall behind. It is pure, and is part of
// execution from the seventh rules. The argument is in journal/decisions/offered-stalls.md.
//
// Each late lane has a clock, which runs as the lane gets older in its member's hands. At the stall age the lane is
// asked back, and it is taken only if its owner lets the notice run out. The clock runs back while sources withhold
// the lane's next event, and while its owner does its part in a backlog that is nobody's fault.
//
// The caller passes every lane to Judge once a review, calls Pass when one goes to another member, and stores their clocks.
package stall

import "github.com/tallyway/tallylog/internal/format/wire"

const (
	// SumDecay is the part of a moving sum that it loses at each review.
	SumDecay = 8
	// SumScale keeps a single event from rounding to nothing in such a sum.
	SumScale = 256

	// patience is how many stall ages an owner has with a lane that stays as late as it is, whose offer is in doubt,
	// or that waits behind its others in a backlog.
	patience = 8
	// excusedAges bounds all excuses together, for lateness that most members do not share.
	excusedAges = 2 * patience
	// hungAges is how many a worker has that has halted, if it can harm only its own member.
	hungAges = 2
	// A member shows nothing by having no late lane until it has had a worker for newAges.
	newAges = 2
	// A backlog may take catchUpAges times as long as it has lasted for others.
	catchUpAges = 4
	// A lane that gets under one part in slowPace of the usual work is neglected.
	slowPace = 8
	// The owner of a stalled lane has from one part in noticeParts of the stall age to all but one.
	noticeParts = 5
	// maxTaken bounds the doubling of a limit.
	maxTaken = 10
)

// Notice is how long the owner of a stalled lane has to finish its call, and hand the lane over with its last commit.
func Notice(g *wire.Group) int64 {
	return min(g.GetStallAge()*7/10, g.GetHandoffDeadline())
}

// Decay ages a moving sum by one review.
func Decay(sum uint64) uint64 { return sum - (sum+SumDecay-1)/SumDecay }

// Offer is what sources have done with a lane's first uncommitted event.
type Offer uint8

const (
	// Offered means that f+1 honest sources have sent it, or would if they were asked.
	Offered Offer = iota
	// Doubtful means that some source withholds it, and that others may be too busy to take its place.
	Doubtful
	// Withheld means that f+1 sources do, so one of them is honest.
	Withheld
)

func (o Offer) String() string { return [...]string{"offered", "in doubt", "withheld"}[o] }

// Review is what holds for all the lanes of a group. Its times are elapsed ones.
type Review struct {
	Now, Passed, Period int64 // Passed is since the last review, and Period the least that it can be
	StallAge, Notice    int64
	Faulty              int // how many members may be hostile
	Members             []Member
	// AfterOutage says that the cluster has lately stood still, so that any lane may have a backlog.
	AfterOutage bool
	// SeventhRules says that those are in force, and not later ones.
	SeventhRules bool
}

// Member is one that may have workers.
type Member struct {
	Workers  int   // that are staying
	Since    int64 // when the first of them joined
	HeldBack bool
}

// Lane is one lane's figures.
type Lane struct {
	// Clock is nil unless the lane is late, or has a backlog. Judge replaces or changes it.
	Clock *wire.StallClock

	Worker                   uint64 // 0 for none
	Member                   int
	WorkerSince, MemberSince int64
	AdvancedAt               int64 // 0 if that is not known
	Vacant                   bool  // it has no worker, and did not lose one just now
	Limited                  bool  // its worker has fallen behind before, and has yet to regain its share
	Asked                    bool  // back already, for stalling
	Turns                    int   // how many members have had it since one let it slip
	Fresh                    bool  // its worker has yet to advance it
	Offer                    Offer

	// Age is that of its oldest uncommitted event. Lag also counts the time for which no owner could have had it.
	Age, Lag           int64
	Backlog            uint64 // its uncommitted events
	Arrived, Committed uint64 // since the last review
	Load, Progress     uint64 // moving sums of the events appended and committed
}

// pace is like Progress, but leaves out what was committed before the lane was late, or by another member.
func (l *Lane) pace() uint64 {
	if l.Clock == nil {
		return l.Progress
	}
	return l.Clock.Done * SumScale * SumDecay / l.Clock.Reviews
}

// Finding is what a review makes of a lane.
type Finding uint8

// The clock of a Slipping lane is at half the stall age or more, and that of a Late one is not.
const (
	OnTime Finding = iota
	Shared         // it is late as most lanes are, and gets its part of the work
	Late
	Slipping
	Queued // it has long waited behind its worker's other lanes, while other members have caught up
	Stalled
)

// Verdict is for one lane.
type Verdict struct {
	Finding Finding
	// Innocent says that any owner might have been as late.
	Innocent bool
	// Few says that its member has at most one late lane in 64 of the group's, as after one slow call or one dead worker.
	Few bool
	// Notice is how long the owner of a stalled lane has to hand it over.
	Notice int64
	// Halted says that its worker is late with most of its lanes, and advances none of those.
	Halted bool
}

// Judge moves the lanes' clocks, and returns a verdict for each.
func (r Review) Judge(lanes []Lane) []Verdict {
	verdicts := make([]Verdict, len(lanes))
	anyLate := false
	for i := range lanes {
		r.wind(&lanes[i])
		anyLate = anyLate || r.late(&lanes[i])
	}
	if !anyLate {
		return verdicts
	}
	s, judge := r.survey(lanes), (*survey).judge
	if r.SeventhRules {
		judge = (*survey).judgeUnderSeventhRules
	}
	for i := range lanes {
		if l := &lanes[i]; r.late(l) {
			verdicts[i] = judge(s, l)
			l.Clock.Age = l.Age
		}
	}
	return verdicts
}

// Pass is for a lane that goes to another member. If its last one used over half the stall age, that one's turn
// is spent, and the next has as long to catch up in. So a lane that is passed on early brings its members no new time.
func Pass(clock *wire.StallClock, stallAge int64, seventhRules bool) (spent bool) {
	used := clock.Run
	clock.Run, clock.Done, clock.Reviews = max(0, min(used, stallAge-used)), 0, 0
	if spent = used >= stallAge/2; spent && !seventhRules {
		clock.LastTurn = used - clock.Run
	}
	return spent
}

// Take counts a taking toward the lane's being too hard for anyone.
func Take(clock *wire.StallClock) { clock.Taken++ }

// late leaves a margin below the stall age, so that when every worker stops at once most lanes are late before the first is stalled.
func (r Review) late(l *Lane) bool { return l.Age >= r.StallAge/2 }

// wind starts the clock of a lane that has become late, and ends that of one which has caught up.
func (r Review) wind(l *Lane) {
	c := l.Clock
	if c != nil && !r.late(l) && (c.Age >= r.StallAge/2 || c.BacklogUntil <= r.Now) && l.Lag < r.StallAge/2 {
		c = nil
	}
	unowned := l.Vacant && l.Lag >= r.StallAge/2
	if c == nil && (r.late(l) || unowned) {
		before := max(0, min(l.Age-r.Passed, r.StallAge/2))
		c = &wire.StallClock{Run: before, Age: max(0, l.Age-r.Passed), AdvancedAt: r.Now - l.Age}
		if !r.SeventhRules {
			c.AdvancedAt = max(c.AdvancedAt, l.AdvancedAt)
		}
	}
	if l.Clock = c; c == nil {
		return
	}
	c.Done, c.Reviews = Decay(c.Done)+SumScale*l.Committed, Decay(c.Reviews)+SumScale
	if l.Committed > 0 {
		c.AdvancedAt = r.Now
	}
	if unowned {
		c.Run, c.LastTurn = 0, 0
		r.noteBacklog(l)
	}
	if !r.late(l) {
		c.Run, c.Age = min(c.Run+r.Passed, l.Age), l.Age
	}
}

// noteBacklog is for a review at which a lane's lateness is nobody's fault.
func (r Review) noteBacklog(l *Lane) {
	l.Clock.BacklogUntil = max(l.Clock.BacklogUntil, r.Now+max(patience*r.StallAge, catchUpAges*l.Age))
}

// judge moves a late lane's clock.
func (s *survey) judge(l *Lane) Verdict {
	if l.Worker == 0 {
		return Verdict{Finding: Late}
	}
	c, alone, shared := l.Clock, s.alone(l), s.excuses(l)
	slip := min(l.Age-c.Age+s.Passed/patience, s.Passed)
	if shared {
		slip = -s.Passed
	}
	// Age is coarse in a long backlog, so that one may double.
	c.Unshared = min(max(c.Unshared+slip, 0), l.Age)
	excusable := alone || c.Unshared < max(excusedAges*s.StallAge, l.Age/2)
	inBacklog := excusable && (alone || s.AfterOutage || s.Now < c.BacklogUntil)
	gains := inBacklog && s.gains(l)
	queued := inBacklog && !gains && s.workerGains(l) // many go through a backlog lane by lane
	switch {
	case shared || excusable && l.Offer == Withheld:
		s.noteBacklog(l)
		c.Run, c.LastTurn = c.Run-s.Passed, 0
	case gains || queued && alone:
		c.Run -= s.Passed
	case queued || excusable && l.Offer == Doubtful:
		c.Run += s.Passed / patience
	default:
		c.Run += slip
	}
	c.Run = min(max(c.Run, 0), l.Age)

	ask, notice := s.turn(l)
	v := Verdict{Finding: Late, Innocent: s.innocent(l), Few: s.hasFew(l), Notice: notice, Halted: s.halted(s.workers[l.Worker])}
	if v.Halted { // a call that has outlasted the stall age has had its time
		v.Notice = min(v.Notice, s.leastNotice())
	}
	switch {
	case l.Asked:
	case alone:
		if s.hangs(l) {
			v.Finding = Stalled
		}
	case shared:
		v.Finding = Shared
	case c.Run >= ask:
		v.Finding = Stalled
	case queued && s.waitedLong(l):
		v.Finding, v.Innocent = Queued, true
	case c.Run >= s.StallAge/2:
		v.Finding, v.Innocent = Slipping, v.Innocent || queued || l.startsUp() && !s.Members[l.Member].HeldBack
	}
	return v
}

// turn returns the time on a lane's clock at which it is asked back, and the notice that its owner would have now.
func (s *survey) turn(l *Lane) (ask, notice int64) {
	usual := s.limit(l) + s.Period // so that a worker that commits once a stall age may be a little late
	if s.hard(l) || s.alone(l) {
		return usual, s.Notice
	}
	call := s.StallAge/2 + s.Period // the longest that a lane stands still if its worker commits after each
	ask, end := usual, usual+s.Notice
	// A hostile member can pose as being in a long call. So if the next may be hostile too, that one has so much less.
	if s.Faulty > 1 {
		both := 2*(usual+s.leastNotice()) + s.Period
		end = min(end, both-min(l.Clock.LastTurn, end))
		ask = min(usual, max(end-min(call, s.Notice), call))
	}
	// A handoff is never called off, so a worker may spend its notice on a commit that is due: its first, or one
	// that it makes once a stall age. It loses the lane no later.
	if stood := s.standing(l); l.startsUp() || l.Turns < 2 && call <= stood && stood < usual {
		ask = end
	} else if l.Fresh {
		ask = min(usual, end)
	}
	return ask, min(max(end-l.Clock.Run, 0), s.Notice)
}

// startsUp reports whether a lane may be late only because its worker is new to it. With its defaults, Java's consumer
// takes 8 s to its first commit. If an heir had as long, two members could pass a lane on before either is asked.
func (l *Lane) startsUp() bool { return l.Fresh && l.Turns < 2 }

func (r Review) leastNotice() int64 { return r.StallAge / noticeParts }

// waitedLong reports whether a queued lane has stood for half the patience, or is about to stall. Half a stall age on its
// clock does not show that: a clock starts there, and runs while one source holds the lane up. When that one
// sends again, the worker may gain a review before the lane does.
func (s *survey) waitedLong(l *Lane) bool {
	long, run := patience*s.StallAge/2, l.Clock.Run
	return l.Offer == Offered && s.Now-l.WorkerSince >= long && (run >= s.StallAge || run >= s.StallAge/2 && s.standing(l) >= long)
}

// hard reports whether a lane has been taken from so many members that one was honest, or from all.
func (s *survey) hard(l *Lane) bool { return int(l.Clock.Taken) > min(s.Faulty, s.present-1) }

// limit lets each owner of a hard lane double its age, since someone must be left to finish it. One that
// neither is in a long call nor does as much as others has no more than patience.
func (s *survey) limit(l *Lane) int64 {
	switch {
	case !s.hard(l) || s.Members[l.Member].HeldBack:
		return s.StallAge
	case l.Clock.AdvancedAt <= l.MemberSince || s.busy(l):
		return max(s.StallAge, l.Age/2)
	}
	return min(max(s.StallAge, l.Age/2), patience*s.StallAge)
}

// alone reports whether no other member could have the lane.
func (s *survey) alone(l *Lane) bool { return s.present <= min(s.Members[l.Member].Workers, 1) }

// hangs is for a group's only member, which can harm only itself. So its lanes are taken only
// when they stand still, and a worker that advances others may be in a long call.
func (s *survey) hangs(l *Lane) bool {
	ages := int64(hungAges)
	if w := s.workers[l.Worker]; w.late < 2 && !l.Limited || !s.halted(w) {
		ages = patience
	}
	return l.Offer == Offered && l.Clock.Run >= s.StallAge && s.standing(l) >= ages*s.StallAge<<min(l.Clock.Taken, maxTaken)
}

// halted reports whether a worker is late with most of its lanes, and has advanced none of those for a stall age.
// One that goes round many lanes is always late, and has not halted.
func (r Review) halted(w tally) bool { return 2*w.late > w.lanes && r.Now-w.advancedAt >= r.StallAge }

// standing is for how long a late lane has not advanced with its worker.
func (r Review) standing(l *Lane) int64 {
	return min(l.Age, r.Now-max(l.Clock.AdvancedAt, l.WorkerSince))
}

// gains reports whether a lane gets through more than comes.
// A burst stays in a lane's moving sum, so the latest count will do too.
func (s *survey) gains(l *Lane) bool {
	return l.pace() > min(l.Load, SumScale*SumDecay*l.Arrived) && !s.neglected(l)
}

func (s *survey) workerGains(l *Lane) bool {
	w := s.workers[l.Worker]
	return w.pace > w.load+w.load/slowPace && s.toils(w)
}

// neglected reports whether a lane gets next to no work, beside both a usual lane and the rate at which its own events came.
func (s *survey) neglected(l *Lane) bool {
	came := SumScale * SumDecay * l.Backlog / uint64(max(l.Age/s.Period, 1))
	return l.pace() < min(came, s.usualPace)/slowPace
}

// busy reports whether a lane's owner would about keep up with a usual lane. Anyone who may write can flood one.
func (s *survey) busy(l *Lane) bool {
	return l.pace() > s.usualLoad-s.usualLoad/slowPace
}

// innocent covers a busy lane, the others that its worker still serves, and one of a few that others could not advance either.
func (s *survey) innocent(l *Lane) bool {
	return s.busy(l) || s.workers[l.Worker].swamped && !s.neglected(l) || l.Clock.Taken > 0 && s.hasFew(l)
}

func (s *survey) hasFew(l *Lane) bool { return s.members[l.Member].late <= s.few }
