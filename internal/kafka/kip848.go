package kafka

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

// Under KIP-848 the server sets these. A client learns of a move at its next heartbeat.
const (
	heartbeatInterval = 100 * time.Millisecond
	sessionTimeout    = 10 * time.Second
)

func (c call) consumerGroupHeartbeat(ctx context.Context, q *kmsg.ConsumerGroupHeartbeatRequest, r *kmsg.ConsumerGroupHeartbeatResponse) error {
	if q.MemberEpoch < 0 {
		r.MemberID, r.MemberEpoch = &q.MemberID, q.MemberEpoch
		return c.leave(q.Group, q.MemberID)
	}
	member, err := c.heartbeater(ctx, q)
	if err != nil {
		return err
	}
	defer c.attend(member)()
	t, err := c.catalog.lane(ctx, member.Topic, 0)
	if err != nil {
		return err
	}
	var lanes []int32
	member.Do(func(state *groups.Consumer, now time.Time) {
		lanes, r.MemberEpoch = state.Reconcile(now, q.MemberEpoch, t.ownedIn(q.Topics))
	})
	r.MemberID, r.HeartbeatIntervalMillis = &member.ID, int32(heartbeatInterval.Milliseconds())
	// A client that missed the last answer still has an older epoch, and so gets it again.
	if q.MemberEpoch != r.MemberEpoch {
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
		// It is answered before its worker is let in, since librdkafka hangs up on a heartbeat that takes longer than their
		// interval. Under this protocol, UNKNOWN_MEMBER_ID fails just the commit, and librdkafka would retry STALE_MEMBER_EPOCH.
		timeouts := groups.Timeouts{Session: sessionTimeout, Rebalance: millis(q.RebalanceTimeoutMillis)}
		return c.join(ctx, consumer.Spec{Key: c.key(q.Group, q.MemberID), Timeouts: timeouts, Lost: kerr.UnknownMemberID}, q.SubscribedTopicNames)
	}
	return c.find(q.Group, q.MemberID, q.SubscribedTopicNames...)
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
	return onlyLanes(owned)
}
