package tallylog

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxSkew is how far clocks may differ, beyond what a round trip leaves unknown.
const maxSkew = time.Second

// judgeClocks names wrong clocks. They leave a broker sound: no promise depends on one.
func (s *Status) judgeClocks(answers []*wire.BrokerStatus) {
	middle, early := s.ClockAhead(), 0
	var answered []BrokerStatus
	for id, b := range s.Brokers {
		if b.State == Unreachable {
			continue
		}
		answered = append(answered, b)
		if time.Unix(0, answers[id].ExecutedTime).Sub(b.middleClock(answers[id], middle)) > maxBehind {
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
	for _, b := range answered {
		if ahead := b.ClockAhead.Duration - middle; ahead.Abs()-b.RoundTrip.Duration/2 > maxSkew {
			s.complain(ProblemClock, b.Member, "its clock is %s the brokers' middle clock: run NTP", offBy(ahead))
		}
	}
}

// middleClock is what the brokers' middle clock read when this broker answered. Going by
// each answer's own moment, a liar that answers late ages nobody else's.
func (b *BrokerStatus) middleClock(answer *wire.BrokerStatus, middle time.Duration) time.Time {
	return time.Unix(0, answer.Clock).Add(-b.ClockAhead.Duration).Add(middle)
}

func offBy(ahead time.Duration) string {
	if ahead < 0 {
		return ahead.Abs().Round(time.Second).String() + " behind"
	}
	return ahead.Round(time.Second).String() + " ahead of"
}
