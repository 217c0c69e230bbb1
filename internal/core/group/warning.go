package group

import "github.com/tallyway/tallylog/internal/core/group/stall"

// A lane's clock runs while its worker could have had its events by asking. A worker asks few brokers, and cannot
// tell its own trouble from a backlog that all share. So it is warned once a clock is half run, and can then ask all.

// warningLasts keeps an assignment from changing at each review, since a worker needs f+1 brokers to show it the same one.
const warningLasts = 2 * reviewPeriod

// reviewWarnings takes the verdict on each lane.
func reviewWarnings(g *group, env Env, verdicts []stall.Verdict) {
	for number, v := range verdicts {
		if v.Finding != stall.Slipping {
			continue
		}
		owner := g.session(g.Lanes[number].Owner)
		if owner.WarnedUntil == 0 {
			g.touch(owner.Id)
		}
		owner.WarnedUntil = env.Elapsed + warningLasts
	}
	for _, w := range g.Workers {
		if w.WarnedUntil != 0 && w.WarnedUntil <= env.Elapsed {
			w.WarnedUntil = 0
			g.touch(w.Id)
		}
	}
}
