package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

// offsetCommit promises an answer, for when the group has accepted the offsets.
func (c call) offsetCommit(_ context.Context, q *kmsg.OffsetCommitRequest, r *kmsg.OffsetCommitResponse) error {
	member, err := c.find(q.Group, q.MemberID)
	if err != nil {
		return c.survivable(q, err)
	}
	attended := c.attend(member)
	commits, lanes := map[*kmsg.OffsetCommitResponseTopicPartition]*consumer.Commit{}, 0
	for _, asked := range q.Topics {
		answers := make([]kmsg.OffsetCommitResponseTopicPartition, len(asked.Partitions))
		r.Topics, lanes = append(r.Topics, kmsg.OffsetCommitResponseTopic{Topic: asked.Topic, Partitions: answers}), lanes+1+len(answers)
		for i, p := range asked.Partitions {
			strand, _ := consumer.Strand(member.Topics, asked.Topic, p.Partition)
			commit, err := c.startCommit(member, q.Generation, asked.Topic, p)
			if answers[i].Partition, answers[i].ErrorCode = p.Partition, c.code(ofGroups, c.survivable(q, err)); err == nil {
				commits[&answers[i]] = commit
				c.noteSeek(strand, p, commit.Behind)
			}
		}
	}
	if member.Crawls() {
		c.warn("a consumer commits after each event, so it handles only one for each block: in kafka-go, set CommitInterval",
			"client", c.clientID, "from", c.origin, "group", q.Group)
	}
	// The client's heartbeats queue behind this request, and it gives up its lanes if none is answered for its session.
	deadline, answered := time.Now().Add(min(member.Session/2, c.Timeout)), member.AwaitCommit(len(commits))
	c.promised = promise{lanes, func() {
		defer attended()
		defer answered()
		ctx, cancel := context.WithDeadline(c.link, deadline)
		defer cancel()
		for a, commit := range commits {
			a.ErrorCode = c.code(ofGroups, c.survivable(q, cmp.Or(commit.Wait(ctx), c.catalog.accepted())))
		}
	}}
	return nil
}

func (c call) startCommit(member *consumer.Consumer, generation int32, topic string, p kmsg.OffsetCommitRequestTopicPartition) (*consumer.Commit, error) {
	strand, _ := consumer.Strand(member.Topics, topic, p.Partition)
	switch {
	case !slices.Contains(member.Topics, topic):
		return nil, kerr.UnknownTopicOrPartition
	case p.Offset < 0:
		return nil, fmt.Errorf("%d is no offset: %w", p.Offset, kerr.PolicyViolation)
	}
	commit, err := member.Commit(generation, strand, uint64(p.Offset), c.catalog.allowsSkips(member.GroupName))
	switch {
	case errors.Is(err, groups.ErrSentBack):
		c.warn("refused a commit", "client", c.clientID, "from", c.origin, "group", member.Group, "topic", topic, "lane", p.Partition, "offset", p.Offset, "error", err)
	case errors.Is(err, groups.ErrRewind):
		c.metrics.rewinds.Inc()
	case err == nil && commit.Behind:
		c.metrics.rewinds.Inc()
		c.warn("a commit below the group's offset moved nothing", "client", c.clientID, "from", c.origin, "group", member.Group, "topic", topic, "lane", p.Partition, "offset", p.Offset)
	}
	return commit, err
}

func (c call) offsetFetch(ctx context.Context, q *kmsg.OffsetFetchRequest, r *kmsg.OffsetFetchResponse) error {
	const firstWithManyGroups = 8
	if q.Version < firstWithManyGroups {
		return c.offsetFetchOfOne(ctx, q, r)
	}
	seen := map[string]bool{}
	for _, asked := range q.Groups {
		if !seen[asked.Group] {
			seen[asked.Group] = true
			topics, err := c.committed(ctx, asked)
			r.Groups = append(r.Groups, kmsg.OffsetFetchResponseGroup{Group: asked.Group, Topics: topics, ErrorCode: c.code(ofGroups, err)})
		}
	}
	return nil
}

// offsetFetchOfOne converts to and from the newer form.
func (c call) offsetFetchOfOne(ctx context.Context, q *kmsg.OffsetFetchRequest, r *kmsg.OffsetFetchResponse) error {
	asked := kmsg.OffsetFetchRequestGroup{Group: q.Group}
	for _, t := range q.Topics {
		asked.Topics = append(asked.Topics, kmsg.OffsetFetchRequestGroupTopic{Topic: t.Topic, Partitions: t.Partitions})
	}
	topics, err := c.committed(ctx, asked)
	for _, t := range topics {
		answers := kmsg.OffsetFetchResponseTopic{Topic: t.Topic}
		for _, p := range t.Partitions {
			answers.Partitions = append(answers.Partitions, kmsg.OffsetFetchResponseTopicPartition(p))
		}
		r.Topics = append(r.Topics, answers)
	}
	return err
}

// committed gives every lane of a group an offset or an error, since "no offset" makes a client reset.
func (c call) committed(ctx context.Context, asked kmsg.OffsetFetchRequestGroup) (topics []kmsg.OffsetFetchResponseGroupTopic, err error) {
	own, offsets, err := c.groupOffsets(ctx, asked)
	// Many clients need a group.id even to read lanes of their own choice.
	_, voted := c.catalog.voted.Load(asked.Group)
	ungrouped := errors.Is(err, tallylog.ErrNotFound) && c.UnknownGroups != Refuse && !voted && c.member == nil
	if ungrouped {
		err = nil
	}
	if err = cmp.Or(err, c.catalog.follow(ctx)); err != nil {
		return nil, err
	}
	if asked.Topics == nil && !ungrouped {
		for place, partitions := range byPlace(len(own), slices.Sorted(maps.Keys(offsets))) {
			asked.Topics = append(asked.Topics, kmsg.OffsetFetchRequestGroupTopic{Topic: own[place], Partitions: partitions})
		}
	}
	for _, t := range asked.Topics {
		answers := kmsg.OffsetFetchResponseGroupTopic{Topic: t.Topic}
		for _, lane := range t.Partitions {
			a := kmsg.OffsetFetchResponseGroupTopicPartition{Partition: lane, Offset: -1, LeaderEpoch: -1, Metadata: new("")}
			strand, _ := consumer.Strand(own, t.Topic, lane)
			if offset, ok := offsets[strand]; ok {
				a.Offset = int64(offset)
			} else if !ungrouped {
				a.ErrorCode = kerr.UnknownTopicOrPartition.Code
			}
			answers.Partitions = append(answers.Partitions, a)
		}
		topics = append(topics, answers)
	}
	return topics, nil
}

// groupOffsets returns a group's topics, and by strand the offsets that were asked for, or more.
func (c call) groupOffsets(ctx context.Context, asked kmsg.OffsetFetchRequestGroup) ([]string, map[int32]uint64, error) {
	// An owner knows them, which matters since sarama asks for one lane at a time.
	if m := c.member; m != nil && len(asked.Topics) > 0 && m.Group == asked.Group {
		var strands []int32
		for _, t := range asked.Topics {
			strands = append(strands, strandsOf(m.Topics, t.Topic, t.Partitions)...)
		}
		if offsets, ok := m.Committed(strands); ok {
			c.followSeeks(offsets)
			_, err := c.catalog.lane(ctx, m.Topics[0], 0)
			return m.Topics, offsets, err
		}
	}
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return nil, nil, err
	}
	topics, group, err := c.describeGroup(ctx, info, asked.Group)
	if err != nil {
		return nil, nil, err
	}
	offsets := map[int32]uint64{}
	for _, l := range group.Lanes {
		strand, _ := consumer.Strand(topics, l.Topic, int32(l.Lane))
		offsets[strand] = l.Committed
	}
	return topics, offsets, nil
}

// describeGroup also returns the topics of the description, since the group may have been made anew since the view.
func (c call) describeGroup(ctx context.Context, info *view, name string) (topics []string, _ *tallylog.GroupInfo, _ error) {
	g, err := info.group(name)
	if err != nil {
		return nil, nil, err
	}
	described, err := c.catalog.client.DescribeGroup(ctx, g.Name)
	if err != nil {
		return nil, nil, err
	}
	for _, l := range described.Lanes {
		if l.Lane == 0 {
			topics = append(topics, l.Topic)
		}
	}
	return topics, described, g.is(described.ID)
}
