package group

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
)

// Figures sums up one group for operators.
type Figures struct {
	Name    string
	Workers int
	// Lag is the events not yet committed, and Oldest the longest that one has waited.
	Lag    uint64
	Oldest time.Duration
	// Unowned and Troubled count lanes with no owner, and with a handler that fails. No count has the lanes that wait.
	Unowned, Troubled int
	// Late counts the lanes that are past the stall age, and Stuck those of them that have an owner.
	Late, Stuck int
	// Holding is set while it has yet to commit events that retention would remove.
	Holding bool
}

// Figures takes the offset in each lane below which retention would remove events.
func (gs *Groups) Figures(env Env, expired func(lane.ID) uint64) []Figures {
	all := make([]Figures, len(gs.groups))
	for i, g := range gs.groups {
		f := Figures{Name: g.Name, Workers: len(g.Workers)}
		stallAge := g.config(env).GetStallAge()
		for number, l := range g.Lanes {
			id := g.laneID(number)
			f.Lag += g.laneEnd(env, int(id.Number)) - l.Committed
			f.Holding = f.Holding || l.Committed < expired(id) && !finished(l) && !g.own()
			f.Oldest = max(f.Oldest, time.Duration(lag(env, l)))
			if waits(l) {
				continue
			}
			if len(l.Marks) > 0 && age(env, l) >= stallAge {
				if f.Late++; l.Owner != 0 {
					f.Stuck++
				}
			}
			if l.Owner == 0 {
				f.Unowned++
			}
			if l.Trouble != "" {
				f.Troubled++
			}
		}
		all[i] = f
	}
	return all
}
