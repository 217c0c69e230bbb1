package tallylog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/wait"
)

// commitPoll is how often AwaitCommitted looks at its group.
const commitPoll = 100 * time.Millisecond

// Cut divides all of a topic's lanes between the same two blocks. Every member gets the same one for a time.
type Cut struct {
	Topic string    `json:"topic"`
	At    time.Time `json:"at"`
	// Ends has each lane's first offset from that time on. Later splits only add zeros.
	Ends []uint64 `json:"ends"`
}

// Cut waits until no event from before a time can still be appended. It fails as [Client.OffsetsAt] does,
// and with ErrNotFound if some events that are voted lost could be on either side.
// This machine's clock must have reached the time too, since brokers' clocks that are ahead may yet be put back.
func (c *Client) Cut(ctx context.Context, topic string, at time.Time) (Cut, error) {
	if at.Unix() <= 0 {
		return Cut{}, invalid(errors.New("a cut needs a time after 1970"))
	}
	if err := c.conn.SleepUntil(ctx, at, time.Now()); err != nil {
		return Cut{}, err
	}
	ends, err := c.offsetsAt(ctx, topic, at, true)
	if err != nil {
		return Cut{}, err
	}
	return Cut{topic, at, ends}, nil
}

// AwaitCommitted returns once a group has committed every event before a cut. It fails if the group is deleted meanwhile.
func (c *Client) AwaitCommitted(ctx context.Context, group string, cut Cut) error {
	var first *GroupInfo
	for {
		info, err := c.DescribeGroup(ctx, group)
		if err != nil {
			return err
		}
		cluster := c.conn.Cluster()
		switch first = cmp.Or(first, info); {
		case info.ID != first.ID:
			return fmt.Errorf("%w: group %q %w: it was deleted and made again", ErrRefused, group, ErrNotFound)
		case cluster.Topic(wire.TopicID(cluster.Group(group).GetTopic())).GetName() != cut.Topic || len(cut.Ends) > len(info.Lanes):
			return invalid(fmt.Errorf("the cut is not of the topic that group %s works on", group))
		case slices.ContainsFunc(info.Lanes, func(l GroupLane) bool { return l.End < lane.At(cut.Ends, l.Lane) }):
			return invalid(fmt.Errorf("the lanes of group %s end before the cut", group))
		case beginsAfter(cluster.Group(group).GetStart(), cut):
			return invalid(fmt.Errorf("group %s begins after the cut, so it commits none of the events before that", group))
		case !slices.ContainsFunc(info.Lanes, func(l GroupLane) bool { return l.Committed < lane.At(cut.Ends, l.Lane) }):
			return nil
		case info.Overtaken:
			return fmt.Errorf("%w: events that group %s has not committed are %w", ErrRefused, group, ErrTrimmed)
		}
		if err := wait.For(ctx, commitPoll); err != nil {
			return err
		}
	}
}

// beginsAfter reports whether a start is past a cut in some lane, and before it in none.
func beginsAfter(start []uint64, cut Cut) (after bool) {
	for number := range max(len(start), len(cut.Ends)) {
		from, end := lane.At(start, number), lane.At(cut.Ends, number)
		if after = after || from > end; from < end {
			return false
		}
	}
	return after
}

// CreateGroupUntil is [CreateGroup] for one that ends at a cut. Its workers get no later event, and it holds none back from retention.
func CreateGroupUntil(group GroupConfig, start []uint64, until Cut) Change {
	create := CreateGroup(group, start)
	return Change{group: group.Name, creates: true, apply: func(c *wire.Cluster) error {
		if until.Topic != group.Topic || len(until.Ends) == 0 {
			return fmt.Errorf("the cut is not of topic %s", group.Topic)
		} else if beginsAfter(start, until) {
			return fmt.Errorf("group %s would begin after its end", group.Name)
		} else if err := create.apply(c); err != nil {
			return err
		}
		return changeBounds(group.Name, func(b *wire.GroupBounds) { b.Until = until.Ends }).apply(c)
	}}
}

// RejectEvent has a group pass an event that no handler can get past. Its ledger lists the event as rejected, with the
// approvers. The lane changes hands up to twice for that. If a worker commits the event first, nothing happens.
func RejectEvent(group string, at Position, reason string) Change {
	return changeBounds(group, func(b *wire.GroupBounds) {
		b.Rejections = append(b.Rejections, &wire.VotedRejection{Lane: uint32(min(uint(at.Lane), identity.MaxLanes)), Offset: at.Offset, Reason: strings.ToValidUTF8(reason, "?")})
		b.Rejections = b.Rejections[max(len(b.Rejections)-identity.MaxVotedRejections, 0):]
	})
}

func changeBounds(group string, edit func(*wire.GroupBounds)) Change {
	return changeGroup(group, func(c *wire.Cluster, i int) error {
		bounds := identity.BoundsOf(c.Groups[i])
		edit(bounds)
		c.Groups[i].Bounds = wire.Encode(bounds)
		return nil
	})
}
