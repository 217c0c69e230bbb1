package console

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// lateAge is the group's stall age, by which the commands go too. A group that has been deleted is never late.
func (c *Console) lateAge(name string) time.Duration {
	if i := slices.Index(c.groupNames(), name); i >= 0 {
		return c.cluster.Value.Groups[i].StallAge.Duration
	}
	return math.MaxInt64
}

// haltedGroup is a group with lanes that no worker handles, or whose handlers fail.
type haltedGroup struct {
	Group string              `json:"group"`
	State tallylog.GroupState `json:"state"`
	// Lanes counts those that are not finished. Of the paused ones, ByVote counts those that a vote holds, and Asked the rest, which members' requests hold.
	Lanes   int    `json:"lanes"`
	Paused  int    `json:"paused"`
	ByVote  int    `json:"by_vote"`
	Asked   int    `json:"asked"`
	Failing int    `json:"failing"`
	Lag     uint64 `json:"lag"`
}

func newHaltedGroup(name string, state tallylog.GroupState, lanes []lane) haltedGroup {
	count := func(test func(lane) bool) int {
		return quorum.Count(lanes, func(l lane) bool { return !l.Finished && test(l) })
	}
	g := haltedGroup{
		Group: name, State: state, Lanes: count(func(lane) bool { return true }),
		Paused:  count(func(l lane) bool { return l.Paused }),
		ByVote:  count(func(l lane) bool { return l.PausedByVote }),
		Asked:   count(func(l lane) bool { return l.Paused && !l.PausedByVote }),
		Failing: count(func(l lane) bool { return l.Trouble != "" }),
	}
	for _, l := range lanes {
		g.Lag += l.Lag
	}
	return g
}

// standing is how a group was when it was last described.
type standing struct {
	late   lateGroup
	halted haltedGroup
	behind *behindGroup // nil unless it is
	at     time.Time
}

// behindGroup is a group that works through a backlog.
type behindGroup struct {
	Group string `json:"group"`
	Lag   uint64 `json:"lag"`
	// These two are in events a second.
	Arriving   float64 `json:"arriving"`
	Committing float64 `json:"committing"`
	// LevelIn is in seconds, and is 0 if the group is not gaining.
	LevelIn float64 `json:"level_in"`
}

// newBehindGroup gives nil for one that keeps up. So it does for one with lanes that stand still, of which rates foretell nothing.
func newBehindGroup(g haltedGroup, info *tallylog.GroupInfo) *behindGroup {
	backlog := operator.BacklogOf(info)
	if backlog == (operator.Backlog{}) || g.State != tallylog.GroupActive {
		return nil
	}
	return &behindGroup{g.Group, g.Lag, info.ArrivalRate, info.CommitRate, backlog.LevelIn.Seconds()}
}

// lateGroup is a group with late lanes.
type lateGroup struct {
	tallylog.LateGroup
	// Worst is the lane that has waited longest, if the group could be described.
	Worst *lane `json:"worst"`
}

// describe also notes how the group stands.
func (c *Console) describe(ctx context.Context, name string) (*tallylog.GroupInfo, error) {
	info, err := c.client.DescribeGroup(ctx, name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		delete(c.standings, name)
		return nil, err
	}
	c.noteStanding(name, info)
	return info, nil
}

func (c *Console) noteStanding(name string, info *tallylog.GroupInfo) {
	late, lanes := lateGroup{LateGroup: tallylog.LateGroup{Group: name}}, lanesOf(info, c.lateAge(name))
	for _, l := range lanes {
		if !l.Late || info.Overtaken {
			continue
		}
		if late.Lanes++; l.Owner != 0 {
			late.Owned++
		}
		if late.Worst == nil || l.Oldest > late.Worst.Oldest {
			late.Worst = &l
		}
	}
	halted := newHaltedGroup(name, info.State(), lanes)
	c.standings[name] = standing{late, halted, newBehindGroup(halted, info), time.Now()}
}

// datedStandings says when each group was described, if that is not just now. Groups that are not watched take turns.
func (c *Console) datedStandings() map[string]time.Time {
	dated := map[string]time.Time{}
	for name, s := range c.standings {
		if time.Since(s.at) > 3*period {
			dated[name] = s.at
		}
	}
	return dated
}

func (c *Console) behindGroups() []behindGroup {
	all := []behindGroup{}
	for _, name := range c.groupNames() {
		if g := c.standings[name].behind; g != nil {
			all = append(all, *g)
		}
	}
	return all
}

func (c *Console) haltedGroups() []haltedGroup {
	all := []haltedGroup{}
	for _, name := range c.groupNames() {
		if s, known := c.standings[name]; known && (s.halted.Failing > 0 || s.halted.State != tallylog.GroupActive && s.halted.State != tallylog.GroupFinished) {
			all = append(all, s.halted)
		}
	}
	return all
}

// askUnwatched returns a round that describes one group that is not watched, each in turn.
func (c *Console) askUnwatched() func(context.Context) {
	turn := 0
	return func(ctx context.Context) {
		c.mu.Lock()
		names := slices.DeleteFunc(c.groupNames(), c.watched.Contains)
		c.mu.Unlock()
		if turn++; len(names) > 0 {
			_, _ = c.describe(ctx, names[turn%len(names)]) // the brokers' count stands in
		}
	}
}

// lateGroups also heeds the brokers' counts, which cover groups that the profile may not read.
func (c *Console) lateGroups() []lateGroup {
	counted := map[string]tallylog.LateGroup{}
	if status := c.status.Value; status != nil {
		for _, g := range status.Late {
			counted[g.Group] = g
		}
	}
	all := []lateGroup{}
	for _, name := range c.groupNames() {
		late := c.standings[name].late
		if counted[name].Lanes > late.Lanes {
			late.LateGroup = counted[name]
		}
		if late.Lanes > 0 {
			all = append(all, late)
		}
	}
	return all
}
