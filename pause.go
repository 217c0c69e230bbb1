package tallylog

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Pause asks, for the client's member, that a group leave some lanes alone, or all if none is given. It needs the role
// worker or admin. A lane is paused while f+1 voters in the group ask, or all its members, so that no one member can stall the others.
// Its owner then finishes the call in hand, commits and loses it. Approvers in the profile ask too.
func (c *Client) Pause(ctx context.Context, group string, lanes ...int) error {
	return c.askForPause(ctx, &wire.Pause{Group: group}, lanes)
}

// Resume takes back what [Client.Pause] asked for some lanes, or for all. They go on from their committed offsets, unless enough others ask.
func (c *Client) Resume(ctx context.Context, group string, lanes ...int) error {
	return c.askForPause(ctx, &wire.Pause{Group: group, Resume: true}, lanes)
}

func (c *Client) askForPause(ctx context.Context, op *wire.Pause, lanes []int) error {
	if _, err := c.conn.Describe(ctx); err != nil {
		return client.Unasked(err)
	}
	group, err := c.conn.Group(ctx, op.Group)
	if err != nil {
		return err
	}
	cluster := c.conn.Cluster()
	for _, number := range lanes {
		if err := checkLane(cluster.Topic(wire.TopicID(group.Topic)), number); err != nil {
			return err
		}
		op.Lanes = append(op.Lanes, uint32(number))
	}
	ask := func(asker *Client) error {
		_, err := asker.conn.Submit(ctx, &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Pause{Pause: wire.Encode(op)}}}})
		return err
	}
	if err := ask(c); err != nil {
		return err
	}
	for _, approver := range c.conn.Profile.Approvers {
		if peer := approver.Credential.Peer; cluster.MayWork(peer.Member, op.Group) && cluster.Admits(peer, time.Now().UnixNano()) == nil {
			other := c.as(ctx, approver)
			if err := cmp.Or(ask(other), other.Close()); err != nil {
				return fmt.Errorf("%w: the member's own request was taken, but an approver's failed: %s", ErrUnknown, client.Cause(err))
			}
		}
	}
	return nil
}

// PauseGroup pauses some of a group's lanes, or all if none is given, until a vote for [ResumeGroup]. [Client.Pause] takes fewer members.
func PauseGroup(name string, lanes ...int) Change { return changePaused(name, lanes, true) }

// ResumeGroup undoes [PauseGroup] for some lanes, or for all.
func ResumeGroup(name string, lanes ...int) Change { return changePaused(name, lanes, false) }

func changePaused(name string, lanes []int, paused bool) Change {
	return changeGroup(name, func(c *wire.Cluster, i int) error {
		g, topic := c.Groups[i], identity.TopicIn(c, wire.TopicID(c.Groups[i].Topic))
		if rules := identity.RulesOf(c); rules < identity.FifthRules {
			return fmt.Errorf("version %d of the rules cannot pause a group: run tallylog cluster upgrade first", rules)
		}
		for _, number := range lanes {
			if err := checkLane(topic, number); err != nil {
				return err
			}
		}
		g.Paused = lane.Set(g.Paused).With(topic, lanes, paused)
		return nil
	})
}
