package console

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// lateAge is the group's stall age, by which the commands go too. A group that has been deleted is never late.
func (c *Console) lateAge(name string) time.Duration {
	if i := slices.Index(c.groupNames(), name); i >= 0 {
		return c.cluster.Value.Groups[i].StallAge.Duration
	}
	return math.MaxInt64
}

// haltedGroup is a group with lanes that no worker may handle.
type haltedGroup struct {
	Group     string `json:"group"`
	Lanes     int    `json:"lanes"`
	Paused    int    `json:"paused"`
	Overtaken bool   `json:"overtaken"`
}

// standing is how a group was when it was last described.
type standing struct {
	late   lateGroup
	halted haltedGroup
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
	halted := haltedGroup{Group: name, Lanes: len(info.Lanes), Overtaken: info.Overtaken}
	late, lateAge := lateGroup{LateGroup: tallylog.LateGroup{Group: name}}, c.lateAge(name)
	for _, l := range info.Lanes {
		if l.Paused {
			halted.Paused++
		}
		if !l.Late(lateAge) || info.Overtaken {
			continue
		}
		if late.Lanes++; l.Owner != 0 {
			late.Owned++
		}
		if late.Worst == nil || l.Lag.Seconds() > late.Worst.Oldest {
			late.Worst = new(newLane(l, lateAge))
		}
	}
	c.standings[name] = standing{late, halted}
}

func (c *Console) haltedGroups() []haltedGroup {
	all := []haltedGroup{}
	for _, name := range c.groupNames() {
		if g := c.standings[name].halted; g.Paused > 0 || g.Overtaken {
			all = append(all, g)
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
