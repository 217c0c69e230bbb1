package kafka

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
)

// groupType is that of every group. In Kafka too, it is the one whose server assigns partitions, and which consumers of both protocols may join.
const groupType = "consumer"

// groupsAtOnce is how many the gateway describes side by side.
const groupsAtOnce = 8

func (c call) listGroups(ctx context.Context, q *kmsg.ListGroupsRequest, r *kmsg.ListGroupsResponse) error {
	const firstWithStates, patience = 4, 3 * time.Second
	info, err := c.catalog.cluster(ctx)
	if err != nil || len(q.TypesFilter) > 0 && !hasFolded(q.TypesFilter, groupType) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience) // an outage leaves only the states unknown
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(groupsAtOnce)
	r.Groups = make([]kmsg.ListGroupsResponseGroup, len(info.Groups))
	for i, g := range info.Groups {
		if r.Groups[i] = (kmsg.ListGroupsResponseGroup{Group: g.Name, ProtocolType: consumerProtocol, GroupType: groupType, GroupState: "Unknown"}); q.Version >= firstWithStates {
			asking.Go(func() error {
				described, err := c.catalog.client.DescribeGroup(ctx, g.Name)
				if err == nil {
					r.Groups[i].GroupState = stateOf(described)
				}
				return ctx.Err()
			})
		}
	}
	if err = asking.Wait(); len(q.StatesFilter) == 0 {
		return nil
	}
	r.Groups = slices.DeleteFunc(r.Groups, func(g kmsg.ListGroupsResponseGroup) bool { return !hasFolded(q.StatesFilter, g.GroupState) })
	return err
}

func hasFolded(filter []string, name string) bool {
	return slices.ContainsFunc(filter, func(one string) bool { return strings.EqualFold(one, name) })
}

func stateOf(group *tallylog.GroupInfo) string {
	if len(group.Workers) == 0 {
		return "Empty"
	}
	return "Stable"
}

func (c call) describeGroups(ctx context.Context, q *kmsg.DescribeGroupsRequest, r *kmsg.DescribeGroupsResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(q.Groups))) {
		a := kmsg.NewDescribeGroupsResponseGroup()
		topics, group, err := c.describeGroup(ctx, info, name)
		a.Group, a.ErrorCode, a.State, a.AuthorizedOperations = name, c.code(ofGroups, err), "Dead", mayDescribe
		if g, err := info.group(name); err == nil {
			a.AuthorizedOperations = c.operations(identity.KindGroup, g.Name)
		}
		if err == nil {
			a.ProtocolType, a.Protocol, a.State, a.Members = consumerProtocol, leaderID, stateOf(group), membersOf(topics, group)
			if len(group.Workers) == 0 && c.Has(quirks.HidesCommitErrors) {
				a.State = emptyToKafkaJS
			}
		}
		r.Groups = append(r.Groups, a)
	}
	return nil
}

// membersOf lists all the group's workers, whether or not they came through a gateway.
func membersOf(topics []string, group *tallylog.GroupInfo) (members []kmsg.DescribeGroupsResponseGroupMember) {
	lanes := strandsByOwner(topics, group)
	subscription := (&kmsg.ConsumerMemberMetadata{Topics: topics}).AppendTo(nil)
	for _, w := range group.Workers {
		members = append(members, kmsg.DescribeGroupsResponseGroupMember{
			MemberID: strconv.FormatUint(w.ID, 10), ClientID: w.Name, ClientHost: w.Member,
			ProtocolMetadata: subscription, MemberAssignment: encodeAssignment(topics, lanes[w.ID]),
		})
	}
	return members
}

func strandsByOwner(topics []string, group *tallylog.GroupInfo) map[uint64][]int32 {
	strands := map[uint64][]int32{}
	for _, l := range group.Lanes {
		strands[l.Owner] = append(strands[l.Owner], strandsOf(topics, l.Topic, []int32{int32(l.Lane)})...)
	}
	return strands
}

// consumerGroupDescribe is describeGroups in the form of KIP-848. A group has no one epoch, so all are given as 0.
func (c call) consumerGroupDescribe(ctx context.Context, q *kmsg.ConsumerGroupDescribeRequest, r *kmsg.ConsumerGroupDescribeResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(q.Groups))) {
		a := kmsg.ConsumerGroupDescribeResponseGroup{Group: name, State: "Dead", AuthorizedOperations: mayDescribe}
		topics, group, err := c.describeGroup(ctx, info, name)
		if errors.Is(err, tallylog.ErrNotFound) {
			err = coded{err, kerr.GroupIDNotFound}
		}
		if a.ErrorCode = c.code(ofGroups, err); err != nil {
			a.ErrorMessage = new(err.Error())
		} else {
			g, _ := info.group(name) // it has just been found
			a.State, a.AssignorName, a.Members = stateOf(group), leaderID, newerMembersOf(info, topics, group)
			a.AuthorizedOperations = c.operations(identity.KindGroup, g.Name)
		}
		r.Groups = append(r.Groups, a)
	}
	return nil
}

func newerMembersOf(info *view, topics []string, group *tallylog.GroupInfo) (members []kmsg.ConsumerGroupDescribeResponseGroupMember) {
	strands := strandsByOwner(topics, group)
	for _, w := range group.Workers {
		m := kmsg.NewConsumerGroupDescribeResponseGroupMember()
		m.MemberID, m.ClientID, m.ClientHost, m.SubscribedTopics = strconv.FormatUint(w.ID, 10), w.Name, w.Member, topics
		for place, partitions := range byPlace(len(topics), strands[w.ID]) {
			if t := info.topics[topics[place]]; t != nil && len(partitions) > 0 {
				m.Assignment.TopicPartitions = append(m.Assignment.TopicPartitions, kmsg.AssignmentTopicPartition{TopicID: t.id, Topic: t.name, Partitions: partitions})
			}
		}
		m.TargetAssignment = m.Assignment
		members = append(members, m)
	}
	return members
}
