package tallylog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/wait"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// commitPoll is how often AwaitCommitted looks at its group.
const commitPoll = 100 * time.Millisecond

// Cut divides all of a topic's lanes between the same two blocks. Every member gets the same one for a time.
type Cut struct {
	Topic string    `json:"topic"`
	At    time.Time `json:"at,omitzero"`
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

// CutNow divides some topics between the same two blocks, after all that they had when it was called.
// It goes by block time alone, so this machine's clock may be wrong.
func CutNow(ctx context.Context, c *Client, topics ...string) ([]Cut, error) {
	now, err := c.conn.BlockTime(ctx)
	if err != nil {
		return nil, err
	}
	cuts := make([]Cut, len(topics))
	for i, topic := range topics {
		cuts[i] = Cut{Topic: topic, At: now.Add(time.Nanosecond)}
		if cuts[i].Ends, err = c.OffsetsAt(ctx, topic, cuts[i].At); err != nil {
			return nil, err
		}
	}
	return cuts, nil
}

// AwaitCommitted returns once a group has committed every event before a cut. It waits through outages, and fails if the group is deleted meanwhile.
func (c *Client) AwaitCommitted(ctx context.Context, group string, cut Cut) error {
	var first *GroupInfo
	for {
		info, err := blocking.ThroughOutages(ctx, func() (*GroupInfo, error) { return c.DescribeGroup(ctx, group) })
		if err != nil {
			return err
		}
		cluster := c.conn.Cluster()
		part := identity.PartOf(cluster.Group(group), wire.TopicID(identity.Named(cluster.Config.Topics, cut.Topic).GetId()))
		info = info.In(cut.Topic)
		switch first = cmp.Or(first, info); {
		case info.ID != first.ID:
			return fmt.Errorf("%w: group %q %w: it was deleted and made again", ErrRefused, group, ErrNotFound)
		case part == nil || len(cut.Ends) > len(info.Lanes):
			return invalid(fmt.Errorf("the cut is not of the topic that group %s works on", group))
		case slices.ContainsFunc(info.Lanes, func(l GroupLane) bool { return l.End < lane.At(cut.Ends, l.Lane) }):
			return invalid(fmt.Errorf("the lanes of group %s end before the cut", group))
		case beginsAfter(part.GetStart(), cut):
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
// With no start, it is proposed with that of the oldest kept events, and begins there or not at all.
// A group of several topics takes a cut of each, in their order.
func CreateGroupUntil(group GroupConfig, start []uint64, until Cut, more ...Cut) Change {
	create, cuts, topics := CreateGroup(group, start), append([]Cut{until}, more...), group.AllTopics()
	return Change{group: group.Name, creates: true, apply: func(c *wire.Cluster) error {
		ends, each := make([][]uint64, len(topics)), len(start)/len(topics)
		for place, topic := range topics {
			if len(cuts) != len(topics) || cuts[place].Topic != topic || len(cuts[place].Ends) == 0 {
				return fmt.Errorf("the cut is not of topic %s", strings.Join(topics, " and then "))
			} else if beginsAfter(start[place*each:][:each], cuts[place]) {
				return fmt.Errorf("group %s would begin after its end", group.Name)
			}
			ends[place] = cuts[place].Ends
		}
		if err := create.apply(c); err != nil {
			return err
		}
		return changeBounds(group.Name, func(b *wire.GroupBounds) { b.Until = lane.Joined(ends) }).apply(c)
	}}
}

// RejectEvent has a group pass an event that no handler can get past. Its ledger lists the event as rejected, with the
// approvers. The lane changes hands up to twice for that. If a worker commits the event first, nothing happens.
// At most 64 such events may lie ahead of a group. A change that would add more fails with ErrLimit.
func RejectEvent(group string, at Position, reason string) Change {
	return RejectEventIn(group, "", at, reason)
}

// RejectEventIn is [RejectEvent] for an event of one of a group's several topics.
func RejectEventIn(group, topic string, at Position, reason string) Change {
	return changeGroup(group, func(c *wire.Cluster, i int) error {
		place, err := placeOf(c, group, lane.TopicsOf(c.Groups[i]), topic)
		if err != nil {
			return err
		}
		rejection := &wire.VotedRejection{Lane: uint32(lane.Strand(place, uint32(min(uint(at.Lane), identity.MaxLanes)))), Offset: at.Offset, Reason: strings.ToValidUTF8(reason, "?")}
		return changeBounds(group, func(b *wire.GroupBounds) { b.Rejections = append(b.Rejections, rejection) }).apply(c)
	})
}

// placeOf finds one of a group's topics. No name will do only if there is one.
func placeOf(c *wire.Cluster, group string, topics lane.Topics, name string) (int, error) {
	if name == "" && !topics.Several() {
		return 0, nil
	}
	names := config.TopicNames(c, topics)
	if place := slices.Index(names, name); place >= 0 {
		return place, nil
	} else if name != "" {
		return 0, fmt.Errorf("group %s works on %s, and not on topic %s", group, strings.Join(names, " and "), name)
	}
	return 0, fmt.Errorf("group %s works on several topics, so name one: %s", group, strings.Join(names, " or "))
}

// fitBounds ends a proposal with what depends on the lanes' offsets, which no other Change can know.
func (a Admin) fitBounds(ctx context.Context, current *identity.Cluster) Change {
	return Change{apply: func(next *wire.Cluster) error {
		return cmp.Or(a.fixStarts(ctx, current, next), a.makeRoomForRejections(ctx, current, next))
	}}
}

// fixStarts has each new group that has only an end start at the oldest kept events, so that it lacks none that its approvers saw.
func (a Admin) fixStarts(ctx context.Context, current *identity.Cluster, next *wire.Cluster) error {
	for _, g := range next.Groups {
		unknown := func(topic wire.TopicID) bool { return current.Topic(topic) == nil }
		if len(identity.BoundsOf(g).Until) == 0 || len(g.Start) > 0 || slices.ContainsFunc(lane.TopicsOf(g), unknown) || current.Group(g.Name) != nil {
			continue
		}
		var byTopic [][]uint64
		emptied := false
		for _, part := range identity.PartsOf(g) {
			lanes, err := a.client.DescribeTopic(ctx, current.Topic(wire.TopicID(part.Topic)).Name)
			if err != nil {
				return fmt.Errorf("group %s has no start, and its topic's oldest events cannot be found: %w", g.Name, err)
			}
			starts := make([]uint64, len(lanes))
			for i, l := range lanes {
				starts[i] = l.Start
			}
			byTopic, emptied = append(byTopic, starts), emptied || group.Emptied(starts, identity.BoundsOf(part).Until)
		}
		if !emptied { // which checkStarts refuses
			g.Start = lane.Joined(byTopic)
		}
	}
	return nil
}

// makeRoomForRejections takes the oldest that their groups have passed off each list that is too long.
func (a Admin) makeRoomForRejections(ctx context.Context, current *identity.Cluster, next *wire.Cluster) error {
	for _, g := range next.Groups {
		bounds := identity.BoundsOf(g)
		excess := len(bounds.Rejections) - identity.MaxVotedRejections
		if excess <= 0 {
			continue
		}
		info := &GroupInfo{}
		if current.Group(g.Name) != nil {
			var err error
			if info, err = a.client.DescribeGroup(ctx, g.Name); err != nil {
				return fmt.Errorf("the list of rejections of group %s is full, and only a member that can describe the group can shorten it: %w", g.Name, err)
			}
		}
		bounds.Rejections = slices.DeleteFunc(bounds.Rejections, func(r *wire.VotedRejection) bool {
			rows, number := info.In(current.Topic(lane.TopicsOf(g).Lane(r.Strand()).Topic).GetName()).Lanes, int(lane.NumberOf(r.Strand()))
			goes := excess > 0 && number < len(rows) && r.Offset < rows[number].Committed
			if goes {
				excess--
			}
			return goes
		})
		if excess > 0 {
			return fmt.Errorf("%w: at most %d rejected events may lie ahead of group %s: let it pass some first", ErrLimit, identity.MaxVotedRejections, g.Name)
		}
		g.Bounds = wire.Encode(bounds)
	}
	return nil
}

func changeBounds(group string, edit func(*wire.GroupBounds)) Change {
	return changeGroup(group, func(c *wire.Cluster, i int) error {
		bounds := identity.BoundsOf(c.Groups[i])
		edit(bounds)
		c.Groups[i].Bounds = wire.Encode(bounds)
		return nil
	})
}
