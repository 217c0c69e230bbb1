package tallylog

import (
	"context"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// DeletedGroup is a group that once had a name.
type DeletedGroup struct {
	// ID finds its ledger, as [HistoryFilter.GroupID]. It is 0 for a group of the cluster file or of the first rules.
	ID    uint64
	Topic string
}

// DeletedGroups returns the groups of a name that were deleted before the call, oldest first.
// It lacks those that were deleted under the first rules, which kept no history.
func (c *Client) DeletedGroups(ctx context.Context, name string) ([]DeletedGroup, error) {
	groups, _, err := blocking.InOneHistory(ctx, c.conn, func(ctx context.Context) (groups []DeletedGroup, _ error) {
		lives, err := c.pastLives(ctx, name)
		for _, l := range lives {
			groups = append(groups, DeletedGroup{l.id, c.conn.Cluster().Topic(l.topic).GetName()})
		}
		return groups, err
	})
	return groups, err
}

// pastLife is the time in which a deleted group had its name.
type pastLife struct {
	id, deletedAt uint64
	topic         wire.TopicID
	// follows is the height at which the first rules ended, if the name may have been used again under
	// them. A group that had no history by then got that height as its id.
	follows uint64
}

// pastLives goes by the changes of the configuration, since a group's id is the height of the one that made it.
func (c *Client) pastLives(ctx context.Context, name string) (lives []pastLife, err error) {
	changes, current, err := c.conn.AppliedChanges(ctx)
	if err == nil && current.GetVersion() > c.conn.Cluster().Version() {
		_, err = c.conn.Describe(ctx) // a topic may be new to this client
	}
	if err != nil {
		return nil, err
	}
	named := func(part *wire.Cluster) *wire.Group {
		if i := slices.IndexFunc(part.GetGroups(), func(g *wire.Group) bool { return g.Name == name }); i >= 0 {
			return part.Groups[i]
		}
		return nil
	}
	var life pastLife
	for _, change := range changes {
		switch before, after := named(change.Before), named(change.After); {
		case identity.RulesOf(change.Before) == identity.FirstRules:
			if change.Before.GetVersion() > 1 {
				life.follows = change.Height
			}
		case before == nil && after != nil:
			life.id = change.Height
		case before != nil && after == nil || identity.Remade(before, after):
			life.topic, life.deletedAt = wire.TopicID(before.Topic), change.Height
			lives = append(lives, life)
			if after != nil {
				life.id = change.Height
			}
		}
	}
	return lives, nil
}
