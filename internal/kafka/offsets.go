package kafka

import (
	"context"
	"fmt"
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

func (c call) listOffsets(ctx context.Context, q *kmsg.ListOffsetsRequest, r *kmsg.ListOffsetsResponse) error {
	search := offsetSearch{client: c.catalog.client, began: time.Now(), found: map[topicTime]offsetsFound{}}
	for _, asked := range q.Topics {
		answers := kmsg.ListOffsetsResponseTopic{Topic: asked.Topic}
		for _, p := range asked.Partitions {
			a := kmsg.NewListOffsetsResponseTopicPartition()
			t, err := c.catalog.lane(ctx, asked.Topic, p.Partition)
			if err == nil {
				found := search.find(ctx, topicTime{t, p.Timestamp})
				if err = found.err; err == nil {
					a.Offset, a.Timestamp = int64(found.offsets[p.Partition]), max(p.Timestamp, -1)
					a.OldStyleOffsets = []int64{a.Offset}
				}
			}
			a.Partition, a.ErrorCode = p.Partition, c.code(ofTopics, err)
			answers.Partitions = append(answers.Partitions, a)
		}
		r.Topics = append(r.Topics, answers)
	}
	return nil
}

type topicTime struct {
	topic  *topic
	millis int64
}

type offsetsFound struct {
	offsets []uint64 // by lane
	err     error
}

// offsetSearch asks the cluster once for each topic and time in a request.
type offsetSearch struct {
	client *tallylog.Client
	began  time.Time
	found  map[topicTime]offsetsFound
}

func (s offsetSearch) find(ctx context.Context, at topicTime) offsetsFound {
	const maxTimes = 512
	found, ok := s.found[at]
	switch {
	case ok:
		return found
	case at.millis < earliest || len(s.found) == maxTimes:
		return offsetsFound{err: fmt.Errorf("a request may name %d times, none below %d: %w", maxTimes, earliest, kerr.InvalidRequest)}
	case at.millis >= 0:
		found.offsets, found.err = s.client.OffsetsAt(ctx, at.topic.name, time.UnixMilli(at.millis))
	default:
		var ranges []tallylog.LaneRange
		ranges, found.err = at.topic.ranges.since(ctx, s.began)
		for _, r := range ranges {
			offset := r.Start
			if at.millis == latest {
				offset = r.End
			}
			found.offsets = append(found.offsets, offset)
		}
	}
	s.found[at] = found
	return found
}
