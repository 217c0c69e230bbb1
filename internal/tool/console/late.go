package console

import (
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// maxLateAge is when a lane is shown as late, however long its group's stall age.
const maxLateAge = 5 * time.Second

func (c *Console) lateAge(name string) time.Duration {
	if c.cluster.Value != nil {
		for _, g := range c.cluster.Value.Groups {
			if g.Name == name {
				return min(g.StallAge.Duration, maxLateAge)
			}
		}
	}
	return maxLateAge
}

// lateGroup is a group with late lanes.
type lateGroup struct {
	tallylog.LateGroup
	// Worst is the lane that has waited longest, if the group could be described.
	Worst *lane `json:"worst"`
}

// describe also notes how late the group is.
func (c *Console) describe(ctx context.Context, name string) (*tallylog.GroupInfo, error) {
	info, err := c.client.DescribeGroup(ctx, name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		delete(c.late, name)
		return nil, err
	}
	late, lateAge := lateGroup{LateGroup: tallylog.LateGroup{Group: name}}, c.lateAge(name)
	for _, l := range info.Lanes {
		if !l.Late(lateAge) {
			continue
		}
		if late.Lanes++; l.Owner != 0 {
			late.Owned++
		}
		if late.Worst == nil || l.Lag.Seconds() > late.Worst.Oldest {
			late.Worst = new(newLane(l, lateAge))
		}
	}
	c.late[name] = late
	return info, nil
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

// lateGroups also heeds the brokers' counts, which go by the stall age and cover groups
// that the profile may not read.
func (c *Console) lateGroups() []lateGroup {
	counted := map[string]tallylog.LateGroup{}
	if status := c.status.Value; status != nil {
		for _, g := range status.Late {
			counted[g.Group] = g
		}
	}
	all := []lateGroup{}
	for _, name := range c.groupNames() {
		late := c.late[name]
		if counted[name].Lanes > late.Lanes {
			late.LateGroup = counted[name]
		}
		if late.Lanes > 0 {
			all = append(all, late)
		}
	}
	return all
}
