package control

import (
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
	next, middle := s.clock, max(middle, s.steady)
	step := min(middle-s.steady, int64(maxStep))
	next.elapsed += step
	if !s.started() {
		next.time, next.steady, next.settled = middle, middle, middle
		return next, true
	}
	next.time, next.steady = s.time+step, s.steady+step
	s.correct(&next, reports)
	next.settled = min(max(next.time, s.settled), s.settled+2*step)
	if next.settled == next.time || next.elapsed-s.agreedAt >= int64(settleAfter) {
		next.settled, next.agreedAt = next.time, next.elapsed
	}
	return next, true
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

// correct moves block time as far as the calendars of n-f brokers all say that it must go.
// So f liars and f wrong clocks together cannot move it at all.
func (s *State) correct(next *clock, reports []*Report) {
	if to := s.earliest(reports); to > next.time {
		next.time, next.roseAt = to, s.height+1
	} else if to := s.latest(reports, *next); s.time-to >= int64(maxStep) {
		next.time, next.fellAt = to, s.height+1
	} else {
		next.time = max(to, s.time)
	}
}

// earliest returns a time that n-f calendars have reached, or 0.
func (s *State) earliest(reports []*Report) int64 {
	return s.quorumReached(highestOfEach(reports, s.fellAt, (*wire.Report).GetClock))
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
	return s.started() && max(s.earliest(reports)-s.time, s.time-s.latest(reports, s.clock)) >= int64(maxStep)
}

// tick moves the clock to the block in hand.
func (s *State) tick(b *Block) {
	next, _ := s.clockAfter(b.Reports)
	if from := s.time + next.steady - s.steady; next.time < s.time || next.time-from >= int64(maxStep) {
		s.steps = s.steps.with(&wire.TimeStep{Height: b.Height, From: from, To: next.time}, s.cluster.Rules())
	}
	if secondOf(next.steady) > secondOf(s.steady) {
		s.used.expire(next.steady)
	}
	s.clock = next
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
	}
}

func (s *State) restoreClock(snapshot *wire.ControlSnapshot) {
	s.clock = clock{time: snapshot.GetTime(), elapsed: snapshot.GetElapsed(), steady: snapshot.GetTime(), settled: snapshot.GetTime()}
	if c := snapshot.GetClock(); c != nil {
		s.steady, s.settled, s.agreedAt, s.roseAt, s.fellAt = c.GetSteady(), c.GetSettled(), c.GetAgreedAt(), c.GetRoseAt(), c.GetFellAt()
		s.steps = c.GetSteps()
	}
}
