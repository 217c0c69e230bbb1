package kafka

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	// maxFetchBytes keeps an answer within the buffers that a connection reuses.
	maxFetchBytes = keptBuffer / 2
	// rangesMaxAge is how stale the lanes' ends in a fetch's answer may get.
	rangesMaxAge = 500 * time.Millisecond
	// firstFetchOfBatches is the first version whose clients read record batches.
	firstFetchOfBatches = 4
)

// wanted is one lane of a fetch.
type wanted struct {
	topic  *topic
	lane   int
	offset uint64
	limit  int
	answer *kmsg.FetchResponseTopicPartition
}

// fetch answers as soon as any lane has events or an error.
func (c call) fetch(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) error {
	switch {
	case q.Version < firstFetchOfBatches:
		return fmt.Errorf("fetching needs a client of Kafka 0.11 or later: %w", kerr.UnsupportedVersion)
	case q.SessionEpoch > 0:
		r.ErrorCode = kerr.FetchSessionIDNotFound.Code
		return nil
	}
	waiting, stop := context.WithTimeout(ctx, time.Duration(q.MaxWaitMillis)*time.Millisecond)
	defer stop()
	lanes, failed := c.planFetch(ctx, q, r)
	defer c.fetches.tidy(time.Now())
	for !c.gather(ctx, lanes, min(int(q.MaxBytes), maxFetchBytes)) && !failed {
		select {
		case <-c.fetches.wake:
		case <-waiting.Done():
			return nil
		}
	}
	return nil
}

// planFetch gives each lane an empty answer, and returns those that can be read.
func (c call) planFetch(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) (lanes []wanted, failed bool) {
	for _, asked := range q.Topics {
		answers := make([]kmsg.FetchResponseTopicPartition, len(asked.Partitions))
		r.Topics = append(r.Topics, kmsg.FetchResponseTopic{Topic: asked.Topic, Partitions: answers})
		var ranges []tallylog.LaneRange
		var rangesErr error
		for i, p := range asked.Partitions {
			a := &answers[i]
			a.Default()
			a.Partition, a.HighWatermark, a.RecordBatches = p.Partition, -1, []byte{}
			t, err := c.catalog.lane(ctx, asked.Topic, p.Partition)
			if err == nil && ranges == nil && rangesErr == nil {
				ranges, rangesErr = c.fetches.ranges(ctx, t)
			}
			if err == nil && p.FetchOffset < 0 {
				err = fmt.Errorf("offset %d: %w", p.FetchOffset, kerr.PolicyViolation)
			}
			if err = cmp.Or(err, rangesErr); err != nil {
				a.ErrorCode, failed = c.code(ofTopics, err), true
				continue
			}
			a.LogStartOffset = int64(ranges[p.Partition].Start)
			raiseEnd(a, ranges[p.Partition].End)
			lanes = append(lanes, wanted{t, int(p.Partition), uint64(p.FetchOffset), int(p.PartitionMaxBytes), a})
		}
	}
	return lanes, failed
}

// raiseEnd says that a lane reaches at least an offset. With no transactions, all of it is stable.
func raiseEnd(a *kmsg.FetchResponseTopicPartition, end uint64) {
	a.HighWatermark = max(a.HighWatermark, int64(end))
	a.LastStableOffset = a.HighWatermark
}

// gather puts what is at hand in the answers, and reports whether there is any news.
func (c call) gather(ctx context.Context, lanes []wanted, limit int) (news bool) {
	f := c.fetches
	f.batches = f.batches[:0]
	for _, w := range lanes {
		events, grants, err := c.eventsFor(ctx, w)
		if err != nil {
			w.answer.ErrorCode, news = c.code(ofTopics, err), true
		}
		if len(events) == 0 {
			continue
		}
		raiseEnd(w.answer, w.offset+uint64(len(events)))
		start := len(f.batches)
		if start > 0 && start >= limit {
			continue
		}
		f.stamps = f.stamps[:0]
		for _, g := range grants {
			f.stamps = append(f.stamps, g.Stamp)
		}
		var count int
		f.batches, count = records.Append(f.batches, events, f.stamps, min(w.limit, limit-start))
		w.answer.RecordBatches, news = f.batches[start:], true
		for _, g := range grants {
			g.Serve(w.offset + uint64(count))
		}
	}
	return news
}

// eventsFor returns a lane's events at hand, and the grants under which they would be served.
// They come from a consumer's own worker if possible, and otherwise from a reader.
func (c call) eventsFor(ctx context.Context, w wanted) (events []tallylog.Record, under []*consumer.Grant, err error) {
	f, grants := c.fetches, c.consumers.Grants(c.caller, w.topic.name, w.lane)
	under = f.grants[:0]
	live := false
	for _, g := range grants {
		g.Notify(f.wake) // first, so that no change is missed
		if !g.Live() {
			continue
		}
		live = true
		if g.Reaches(w.offset) {
			under = append(under, g)
		}
	}
	f.grants = under
	if len(grants) > 0 && !live {
		return nil, nil, nil // the client has lost the lane, or may have, and does not know yet
	}
	for _, g := range under {
		raiseEnd(w.answer, w.offset) // it was served up to there
		if events, ok := g.Peek(w.offset); ok {
			return events, under, nil
		}
	}
	events, err = f.read(ctx, w)
	return events, under, err
}
