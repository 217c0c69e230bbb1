package worker

import (
	"slices"
	"time"
)

// A user that pulls its events shows no calls. It may read far ahead, finish only every few seconds, or pause
// a lane, and none of that is slowness. So it is judged only when it finishes some, by the age of those that it leaves.

// verified says that a lane had its events below an offset by some time.
type verified struct {
	end uint64
	at  time.Time
}

// pulled is a lane's part in that.
type pulled struct {
	done  uint64     // at the last measurement
	marks []verified // above that, oldest first
}

// StateSpeed lets the group move lanes away from a user that finishes events more slowly than they come.
func (h *Holder) StateSpeed() {
	g := &gauge{}
	h.keepPace(g, g.measurePulled)
}

func (g *gauge) measurePulled(now time.Time, held []*Lane) []*laneGauge {
	var s sample
	waiting := false
	for _, l := range held {
		p := &l.pulled
		p.marks = slices.DeleteFunc(p.marks, func(m verified) bool { return m.end <= l.done })
		if finished := l.done - max(p.done, l.From); finished > 0 {
			s.calls, s.weight, p.done = s.calls+1, s.weight+float64(finished), l.done
			if len(p.marks) > 0 {
				wait := now.Sub(p.marks[0].at)
				if s.waits += min(wait, latePeriods*g.period); wait > g.tolerated() {
					s.delayed++
				}
			}
		}
		// Dropping the oldest mark leaves its events late.
		if end := l.session.fetcher.Standing(l.strand).Verified; end > l.done {
			p.marks, waiting = append(p.marks[max(0, len(p.marks)-latePeriods-1):], verified{end, now}), true
		}
	}
	g.open, g.periods = g.open+g.period, g.periods+1
	if s.calls > 0 {
		// One sample may follow a pause, such as a Kafka client's rebalance. Those clients go lane by lane, so one lane shows it.
		g.behind = s.delayed > 0 && g.previous.delayed > 0
		s.busy, g.open = g.open, 0
		g.estimate(s)
		g.unproven = !g.behind && !g.wary()
	}
	if !waiting {
		g.open, g.behind = 0, false
	}
	return nil
}
