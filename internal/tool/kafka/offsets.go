package kafka

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
)

// In ListOffsets, these stand in for a time.
const (
	latest   = -1
	earliest = -2
)

// maxSearchWidth bounds how far a search by time reads past its answer.
const maxSearchWidth = 4096

type topicTime struct {
	topic  *topic
	millis int64
}

type offsetAnswers []*kmsg.ListOffsetsResponseTopicPartition

// listOffsets asks the cluster once for each topic and time in a request.
func (c call) listOffsets(ctx context.Context, q *kmsg.ListOffsetsRequest, r *kmsg.ListOffsetsResponse) error {
	const maxTimes = 512
	oldest := time.Now()
	if len(q.Topics) == 1 && len(q.Topics[0].Partitions) == 1 {
		p := q.Topics[0].Partitions[0]
		oldest = c.walk.oldest(question{c.catalog.known(q.Topics[0].Topic), p.Partition, p.Timestamp})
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
		code := c.code(ofTopics, c.findOffsets(ctx, at, oldest, answers))
		for _, a := range answers {
			if a.ErrorCode = code; a.Offset >= 0 {
				a.OldStyleOffsets = []int64{a.Offset}
			}
		}
	}
	return nil
}

func (c call) findOffsets(ctx context.Context, at topicTime, oldest time.Time, answers offsetAnswers) error {
	if at.millis >= 0 {
		return c.findRecords(ctx, at, answers)
	}
	ranges, err := at.topic.ranges.since(ctx, oldest)
	if err != nil {
		return err
	}
	for _, a := range answers {
		if a.Offset = int64(ranges[a.Partition].Start); at.millis == latest {
			a.Offset = int64(ranges[a.Partition].End)
		}
	}
	return nil
}

// findRecords gives the offset and timestamp of each lane's first record that was both appended
// and stamped at or after a time. A lane with none keeps -1 for both, which clients take for null.
func (c call) findRecords(ctx context.Context, at topicTime, answers offsetAnswers) error {
	client := c.catalog.client
	// Asked for first, so that what is appended meanwhile, and perhaps before the time, is left out.
	ranges, err := at.topic.ranges.since(ctx, time.Now())
	if err != nil {
		return err
	}
	offsets, err := client.OffsetsAt(ctx, at.topic.name, time.UnixMilli(at.millis))
	// Kafka's question is for the first record that is still kept.
	if err != nil && (offsets == nil || !errors.Is(err, tallylog.ErrTrimmed)) {
		return err
	}
	found := map[int]stamped{}
	// It is nearly always the first record, but a producer may have stamped any number earlier.
	for width := uint64(1); ; width = min(16*width, maxSearchWidth) {
		span := tallylog.Span{Topic: at.topic.name, From: map[int]uint64{}, To: map[int]uint64{}}
		for _, a := range answers {
			lane := int(a.Partition)
			if record, ok := found[lane]; ok {
				a.Offset, a.Timestamp = record.offset, record.millis
			} else if offsets[lane] < ranges[lane].End {
				span.From[lane], span.To[lane] = offsets[lane], min(offsets[lane]+width, ranges[lane].End)
			}
		}
		if span.Lanes = slices.Collect(maps.Keys(span.From)); span.Lanes == nil {
			return nil
		}
		for record, err := range client.Read(ctx, span) {
			if err != nil {
				return err
			}
			offsets[record.Lane] = record.Offset + 1
			if _, ok := found[record.Lane]; !ok && record.Timestamp.UnixMilli() >= at.millis {
				found[record.Lane] = stamped{int64(record.Offset), record.Timestamp.UnixMilli()}
			}
		}
	}
}

type stamped struct{ offset, millis int64 }
