package kafka

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// mayDescribe is the operations that everyone is authorized for. They are always given, since kafka-python fails if they are not.
const mayDescribe int32 = 1<<kmsg.ACLOperationDescribe | 1<<kmsg.ACLOperationDescribeConfigs

const mayRead, mayWrite int32 = 1 << kmsg.ACLOperationRead, 1 << kmsg.ACLOperationWrite

// operations returns what the profile may do with a topic or a group.
func (c *catalog) operations(kind identity.Kind, name string) int32 {
	own, allowed := blocking.Of(c.client), mayDescribe
	cluster, peer, member := own.Cluster(), own.Core.Credential.Peer, own.Core.Credential.Member
	add := func(operation int32, roles identity.Roles, memberMay bool) {
		if memberMay && peer.Roles.Has(roles) && peer.Denial(kind, name) == nil {
			allowed |= operation
		}
	}
	if id := wire.TopicID(cluster.TopicNamed(name).GetId()); kind == identity.KindTopic {
		add(mayRead, identity.Reader|identity.Worker, cluster.MayRead(member, id))
		add(mayWrite, identity.Producer, cluster.MayWrite(member, id))
	} else if c.mayWork(name) {
		allowed |= mayRead
	}
	return allowed
}

func (c call) describeCluster(ctx context.Context, _ *kmsg.DescribeClusterRequest, r *kmsg.DescribeClusterResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	r.ClusterID, r.ControllerID, r.ClusterAuthorizedOperations = info.Name, nodeID, mayDescribe
	r.Brokers = []kmsg.DescribeClusterResponseBroker{{NodeID: nodeID, Host: c.self.host, Port: c.self.port}}
	return nil
}

// describeConfigs gives the settings that tools show beside a topic or a broker. Nothing else has any.
func (c call) describeConfigs(ctx context.Context, q *kmsg.DescribeConfigsRequest, r *kmsg.DescribeConfigsResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	for _, asked := range q.Resources {
		a := kmsg.DescribeConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
		switch {
		case asked.ResourceType == kmsg.ConfigResourceTypeBroker:
			a.Configs = configs(asked.ConfigNames, map[string]any{
				"auto.create.topics.enable": false, "delete.topic.enable": false,
				"message.max.bytes": tallylog.MaxEventSize, "log.retention.ms": info.Settings.RetentionAge.Milliseconds(),
			})
		case asked.ResourceType != kmsg.ConfigResourceTypeTopic:
		case info.topics[asked.ResourceName] == nil:
			a.ErrorCode = kerr.UnknownTopicOrPartition.Code
		default:
			a.Configs = configs(asked.ConfigNames, map[string]any{
				"cleanup.policy": "delete", "max.message.bytes": tallylog.MaxEventSize, "retention.ms": retentionAge(info, asked.ResourceName).Milliseconds(),
			})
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

func configs(asked []string, all map[string]any) (list []kmsg.DescribeConfigsResponseResourceConfig) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if len(asked) == 0 || slices.Contains(asked, name) {
			list = append(list, kmsg.DescribeConfigsResponseResourceConfig{Name: name, Value: new(fmt.Sprint(all[name])), ReadOnly: true, Source: kmsg.ConfigSourceStaticBrokerConfig})
		}
	}
	return list
}

// describeLogDirs says that the gateway stores nothing. Java's client takes an answer with no folder for a refusal.
func (call) describeLogDirs(_ context.Context, _ *kmsg.DescribeLogDirsRequest, r *kmsg.DescribeLogDirsResponse) error {
	r.Dirs = []kmsg.DescribeLogDirsResponseDir{{Dir: "tallylog"}}
	return nil
}

// describeACLs answers as a Kafka with no authorizer does, at which consoles hide their page of ACLs.
func (call) describeACLs(_ context.Context, _ *kmsg.DescribeACLsRequest, r *kmsg.DescribeACLsResponse) error {
	r.ErrorCode, r.ErrorMessage = kerr.SecurityDisabled.Code, new("Tallylog has no ACLs: a profile's certificate has its rights")
	return nil
}

// describeQuotas gives an empty list, since Java's client fails at a null one.
func (call) describeQuotas(_ context.Context, _ *kmsg.DescribeClientQuotasRequest, r *kmsg.DescribeClientQuotasResponse) error {
	r.Entries = []kmsg.DescribeClientQuotasResponseEntry{}
	return nil
}

// listNone answers for the things that a gateway never has.
func (call) listNone(context.Context, kmsg.Request, kmsg.Response) error { return nil }

// groupsAtOnce is how many the gateway describes side by side.
const groupsAtOnce = 8

func (c call) listGroups(ctx context.Context, q *kmsg.ListGroupsRequest, r *kmsg.ListGroupsResponse) error {
	const firstWithStates, patience = 4, 3 * time.Second
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience) // an outage leaves only the states unknown
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(groupsAtOnce)
	r.Groups = make([]kmsg.ListGroupsResponseGroup, len(info.Groups))
	for i, g := range info.Groups {
		if r.Groups[i] = (kmsg.ListGroupsResponseGroup{Group: g.Name, ProtocolType: consumerProtocol, GroupState: "Unknown"}); q.Version >= firstWithStates {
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
	r.Groups = slices.DeleteFunc(r.Groups, func(g kmsg.ListGroupsResponseGroup) bool {
		return !slices.ContainsFunc(q.StatesFilter, func(state string) bool { return strings.EqualFold(state, g.GroupState) })
	})
	return err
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
			a.AuthorizedOperations = c.catalog.operations(identity.KindGroup, g.Name)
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
	lanes := map[uint64][]int32{}
	for _, l := range group.Lanes {
		lanes[l.Owner] = append(lanes[l.Owner], strandsOf(topics, l.Topic, []int32{int32(l.Lane)})...)
	}
	subscription := (&kmsg.ConsumerMemberMetadata{Topics: topics}).AppendTo(nil)
	for _, w := range group.Workers {
		members = append(members, kmsg.DescribeGroupsResponseGroupMember{
			MemberID: strconv.FormatUint(w.ID, 10), ClientID: w.Name, ClientHost: w.Member,
			ProtocolMetadata: subscription, MemberAssignment: encodeAssignment(topics, lanes[w.ID]),
		})
	}
	return members
}
