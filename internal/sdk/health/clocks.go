package health

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// maxSkew is how far clocks may differ, beyond what a round trip leaves unknown.
const maxSkew = time.Second

// MiddleClock takes how far each broker that answered is ahead. With a quorum of answers
// the result lies between two honest clocks; with fewer it is taken to be 0.
func MiddleClock(ahead []time.Duration, needed int) time.Duration {
	if len(ahead) < max(needed, 1) {
		return 0
	}
	return quorum.Median(ahead)
}

func (s *Report) clockAhead() time.Duration {
	var ahead []time.Duration
	for _, b := range s.Brokers {
		if !b.down() {
			ahead = append(ahead, time.Duration(b.ClockAhead))
		}
	}
	return MiddleClock(ahead, s.Quorum)
}

// judgeClocks names wrong clocks. They leave a broker sound, since it still votes.
func (s *Report) judgeClocks() {
	middle, early := s.clockAhead(), 0
	var answered []Broker
	for _, b := range s.Brokers {
		if b.down() {
			continue
		}
		answered = append(answered, b)
		if time.Unix(0, b.ExecutedTime).Sub(b.middleClock(middle)) > maxBehind {
			early++
		}
	}
	if len(answered) < s.Quorum {
		return
	}
	// With no other clock to ask, it cannot be told whether this machine is the wrong one.
	if middle.Abs() > maxBehind {
		s.complain(ProblemClock, "", "most brokers' clocks are %s this machine's: run NTP on whichever are wrong", offBy(middle))
	}
	if early >= s.witnesses {
		s.complain(ProblemClock, "", "block time is ahead of the brokers' clocks: it comes back once %d of them agree, or under the first rules after tallylog cluster upgrade", s.Quorum)
	}
	agreeing := len(answered)
	for _, b := range answered {
		if ahead := time.Duration(b.ClockAhead) - middle; ahead.Abs()-time.Duration(b.RoundTrip)/2 > maxSkew {
			s.complain(ProblemClock, b.Member, "its clock is %s the brokers' middle clock: run NTP", offBy(ahead))
			agreeing--
		}
	}
	if voters := s.Quorum + s.Faulty; agreeing < len(answered) && 2*agreeing <= voters {
		s.complain(ProblemClock, "", "only %d of %d brokers are up with clocks that agree, so after an outage appends wait: run NTP, or start another broker", agreeing, voters)
	}
}

// middleClock is what the brokers' middle clock read when this broker answered. Going by
// each answer's own moment, a liar that answers late ages nobody else's.
func (b *Broker) middleClock(middle time.Duration) time.Time {
	return time.Unix(0, b.Clock).Add(-time.Duration(b.ClockAhead)).Add(middle)
}

func offBy(ahead time.Duration) string {
	if ahead < 0 {
		return ahead.Abs().Round(time.Second).String() + " behind"
	}
	return ahead.Round(time.Second).String() + " ahead of"
}
