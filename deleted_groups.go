package tallylog

import (
	"context"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// DeletedGroup is a group that once had a name. One that had several topics is listed once for each.
type DeletedGroup struct {
	// ID finds its ledger, as [HistoryFilter.GroupID]. It is 0 for a group of the cluster file or of the first rules.
	ID uint64
	// Topic is # and its id if the topic is deleted too, and another has taken its place.
	Topic string
}

// DeletedGroups returns the groups of a name that were deleted before the call, oldest first.
// It lacks those that were deleted under the first rules, which kept no history.
func (c *Client) DeletedGroups(ctx context.Context, name string) ([]DeletedGroup, error) {
	groups, _, err := blocking.InOneHistory(ctx, c.conn, func(ctx context.Context) (groups []DeletedGroup, _ error) {
		lives, _, err := c.pastLives(ctx, name)
		for _, l := range lives {
			for _, topic := range l.topics {
				groups = append(groups, DeletedGroup{l.id, identity.TopicName(c.conn.Cluster().Config, topic)})
			}
		}
		return groups, err
	})
	return groups, err
}

// pastLife is the time in which a deleted group had its name.
type pastLife struct {
	id, deletedAt uint64
	topics        lane.Topics
	// follows is the height at which the first rules ended, if the name may have been used again under
	// them. A group that had no history by then got that height as its id.
	follows uint64
}

// described is as a description of the group would have been at its end, if it had the id.
func (l pastLife) described(id uint64) *wire.Result {
	info := &wire.GroupInfo{Identity: &wire.GroupIdentity{Id: id, Follows: l.follows}, Lanes: []*wire.GroupLaneInfo{{Epoch: 1}}}
	return &wire.Result{Height: l.deletedAt, Value: &wire.Result_Group{Group: &wire.GroupResult{Info: info}}}
}

// pastLives goes by the changes of the configuration, since a group's id is the height of the one that made it.
func (c *Client) pastLives(ctx context.Context, name string) ([]pastLife, identity.LastTerms, error) {
	changes, current, err := c.conn.AppliedChanges(ctx)
	if err == nil && current.GetVersion() > c.conn.Cluster().Version() {
		_, err = c.conn.Describe(ctx) // a topic may be new to this client
	}
	if err != nil {
		return nil, nil, err
	}
	return livesIn(changes, name), identity.LastTermsIn(changes, current), nil
}

// formerNames returns, in order, those of the groups that any change found there.
func formerNames(changes []*wire.AppliedChange) (names []string) {
	for _, change := range changes {
		for _, g := range change.Before.GetGroups() {
			names = append(names, g.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func livesIn(changes []*wire.AppliedChange, name string) (lives []pastLife) {
	var life pastLife
	for _, change := range changes {
		if !identity.RulesOf(change.Before).KeepHistory() && change.Before.GetVersion() > 1 {
			life.follows = change.Height
		}
	}
	for _, step := range stepsOfGroup(changes, name) {
		remade := identity.Remade(step.before, step.after)
		if step.before != nil && step.after == nil || remade {
			life.topics, life.deletedAt = lane.TopicsOf(step.before), step.height
			lives = append(lives, life)
		}
		if step.before == nil && step.after != nil || remade {
			life.id = step.height
		}
	}
	return lives
}

// groupStep is what one block did to a name. Nil is no group.
type groupStep struct {
	height        uint64
	before, after *wire.Group
}

// stepsOfGroup joins the changes of one block, as a recovery's first may have, since execution sees only where they lead.
func stepsOfGroup(changes []*wire.AppliedChange, name string) (steps []groupStep) {
	named := func(part *wire.Cluster) *wire.Group {
		if i := slices.IndexFunc(part.GetGroups(), func(g *wire.Group) bool { return g.Name == name }); i >= 0 {
			return part.Groups[i]
		}
		return nil
	}
	for _, change := range changes {
		switch before, after := named(change.Before), named(change.After); {
		case before == nil && after == nil, !identity.RulesOf(change.Before).KeepHistory():
		case len(steps) > 0 && steps[len(steps)-1].height == change.Height:
			steps[len(steps)-1].after = after
		default:
			steps = append(steps, groupStep{change.Height, before, after})
		}
	}
	return steps
}
