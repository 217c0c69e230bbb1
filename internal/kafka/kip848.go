package kafka

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/kafka/consumer"
)

// Under KIP-848 the server sets these. A client learns of a move at its next heartbeat.
const (
	heartbeatInterval = 100 * time.Millisecond
	sessionTimeout    = 10 * time.Second
)

func (c call) consumerGroupHeartbeat(ctx context.Context, q *kmsg.ConsumerGroupHeartbeatRequest, r *kmsg.ConsumerGroupHeartbeatResponse) error {
	if q.MemberEpoch < 0 {
		r.MemberID, r.MemberEpoch = &q.MemberID, q.MemberEpoch
		c.abandonJoin()
		return c.leave(q.Group, q.MemberID)
	}
	member, err := c.heartbeater(ctx, q)
	if err != nil {
		return err
	}
	member.Beat(c.peer)
	t, err := c.catalog.lane(ctx, member.Topic, 0)
	if err != nil {
		return err
	}
	lanes, generation := member.Reconcile(t.ownedIn(q.Topics))
	r.MemberID, r.MemberEpoch, r.HeartbeatIntervalMillis = &member.ID, generation, int32(heartbeatInterval.Milliseconds())
	// A client that missed the last answer still has an older epoch, and so gets it again.
	if q.MemberEpoch != generation {
		r.Assignment = &kmsg.ConsumerGroupHeartbeatResponseAssignment{}
		if len(lanes) > 0 {
			r.Assignment.Topics = []kmsg.ConsumerGroupHeartbeatResponseAssignmentTopic{{TopicID: t.id, Partitions: lanes}}
		}
	}
	return nil
}

// heartbeater returns the consumer that sent a heartbeat, which is a new one if its epoch is 0.
func (c call) heartbeater(ctx context.Context, q *kmsg.ConsumerGroupHeartbeatRequest) (*consumer.Consumer, error) {
	const maxMemberID = 256
	switch {
	case q.SubscribedTopicRegex != nil && *q.SubscribedTopicRegex != "":
		return nil, fmt.Errorf("subscribe to the group's topic by its name: %w", kerr.InvalidRegularExpression)
	case len(q.MemberID) > maxMemberID:
		return nil, fmt.Errorf("a member id has at most %d bytes: %w", maxMemberID, kerr.InvalidRequest)
	case q.MemberEpoch == 0:
		// Java turns this error into a CommitFailedException, and keeps its other lanes.
		spec := consumer.Spec{Group: q.Group, ID: q.MemberID, Timeout: sessionTimeout, Lost: kerr.StaleMemberEpoch}
		if c.library() == ofLibrdkafka {
			// It would retry the other for 45 s, and hand over no lane meanwhile.
			spec.Lost = kerr.RebalanceInProgress
			return c.joinSlowly(spec, q.SubscribedTopicNames)
		}
		return c.join(ctx, spec, q.SubscribedTopicNames)
	}
	member, err := c.find(q.Group, q.MemberID)
	if err == nil && len(q.SubscribedTopicNames) > 0 {
		err = checkSubscription(member.Spec, q.SubscribedTopicNames)
	}
	return member, err
}

// ownedIn returns the topic's lanes that a client reports, or nil if it reports no change.
func (t *topic) ownedIn(report []kmsg.ConsumerGroupHeartbeatRequestTopic) []int32 {
	if report == nil {
		return nil
	}
	owned := []int32{}
	for _, r := range report {
		if r.TopicID == t.id {
			owned = append(owned, r.Partitions...)
		}
	}
	return t.only(owned)
}
