package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/kafka/stamps"
)

// In ListOffsets, these stand in for a time.
const (
	latest   = -1
	earliest = -2
)

type topicTime struct {
	topic  *topic
	millis int64
}

type offsetAnswers []*kmsg.ListOffsetsResponseTopicPartition

// listOffsets asks the cluster once for each topic and time in a request.
func (c call) listOffsets(ctx context.Context, q *kmsg.ListOffsetsRequest, r *kmsg.ListOffsetsResponse) error {
	const maxTimes = 512
	if len(q.Topics) == 1 && len(q.Topics[0].Partitions) == 1 {
		defer c.walk.step()()
		c.hearFromOpener(q.Topics[0].Topic, q.Topics[0].Partitions[0].Partition)
	}
	wanted := map[topicTime]offsetAnswers{}
	for _, asked := range q.Topics {
		answers := make([]kmsg.ListOffsetsResponseTopicPartition, len(asked.Partitions))
		r.Topics = append(r.Topics, kmsg.ListOffsetsResponseTopic{Topic: asked.Topic, Partitions: answers})
		for i, p := range asked.Partitions {
			answers[i].Default()
			t, err := c.catalog.lane(ctx, asked.Topic, p.Partition)
			at := topicTime{t, p.Timestamp}
			if err == nil && (at.millis < earliest || wanted[at] == nil && len(wanted) == maxTimes) {
				err = fmt.Errorf("a request may name %d times, none below %d: %w", maxTimes, earliest, kerr.InvalidRequest)
			}
			if answers[i].Partition, answers[i].ErrorCode = p.Partition, c.code(ofTopics, err); err == nil {
				wanted[at] = append(wanted[at], &answers[i])
			}
		}
	}
	for at, answers := range wanted {
		err := c.findOffsets(ctx, at, answers)
		err = cmp.Or(c.catalog.follow(ctx), err)
		code := c.code(ofTopics, err)
		for _, a := range answers {
			if a.ErrorCode = code; err != nil {
				a.Offset, a.Timestamp = -1, -1
			} else if a.Offset >= 0 {
				if a.OldStyleOffsets = []int64{a.Offset}; at.millis != latest {
					c.starts.Add(callerLane{c.caller(), topicLane{at.topic, int(a.Partition)}}, uint64(a.Offset))
				}
			}
		}
	}
	return nil
}

// hearFromOpener keeps a consumer alive while it asks about its new lanes. sarama's heartbeats wait behind those questions.
func (c call) hearFromOpener(topic string, lane int32) {
	if c.member == nil {
		return
	}
	if strand, ok := consumer.Strand(c.member.Topics, topic, lane); ok {
		c.member.Do(func(state *groups.Consumer, now time.Time) {
			if state.Opening(strand) {
				state.Heard(now, c.number)
			}
		})
	}
}

func (c call) findOffsets(ctx context.Context, at topicTime, answers offsetAnswers) error {
	if at.millis >= 0 {
		return c.findRecords(ctx, at, answers)
	}
	var lanes []uint32
	for _, a := range answers {
		lanes = append(lanes, uint32(a.Partition))
	}
	ranges, err := c.catalog.currentRanges(ctx, at.topic, lanes)
	if err != nil {
		return err
	}
	archived, own := stamps.Archived(c.Clients.Any(), at.topic.name), c.consumers.Of(c.caller(), at.topic.name)
	for i, a := range answers {
		if a.Offset = int64(ranges[i].Start); at.millis == latest {
			a.Offset = int64(ranges[i].End)
		} else if archived {
			a.Offset = int64(own.Earliest(a.Partition, uint64(a.Offset)))
		}
	}
	return nil
}

// findRecords gives the offset and timestamp of each lane's first record that is stamped at or
// after a time. A lane with none keeps -1 for both, which clients take for null.
func (c call) findRecords(ctx context.Context, at topicTime, answers offsetAnswers) error {
	var lanes []int
	for _, a := range answers {
		lanes = append(lanes, int(a.Partition))
	}
	t := stamps.Topic{Client: c.Clients.Next(), Name: at.topic.name, Index: &at.topic.stamps, Ranges: func(ctx context.Context) ([]tallylog.LaneRange, error) {
		return at.topic.ranges.since(ctx, time.Now())
	}}
	found, err := t.First(ctx, lanes, at.millis)
	if errors.Is(err, stamps.ErrLost) {
		return fmt.Errorf("%w: name an offset instead, which 'tallylog consume --since TIME --json' finds by when events were appended: %w", err, unreadable)
	}
	for _, a := range answers {
		if record, ok := found[int(a.Partition)]; ok {
			a.Offset, a.Timestamp = record.Offset, record.Millis
		}
	}
	return err
}

const (
	// A client is on a walk once it has asked so often, with no pause as long as walkPause.
	walkAfter = 4
	walkPause = 100 * time.Millisecond
)

// walk spots a client that asks for lanes' starts and ends in one request each, as sarama does.
type walk struct {
	steps int
	last  time.Time // when the last was answered
}

// step counts a question, and returns the function that notes its answer.
func (w *walk) step() (answered func()) {
	if time.Since(w.last) >= walkPause {
		w.steps = 0
	}
	w.steps++
	return func() { w.last = time.Now() }
}

// underWay reports whether more questions are likely to be waiting for the connection.
func (w *walk) underWay() bool { return w.steps > walkAfter && time.Since(w.last) < walkPause }
