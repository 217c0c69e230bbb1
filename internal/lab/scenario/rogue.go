package scenario

import (
	"cmp"
	"slices"
)

// Habit is what a rogue worker does with its lanes.
type Habit string

// Idle never returns from a call. Drip handles two events a second in each lane.
const (
	Idle Habit = "idle"
	Drip Habit = "drip"
)

// Rogues are hostile workers of one member, which all join a group at the time At.
type Rogues struct {
	Member  int      `toml:"member"`
	Workers int      `toml:"workers"`
	Habit   Habit    `toml:"habit"`
	At      Duration `toml:"at"`
	// Stay, if set, makes them flap: each is killed so long after it starts, and another joins.
	Stay Duration `toml:"stay"`
}

// honestMembers lists the members that do not flood, and have no rogues in a group.
func (s *Scenario) honestMembers(g *Group) (members []int) {
	for member := range cmp.Or(s.Cluster.Readers, s.Cluster.Brokers) {
		if !s.floods(member) && !slices.ContainsFunc(g.Rogues, func(r Rogues) bool { return r.Member == member }) {
			members = append(members, member)
		}
	}
	return members
}

func (s *Scenario) validateRogues(r *rules, g *Group) {
	r.need(len(s.honestMembers(g)) > 0, "group %s: some member must have no rogues and no flood", g.Name)
	for _, rogues := range g.Rogues {
		r.need(rogues.Member >= 0 && rogues.Member < s.Cluster.Brokers, "rogues: there is no member %d", rogues.Member)
		r.need(rogues.Habit == Idle || rogues.Habit == Drip, "rogues: habit must be idle or drip, not %q", rogues.Habit)
		r.need(rogues.Workers > 0 && rogues.Stay.Duration >= 0, "rogues need workers, and stay cannot be negative")
	}
}
