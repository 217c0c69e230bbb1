package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// nodeID is the gateway's, as the only broker.
const nodeID = 0

var errTransactions = fmt.Errorf("this Tallylog gateway has no transactions, so leave transactional.id unset: %w", kerr.TransactionalIDAuthorizationFailed)

func (c call) metadata(ctx context.Context, q *kmsg.MetadataRequest, r *kmsg.MetadataResponse) error {
	r.Brokers = []kmsg.MetadataResponseBroker{{NodeID: nodeID, Host: c.self.host, Port: c.self.port}}
	r.ControllerID, r.AuthorizedOperations = nodeID, mayDescribe
	all := q.Topics == nil || q.Version == 0 && len(q.Topics) == 0
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		if all || ofTopics.of(err) == ofTopics.trouble {
			// The answer has room for an error only beside a topic, and would say that there are none.
			// librdkafka takes even LEADER_NOT_AVAILABLE for a topic that does not exist.
			c.drop(fmt.Errorf("cannot list the topics: %w", err))
		}
		return err
	}
	r.ClusterID = &info.Name
	if all {
		for _, t := range info.Topics {
			if info.allowed[t.Name] != mayDescribe { // a pattern would otherwise match other members' topics
				r.Topics = append(r.Topics, c.metadataOf(info.topics[t.Name]))
			}
		}
	}
	listed := map[*topic]bool{}
	for _, asked := range q.Topics {
		switch t := info.find(asked); {
		case t == nil:
			if asked.Topic != nil {
				c.warn("a client asked for an unknown topic: topics are made with 'tallylog topic create'", "client", c.clientID, "topic", *asked.Topic)
			}
			r.Topics = append(r.Topics, unknownTopic(asked))
		case !listed[t]:
			listed[t] = true
			r.Topics = append(r.Topics, c.metadataOf(t))
		}
	}
	return nil
}

func (v *view) find(asked kmsg.MetadataRequestTopic) *topic {
	if asked.Topic != nil && *asked.Topic != "" {
		return v.topics[*asked.Topic]
	}
	for _, t := range v.topics {
		if t.id == asked.TopicID {
			return t
		}
	}
	return nil
}

func unknownTopic(asked kmsg.MetadataRequestTopic) kmsg.MetadataResponseTopic {
	m := kmsg.MetadataResponseTopic{Topic: asked.Topic, TopicID: asked.TopicID, ErrorCode: kerr.UnknownTopicOrPartition.Code}
	if asked.Topic == nil {
		m.ErrorCode = kerr.UnknownTopicID.Code
	}
	return m
}

func (c call) metadataOf(t *topic) kmsg.MetadataResponseTopic {
	m := kmsg.NewMetadataResponseTopic()
	m.Topic, m.TopicID, m.AuthorizedOperations = &t.name, t.id, c.catalog.operations(identity.KindTopic, t.name)
	replicas := []int32{nodeID}
	for lane := range t.shown(c.Partitions[t.name]) {
		// With no leader epoch, clients never look for a truncated log.
		m.Partitions = append(m.Partitions, kmsg.MetadataResponseTopicPartition{Partition: lane, Leader: nodeID, LeaderEpoch: -1, Replicas: replicas, ISR: replicas})
	}
	return m
}

// shown returns how many partitions clients are told of: all, or else the most that the topic may have had within a bound.
func (t *topic) shown(bound int) (partitions int32) {
	for _, lanes := range *t.counts.Load() {
		if bound == 0 || int(lanes) <= bound {
			partitions = max(partitions, int32(lanes))
		}
	}
	return cmp.Or(partitions, int32(slices.Min(*t.counts.Load())))
}

// mayRead keeps a reader from taking the partitions that it is shown for the whole topic.
func (g *Gateway) mayRead(topics ...string) error {
	for _, topic := range topics {
		if g.Partitions[topic] > 0 {
			return fmt.Errorf("this gateway has --partitions for topic %s, so it is only for its producers: %w", topic, kerr.TopicAuthorizationFailed)
		}
	}
	return nil
}

func (c call) findCoordinator(ctx context.Context, q *kmsg.FindCoordinatorRequest, r *kmsg.FindCoordinatorResponse) error {
	if q.CoordinatorType != 0 {
		return errTransactions
	}
	// Of a classic consumer's requests, only this one's answer has room for a reason. In an outage, the join gives the refusal.
	if err := c.untoldReason(q.CoordinatorKey); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := c.catalog.group(ctx, q.CoordinatorKey); errors.Is(err, tallylog.ErrNotFound) && c.UnknownGroups == Refuse {
		return err
	}
	r.NodeID, r.Host, r.Port = nodeID, c.self.host, c.self.port
	return nil
}
