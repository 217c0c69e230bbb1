package kafka

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
)

// Under KIP-848 the server sets these. A client learns of a move at its next heartbeat.
const (
	heartbeatInterval = 100 * time.Millisecond
	// slowHeartbeatInterval is for a client that allows a heartbeat no longer than that, though it may wait behind commits.
	slowHeartbeatInterval = time.Second
	sessionTimeout        = 10 * time.Second
)

func (c call) consumerGroupHeartbeat(ctx context.Context, q *kmsg.ConsumerGroupHeartbeatRequest, r *kmsg.ConsumerGroupHeartbeatResponse) error {
	if q.MemberEpoch < 0 {
		r.MemberID, r.MemberEpoch = &q.MemberID, q.MemberEpoch
		return c.leave(q.Group, q.MemberID)
	}
	member, err := c.heartbeater(ctx, q)
	if err != nil {
		return c.shownUnderKIP848(c.withReason(q.Group, err))
	}
	defer c.attend(member)()
	ids := make([][16]byte, len(member.Topics))
	for place, name := range member.Topics {
		t, err := c.catalog.lane(ctx, name, 0)
		if err != nil {
			return err
		}
		ids[place] = t.id
	}
	var strands []int32
	member.Do(func(state *groups.Consumer, now time.Time) {
		strands, r.MemberEpoch = state.Reconcile(now, q.MemberEpoch, ownedIn(q.Topics, member.Topics, ids))
	})
	r.MemberID, r.HeartbeatIntervalMillis = &member.ID, int32(heartbeatInterval.Milliseconds())
	if c.Has(quirks.HeartbeatsExpire) {
		r.HeartbeatIntervalMillis = int32(min(slowHeartbeatInterval, member.Patience/3).Milliseconds())
	}
	// A client that missed the last answer still has an older epoch, and so gets it again.
	if q.MemberEpoch != r.MemberEpoch {
		r.Assignment = &kmsg.ConsumerGroupHeartbeatResponseAssignment{}
		for place, partitions := range byPlace(len(ids), strands) {
			if len(partitions) > 0 {
				r.Assignment.Topics = append(r.Assignment.Topics, kmsg.ConsumerGroupHeartbeatResponseAssignmentTopic{TopicID: ids[place], Partitions: partitions})
			}
		}
	}
	return nil
}

// shownUnderKIP848 changes a refusal into one that clients show. librdkafka retries most others in silence.
func (c call) shownUnderKIP848(err error) error {
	code := ofGroups.of(err)
	if code == errSubscription || c.Has(quirks.HidesJoinErrors) && slices.Contains(programsFaults, code) {
		return coded{err, kerr.InvalidRequest}
	}
	return err
}

// heartbeater returns the consumer that sent a heartbeat, which is a new one if its epoch is 0.
func (c call) heartbeater(ctx context.Context, q *kmsg.ConsumerGroupHeartbeatRequest) (*consumer.Consumer, error) {
	const maxMemberID = 256
	if len(q.MemberID) > maxMemberID {
		return nil, fmt.Errorf("a member id has at most %d bytes: %w", maxMemberID, kerr.InvalidRequest)
	} else if q.MemberEpoch != 0 {
		return c.resubscribe(q.Group, q.MemberID, q.SubscribedTopicNames, q.SubscribedTopicRegex)
	}
	c.refused.note(c.key(q.Group, ""), c.number, nil, false) // it has let go of all
	subscription, err := subscribing(consumer.Subscription{}, q.SubscribedTopicNames, q.SubscribedTopicRegex)
	if err != nil {
		return nil, err
	}
	// It is answered before its worker is let in, since librdkafka hangs up on a heartbeat that takes longer than their
	// interval. Under this protocol, UNKNOWN_MEMBER_ID fails just the commit, and librdkafka would retry STALE_MEMBER_EPOCH.
	timeouts := groups.Timeouts{Session: sessionTimeout, Rebalance: millis(q.RebalanceTimeoutMillis)}
	return c.join(ctx, consumer.Spec{Key: c.key(q.Group, q.MemberID), Instance: q.InstanceID, Timeouts: timeouts, Lost: kerr.UnknownMemberID}, subscription)
}

// ownedIn returns the strands that a client reports of some topics, or nil if it reports no change.
func ownedIn(report []kmsg.ConsumerGroupHeartbeatRequestTopic, topics []string, ids [][16]byte) []int32 {
	if report == nil {
		return nil
	}
	owned := []int32{}
	for _, r := range report {
		if place := slices.Index(ids, r.TopicID); place >= 0 {
			owned = append(owned, strandsOf(topics, topics[place], r.Partitions)...)
		}
	}
	return owned
}
