package kafka

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
)

func (c call) describeCluster(ctx context.Context, _ *kmsg.DescribeClusterRequest, r *kmsg.DescribeClusterResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	r.ClusterID, r.ControllerID = info.Name, nodeID
	r.Brokers = []kmsg.DescribeClusterResponseBroker{{NodeID: nodeID, Host: c.self.host, Port: c.self.port}}
	return nil
}

// describeConfigs gives the settings that tools show beside a topic. Nothing else has any.
func (c call) describeConfigs(ctx context.Context, q *kmsg.DescribeConfigsRequest, r *kmsg.DescribeConfigsResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	for _, asked := range q.Resources {
		a := kmsg.DescribeConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
		switch {
		case asked.ResourceType != kmsg.ConfigResourceTypeTopic:
		case info.topics[asked.ResourceName] == nil:
			a.ErrorCode = kerr.UnknownTopicOrPartition.Code
		default:
			a.Configs = topicConfigs(retentionAge(info, asked.ResourceName), asked.ConfigNames)
		}
		r.Resources = append(r.Resources, a)
	}
	return nil
}

func retentionAge(info *view, name string) tallylog.Duration {
	for _, topic := range info.Topics {
		if topic.Name == name {
			return cmp.Or(topic.RetentionAge, info.Settings.RetentionAge)
		}
	}
	return info.Settings.RetentionAge
}

func topicConfigs(age tallylog.Duration, names []string) (configs []kmsg.DescribeConfigsResponseResourceConfig) {
	for _, s := range []struct{ name, value string }{
		{"cleanup.policy", "delete"},
		{"max.message.bytes", strconv.Itoa(tallylog.MaxEventSize)},
		{"retention.ms", strconv.FormatInt(age.Milliseconds(), 10)},
	} {
		if len(names) == 0 || slices.Contains(names, s.name) {
			configs = append(configs, kmsg.DescribeConfigsResponseResourceConfig{Name: s.name, Value: &s.value, ReadOnly: true, Source: kmsg.ConfigSourceStaticBrokerConfig})
		}
	}
	return configs
}

func (c call) listGroups(ctx context.Context, _ *kmsg.ListGroupsRequest, r *kmsg.ListGroupsResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	for _, g := range info.Groups {
		r.Groups = append(r.Groups, kmsg.ListGroupsResponseGroup{Group: g.Name, ProtocolType: consumerProtocol})
	}
	return nil
}

func (c call) describeGroups(ctx context.Context, q *kmsg.DescribeGroupsRequest, r *kmsg.DescribeGroupsResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(q.Groups))) {
		a := kmsg.NewDescribeGroupsResponseGroup()
		t, group, err := c.describeGroup(ctx, info, name)
		a.Group, a.ErrorCode, a.State = name, c.code(ofGroups, err), "Dead"
		if err == nil {
			a.ProtocolType, a.Protocol, a.State, a.Members = consumerProtocol, leaderID, "Stable", membersOf(t, group)
			if len(a.Members) == 0 {
				a.State = "Empty"
			}
		}
		r.Groups = append(r.Groups, a)
	}
	return nil
}

// membersOf lists all the group's workers, whether or not they came through a gateway.
func membersOf(t *topic, group *tallylog.GroupInfo) (members []kmsg.DescribeGroupsResponseGroupMember) {
	lanes := map[uint64][]int32{}
	for _, l := range group.Lanes {
		lanes[l.Owner] = append(lanes[l.Owner], int32(l.Lane))
	}
	subscription := (&kmsg.ConsumerMemberMetadata{Topics: []string{t.name}}).AppendTo(nil)
	for _, w := range group.Workers {
		members = append(members, kmsg.DescribeGroupsResponseGroupMember{
			MemberID: strconv.FormatUint(w.ID, 10), ClientID: w.Name, ClientHost: w.Member,
			ProtocolMetadata: subscription, MemberAssignment: encodeAssignment(t.name, lanes[w.ID]),
		})
	}
	return members
}
