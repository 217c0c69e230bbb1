package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
)

// UnknownGroups says what comes of a group.id that names no group.
type UnknownGroups int

// OnlyAssign serves just the readers that choose their own partitions. With the last
// two, a subscriber also makes it one of the member's own groups, which starts there.
const (
	Refuse UnknownGroups = iota
	OnlyAssign
	FromOldest
	FromEnd
)

// makeGroup makes the member's own group for a group.id, unless someone else just has.
func (c call) makeGroup(ctx context.Context, id string, topics []string) (group, error) {
	if c.UnknownGroups == OnlyAssign {
		return group{}, fmt.Errorf("there is no group %.140q: make it with 'tallylog group create', or see the gateway's --unknown-groups: %w", id, kerr.InvalidGroupID)
	} else if deleted, err := c.catalog.votedAway(ctx, id); err != nil {
		return group{}, err
	} else if deleted {
		return group{}, fmt.Errorf("the members deleted group %s, and a new one would repeat its events: %w", id, kerr.InvalidGroupID)
	} else if len(topics) == 0 || len(topics) > lane.MaxGroupTopics {
		return group{}, coded{fmt.Errorf("a group has 1 to %d topics, but this consumer subscribes to %s", lane.MaxGroupTopics, listTopics(topics)), errSubscription}
	} else if err := c.mayRead(topics...); err != nil {
		return group{}, err
	}
	config := tallylog.GroupConfig{Name: id, Topics: topics}
	if identity.OwnerOf(id) == "" {
		config.Name = c.catalog.client.Member() + "/" + id
	}
	// A program's consumers come together, and a member may make only so many changes.
	made, err, _ := c.catalog.making.Do(id, func() (any, error) {
		ctx, cancel := context.WithTimeout(c.stopping, c.Timeout) // librdkafka may hang up sooner
		defer cancel()
		failure := c.createGroup(ctx, config)
		v, err := c.catalog.cluster(ctx)
		if err != nil {
			return group{}, err
		}
		switch g, err := v.group(id); {
		case err == nil || failure == nil:
			return g, err
		case errors.Is(failure, tallylog.ErrRefused), errors.Is(failure, tallylog.ErrInvalid):
			return g, fmt.Errorf("there is no group %.140q, and the gateway cannot make it as 'tallylog group create --own' would: %w: %w", config.Name, failure, kerr.InvalidGroupID)
		}
		return group{}, failure
	})
	return made.(group), err
}

// endsOf returns those of one moment, or a group could get an event of one topic and miss a later event of another.
func endsOf(ctx context.Context, client *tallylog.Client, topics []string) ([]uint64, error) {
	ends := make([][]uint64, len(topics))
	if len(topics) == 1 {
		lanes, err := client.DescribeTopic(ctx, topics[0])
		for _, l := range lanes {
			ends[0] = append(ends[0], l.End)
		}
		return ends[0], err
	}
	cuts, err := tallylog.CutNow(ctx, client, topics...)
	for i, cut := range cuts {
		ends[i] = cut.Ends
	}
	return lane.Joined(ends), err
}

func (c call) createGroup(ctx context.Context, config tallylog.GroupConfig) (err error) {
	var start []uint64
	if c.UnknownGroups == FromEnd {
		if start, err = endsOf(ctx, c.catalog.client, config.Topics); err != nil {
			return err
		}
	}
	err = c.catalog.client.Admin().ApplyOwn(ctx, tallylog.CreateGroup(config, start))
	if err == nil {
		c.Log.Warn("made a group for an unknown group.id", "group", config.Name, "topic", strings.Join(config.Topics, ","), "client", c.clientID, "from", c.origin)
	}
	return err
}

func (c call) deleteGroups(ctx context.Context, q *kmsg.DeleteGroupsRequest, r *kmsg.DeleteGroupsResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(q.Groups))) {
		r.Groups = append(r.Groups, kmsg.DeleteGroupsResponseGroup{Group: id, ErrorCode: c.code(ofGroups, c.deleteGroup(ctx, info, id))})
	}
	_, _ = c.catalog.cluster(ctx) // so that the next join does not go by a deleted group
	return nil
}

func (c call) deleteGroup(ctx context.Context, info *view, id string) error {
	g, err := info.group(id)
	if err != nil {
		return kerr.GroupIDNotFound
	} else if identity.OwnerOf(g.Name) == "" {
		return fmt.Errorf("deleting group %s takes a vote, by 'tallylog group delete': %w", id, kerr.GroupAuthorizationFailed)
	}
	if _, described, err := c.describeGroup(ctx, info, id); err != nil {
		return err
	} else if len(described.Workers) > 0 {
		return kerr.NonEmptyGroup
	}
	return c.catalog.client.Admin().ApplyOwn(ctx, tallylog.DeleteGroup(g.Name))
}
