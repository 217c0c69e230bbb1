package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// restatePeriods is how often a worker that has been behind states its pace though it has nothing to commit.
const restatePeriods = 20

func (r *Runner) keepPace() { r.Holder.keepPace(&r.gauge, r.measure) }

func (r *Runner) measure(now time.Time, held []*Lane) []*laneGauge {
	g, s := &r.gauge, r.session
	lanes := make([]*laneGauge, len(held)/(1+len(r.MoreTopics)))
	for i, l := range held[:len(lanes)] { // the first topic's strands stand for their lanes
		lanes[i] = &r.runs[l.Number].laneGauge
	}
	if 0 < r.MaxCalls && r.MaxCalls < len(lanes) {
		g.compareCosts(lanes)
	}
	if g.intake.starved && slices.ContainsFunc(held, (*Lane).Wanted) {
		g.intake.suspend(now) // their events still come, and are not counted
	} else if s.fetcher != nil {
		g.intake.measure(now, g.period, s.fetcher, s.pulse.leased())
	}
	g.measure(now, lanes, len(r.calls.line) > 0)
	return lanes
}

// keepPace measures the worker once a period. Each commit states the result, and news goes at once.
func (h *Holder) keepPace(g *gauge, measure func(time.Time, []*Lane) []*laneGauge) {
	if h.stopped {
		return
	}
	s, cluster := h.session, h.Client.Trust.Cluster()
	g.period = group.PacePeriod(cluster.Group(h.Group))
	h.Client.Loop.After(g.period, func() { h.keepPace(g, measure) })
	if s == nil {
		return
	}
	held := s.held()
	for _, l := range held {
		l.noteWait()
	}
	if s.warned {
		s.heedWarning(held, g.period)
	}
	lanes := measure(h.Client.Loop.Now(), held)
	if cluster.Rules() < identity.FifthRules {
		return
	}

	pace := &wire.Pace{Behind: g.behind}
	if g.samples > 0 && !g.unproven || g.behind {
		pace.Speed = asRate(g.speed)
	}
	if g.intake.rate > 0 {
		pace.Speed = min(cmp.Or(pace.Speed, group.MaxSpeed), asRate(g.intake.rate))
		pace.Late, pace.Behind = true, g.behind || g.intake.starved
	}
	for i, l := range lanes {
		if named := g.standsOut(held[i].Number, l); named != nil && len(pace.Lanes) < group.MaxPaceLanes {
			pace.Lanes = append(pace.Lanes, named)
		}
	}
	s.pace = pace
	if !s.stating && (isNews(pace, s.stated) || (g.behind || g.wary()) && g.periods%restatePeriods == 0) {
		s.statePace()
	}
}

// isNews reports whether the group might act otherwise on a pace than on the last one.
func isNews(pace, last *wire.Pace) bool {
	differ := func(a, b uint64) bool { return min(a, b) < max(a, b)*3/4 }
	return group.Behind(pace) != group.Behind(last) || pace.Behind != last.GetBehind() ||
		group.Behind(pace) && differ(pace.Speed, last.GetSpeed()) || pace.Late && !last.GetLate()
}

// statePace sends a commit of no lane, since one with lanes waits for vouchers, and those queue behind events.
func (s *session) statePace() {
	s.stating = true
	commit := &wire.Commit{Worker: uint64(s.id), Pace: s.paceToState()}
	s.holder.submit(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}, func(*wire.GroupResult, error) { s.stating = false })
}

// paceToState is for each commit as it is sent.
func (s *session) paceToState() []byte {
	if s.stated = s.pace; s.pace == nil {
		return nil
	}
	return wire.Encode(s.pace)
}
