package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// maxStep bounds what one block adds to elapsed time, so that an outage expires nothing.
	// Block time never falls by less: it stands still instead.
	maxStep = time.Second
	// maxLead bounds how far f+1 calendars can take block time from what a quorum's allow.
	maxLead = time.Second
	// settleAfter is how long block time must stay ahead before settled time jumps to it.
	settleAfter = 24 * time.Hour
)

// clock is the cluster's time as of one block. The fields that Decided has too are explained there.
type clock struct {
	time, elapsed, steady int64
	settled               int64 // may be past time
	agreedAt              int64 // elapsed time at which settled last was time
	// Calendars from before a correction cannot undo it, or a leader could replay them.
	roseAt, fellAt uint64
	lead           int64 // the part of time that rests on only f+1 calendars; it may be negative
	began          int64 // the first block's time, or 0 if that is not known
}

func (c clock) withoutLead() clock {
	c.time, c.lead = c.time-c.lead, 0
	return c
}

// started reports whether the next block's time comes from brokers' stopwatches.
func (s *State) started() bool { return s.height > 0 && !s.firstRules() }

// clockAfter returns the clock of a next block with these reports, or false if they come
// from fewer than n-f brokers.
func (s *State) clockAfter(reports []*Report) (clock, bool) {
	reading := (*wire.Report).GetSteady
	if !s.started() {
		reading = (*wire.Report).GetClock
	}
	middle, ok := s.middle(reports, reading)
	if !ok {
		return s.clock, false
	}
	next, middle := s.withoutLead(), max(middle, s.steady)
	step := min(middle-s.steady, int64(maxStep))
	next.elapsed += step
	if !s.started() {
		next.time, next.steady, next.settled = middle, middle, middle
		return next, true
	}
	next.time, next.steady = next.time+step, s.steady+step
	s.correct(&next, reports)
	next.settled = min(max(next.time, s.settled), s.settled+2*step)
	if next.settled == next.time || next.elapsed-s.agreedAt >= int64(settleAfter) {
		next.settled, next.agreedAt = next.time, next.elapsed
	}
	if s.cluster.Rules() >= identity.SixthRules {
		s.addLead(&next, reports)
	}
	return next, true
}

// addLead moves block time to what f+1 calendars have reached. So many honest brokers had each of the block's events
// when they reported, so none is dated before it was sent, or after it is acknowledged. Leads do not add up.
func (s *State) addLead(next *clock, reports []*Report) {
	if next.fellAt > s.height {
		return
	}
	readings := highestOfEach(reports, s.fellAt, func(r *wire.Report) int64 {
		if clock := r.GetClock(); clock >= next.time-int64(maxLead) && clock-int64(maxLead) <= next.time {
			return clock
		}
		return next.time // a calendar that is far off pulls neither way
	})
	to := next.time
	if len(readings) >= s.cluster.Witnesses() {
		to = quorum.Reached(s.cluster.Witnesses(), readings)
	}
	to = max(to, s.time)
	next.time, next.lead = to, to-next.time
}

// middle returns the (f+1)-th highest of the brokers' readings, which is never past every
// honest one, or false if fewer than n-f brokers reported.
func (s *State) middle(reports []*Report, reading func(*wire.Report) int64) (int64, bool) {
	highest := highestOfEach(reports, 0, reading)
	if len(highest) < s.cluster.Quorum() {
		return 0, false
	}
	return quorum.Reached(s.cluster.Witnesses(), highest), true
}

// highestOfEach returns each broker's highest reading among the reports from a height on.
func highestOfEach(reports []*Report, from uint64, reading func(*wire.Report) int64) []int64 {
	highest, brokers := make([]int64, 0, len(reports)), make([]wire.Seat, 0, identity.MaxSeats)
	for _, r := range reports {
		switch i := slices.Index(brokers, r.Broker()); {
		case r.Body.GetHeight() < from:
		case i < 0:
			highest, brokers = append(highest, reading(r.Body)), append(brokers, r.Broker())
		default:
			highest[i] = max(highest[i], reading(r.Body))
		}
	}
	return highest
}

// correct moves block time as far as the calendars of n-f brokers all say that it must go, or f+1 are sure.
// So f liars and f wrong clocks together cannot move it that way.
func (s *State) correct(next *clock, reports []*Report) {
	last := s.withoutLead().time
	if to := max(s.earliest(reports), s.earliestOfSound(reports), s.earliestOfSure(reports)); to > next.time {
		next.time, next.roseAt = to, s.height+1
	} else if to := s.latest(reports, *next); last-to >= int64(maxStep) {
		next.time, next.fellAt = to, s.height+1
	} else {
		next.time = max(to, last)
	}
}

// earliest returns a time that n-f calendars have reached, or 0.
func (s *State) earliest(reports []*Report) int64 {
	return s.quorumReached(highestOfEach(reports, s.fellAt, (*wire.Report).GetClock))
}

// earliestOfSound is earliest without the calendars that are behind a block which their brokers have seen. Those are
// among the wrong ones, so as many fewer are needed. No leader owes this, since a liar can seem so to only some brokers.
func (s *State) earliestOfSound(reports []*Report) int64 {
	var behind []wire.Seat
	for _, r := range reports {
		if r.Body.GetHeight() >= s.height && !slices.Contains(behind, r.Broker()) && !slices.ContainsFunc(reports, func(other *Report) bool {
			return other.Broker() == r.Broker() && other.Body.GetClock() > s.withoutLead().time-int64(maxStep)
		}) {
			behind = append(behind, r.Broker())
		}
	}
	readings, needed := highestOfEach(reports, s.fellAt, (*wire.Report).GetClock), max(s.cluster.Quorum()-len(behind), s.cluster.Witnesses())
	if s.cluster.Rules() < identity.SixthRules || len(readings) < needed {
		return 0
	}
	return quorum.Reached(needed, readings)
}

// earliestOfSure returns a time that f+1 calendars have reached whose brokers are sure of them, or 0. One of those
// brokers is honest, and has compared more calendars than a block need have. No leader owes this either.
func (s *State) earliestOfSure(reports []*Report) int64 {
	sure := slices.DeleteFunc(slices.Clone(reports), func(r *Report) bool { return !r.Body.GetSureOfClock() })
	if readings := highestOfEach(sure, s.fellAt, (*wire.Report).GetClock); len(readings) >= s.cluster.Witnesses() {
		return quorum.Reached(s.cluster.Witnesses(), readings)
	}
	return 0
}

// latest returns the time of now, less what n-f calendars are behind it.
func (s *State) latest(reports []*Report, now clock) int64 {
	// A report is older than its block, which must not pass for a clock that is behind.
	return now.time - s.quorumReached(highestOfEach(reports, s.roseAt, func(r *wire.Report) int64 {
		return now.time - max(r.GetClock(), 0) - max(now.steady-r.GetSteady(), 0)
	}))
}

// quorumReached returns the highest value that n-f readings reach, and at least 0.
func (s *State) quorumReached(readings []int64) int64 {
	if len(readings) < s.cluster.Quorum() {
		return 0
	}
	return max(quorum.Reached(s.cluster.Quorum(), readings), 0)
}

// astray reports whether block time is a second or more from the calendars. It leaves out the
// next block's own step, so that a leader with more reports than a follower never sees less.
func (s *State) astray(reports []*Report) bool {
	last := s.withoutLead()
	return s.started() && max(s.earliest(reports)-last.time, last.time-s.latest(reports, last)) >= int64(maxStep)
}

// tick moves the clock to the block in hand.
func (s *State) tick(b *Block) {
	next, _ := s.clockAfter(b.Reports)
	if date, base := b.EagerDate(s.cluster), next.withoutLead().time; date > next.time && date-int64(maxLead) <= base {
		next.time, next.lead = date, date-base
	}
	if from := s.time + next.steady - s.steady; next.time < s.time || next.time-from >= int64(maxStep) {
		s.steps = s.steps.with(&wire.TimeStep{Height: b.Height, From: from, To: next.time}, s.cluster.Rules())
	}
	if secondOf(next.steady) > secondOf(s.steady) {
		s.used.expire(next.steady)
	}
	if s.clock = next; s.cluster.Rules() >= identity.SixthRules {
		s.noteBeginning()
	}
}

// noteBeginning makes the first block a step, once time has fallen. Clocks may have been ahead
// from the start, and block time has then not run through the moments before that block's.
func (s *State) noteBeginning() {
	if s.began == 0 && !s.hadFirstRules() && s.IDFloor() == 0 { // else steady time has jumped
		s.began = s.steady - s.elapsed + int64(maxStep)
	}
	if slices.ContainsFunc(s.steps, func(step *wire.TimeStep) bool { return step.GetTo() < s.began }) && s.steps[0].GetHeight() > 1 {
		s.steps = append(Steps{{Height: 1, From: 1, To: s.began}}, s.steps...)
	}
}

func (s *State) hadFirstRules() bool {
	return len(s.history) > 0 && identity.RulesOf(s.history[0].GetBefore()) == identity.FirstRules
}

// start follows the block after which stopwatches count. Steady time goes on from that
// block's time, whatever it is, so that no request outlives its remembered id.
func (s *State) start(reports []*Report) {
	s.settled, _ = s.middle(reports, (*wire.Report).GetClock)
	s.settled, s.agreedAt = max(s.settled, 0), s.elapsed
	if s.time-s.settled >= int64(maxStep) { // it jumped under the first rules
		s.steps = s.steps.with(&wire.TimeStep{Height: s.height, From: s.settled, To: s.time}, s.cluster.Rules())
	}
	for broker := range s.cluster.Seats() {
		s.voidReports(broker)
	}
}

func (c clock) settledTime() int64 { return min(c.settled, c.time) }

// StillAdmits is Cluster.Admits for the holder of a stream, session or proposal, at a
// block's settled time. It was admitted once, so a clock that goes back cannot end it.
func StillAdmits(c *identity.Cluster, holder identity.Peer, settled int64) error {
	return c.Admits(holder, max(settled, holder.NotBefore))
}

func (s *State) clockSnapshot() *wire.ClockSnapshot {
	return &wire.ClockSnapshot{
		Steady: s.steady, Settled: s.settled, AgreedAt: s.agreedAt, RoseAt: s.roseAt, FellAt: s.fellAt, Steps: s.steps,
		Lead: s.lead, Began: s.began,
	}
}

func (s *State) restoreClock(snapshot *wire.ControlSnapshot) {
	s.clock = clock{time: snapshot.GetTime(), elapsed: snapshot.GetElapsed(), steady: snapshot.GetTime(), settled: snapshot.GetTime()}
	if c := snapshot.GetClock(); c != nil {
		s.steady, s.settled, s.agreedAt, s.roseAt, s.fellAt = c.GetSteady(), c.GetSettled(), c.GetAgreedAt(), c.GetRoseAt(), c.GetFellAt()
		s.steps, s.lead, s.began = c.GetSteps(), c.GetLead(), c.GetBegan()
	}
}

// Stopwatch is one broker's guess at the next block's steady time. It is immutable, and
// its caller passes it the readings of a clock that never steps.
//
// It runs at that clock's pace, and is only ever set forward to a decided block's steady
// time, which an honest stopwatch has already shown. So nobody can make it gain. It stops
// a second past the last block, so an outage is not made up for afterwards either.
type Stopwatch struct {
	steady, limit int64
	setAt         time.Duration
	running       bool
}

// After returns the stopwatch once the state has moved.
func (w Stopwatch) After(s *State, uptime time.Duration) Stopwatch {
	next := Stopwatch{steady: s.steady, limit: s.steady + int64(maxStep), setAt: uptime, running: s.started()}
	if w.running {
		next.steady = max(next.steady, w.Read(uptime, 0))
	}
	return next
}

// Read needs the calendar only for the first block, and under the first rules.
func (w Stopwatch) Read(uptime time.Duration, calendar int64) int64 {
	if !w.running {
		return max(w.steady, calendar)
	}
	return min(w.steady+int64(max(uptime-w.setAt, 0)), w.limit)
}

// maxSteps bounds the remembered steps that may be forgotten. The smallest go first.
const maxSteps = 32

// Steps lists the blocks at which block time stepped, by rising height. Between two of
// them it never falls. It is immutable.
type Steps []*wire.TimeStep

// Steps returns those up to the last applied block.
func (s *State) Steps() Steps { return s.steps }

// RealSteps leaves out the step that stands for a jump under the first rules. That one
// makes look-ups pass over the blocks that the jump misdated.
func (s *State) RealSteps() Steps {
	if len(s.steps) > 0 && s.hadFirstRules() && s.steps[0].GetHeight() == s.history[0].GetHeight() {
		return s.steps[1:]
	}
	return s.steps
}

func (steps Steps) with(step *wire.TimeStep, rules identity.Rules) Steps {
	steps = append(slices.Clone(steps), step)
	// To forget a step forward only makes a look-up start early, but to forget a step back makes
	// it skip events. Those can all be kept, since each takes the clocks of f+1 honest brokers.
	spare := slices.DeleteFunc(slices.Clone(steps), func(s *wire.TimeStep) bool {
		return rules >= identity.FourthRules && s.GetTo() < s.GetFrom()
	})
	if len(spare) <= maxSteps {
		return steps
	}
	size := func(s *wire.TimeStep) int64 { return max(s.GetTo()-s.GetFrom(), s.GetFrom()-s.GetTo()) }
	smallest := slices.MinFunc(spare, func(a, b *wire.TimeStep) int { return cmp.Compare(size(a), size(b)) })
	return slices.DeleteFunc(steps, func(s *wire.TimeStep) bool { return s == smallest })
}

// Since returns a test of whether a block is at or after a moment. Once it holds, it holds
// for every later block, whatever clocks did.
//
// The moment is where block time first ran through it. A step that passed over it may have
// been a wrong clock's. If block time never ran through it, it is the step from nearest below.
func (steps Steps) Since(moment int64) func(height uint64, time int64) bool {
	from, until := steps.around(moment)
	return func(height uint64, time int64) bool { return height >= until || height >= from && time >= moment }
}

// around returns the heights of the steps before and after a moment.
func (steps Steps) around(moment int64) (from, until uint64) {
	began, nearest := int64(math.MinInt64), (*wire.TimeStep)(nil)
	for _, step := range steps {
		if began <= moment && moment <= step.GetFrom() {
			return from, step.GetHeight()
		}
		if step.GetFrom() < moment && step.GetFrom() > nearest.GetFrom() {
			nearest = step
		}
		from, began = step.GetHeight(), step.GetTo()
	}
	if began <= moment {
		return from, math.MaxUint64
	}
	return nearest.GetHeight(), nearest.GetHeight()
}
