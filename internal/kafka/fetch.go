package kafka

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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
	// The ends of lanes that a consumer holds are asked for again after rangesRenewal, and not used after rangesMaxAge.
	rangesRenewal = 500 * time.Millisecond
	rangesMaxAge  = 2 * rangesRenewal
	// rangesPatience bounds the wait for them in a fetch that names no wait of its own.
	rangesPatience = 2 * time.Second
	// failurePause is how long an answer with nothing but errors is held back.
	failurePause = 500 * time.Millisecond
	// doubtPause is the time between looks at a lane that may be the caller's own.
	doubtPause = 50 * time.Millisecond
	// firstFetchOfBatches is the first version whose clients read record batches.
	firstFetchOfBatches = 4
)

// wanted is one lane of a fetch.
type wanted struct {
	topic  *topic
	lane   int
	offset uint64
	limit  int
	behind bool // the lane is known to have events there
	stale  bool // its end may have moved on since the cluster last said
	answer *kmsg.FetchResponseTopicPartition
}

// fetch answers as soon as any lane has events.
func (c call) fetch(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) error {
	switch {
	case q.Version < firstFetchOfBatches:
		return fmt.Errorf("fetching needs a client of Kafka 0.11 or later: %w", kerr.UnsupportedVersion)
	case q.SessionEpoch > 0:
		r.ErrorCode = kerr.FetchSessionIDNotFound.Code
		return nil
	}
	wait := waitOf(q)
	if c.walk.underWay() {
		wait = 0
	}
	waiting, stop := context.WithTimeout(ctx, wait)
	defer stop()
	named := lanesOf(q)
	c.peer.BeginFetch(c.caller, named)
	lanes, failed := c.planFetch(ctx, q, named, r)
	defer c.fetches.begin(lanes)()
	defer withholdStaleEnds(lanes)
	for {
		found := c.gather(ctx, lanes, min(int(q.MaxBytes), maxFetchBytes), mayBeKafkaPython(q))
		var again <-chan time.Time
		switch {
		case found.events || found.probe || c.peer.Nudged():
			return nil
		case found.failure || failed:
			// Clients ask again at once, so they would report it thousands of times.
			select {
			case <-time.After(failurePause):
			case <-waiting.Done():
			}
			return nil
		case found.doubt:
			again = time.After(doubtPause)
		}
		select {
		case <-c.peer.Wake:
		case <-again:
		case <-waiting.Done():
			return nil
		}
	}
}

// waitOf rounds up, since kafka-go rounds down and takes an empty answer that comes early for a broken connection.
func waitOf(q *kmsg.FetchRequest) time.Duration {
	if q.MaxWaitMillis <= 0 {
		return 0
	}
	return time.Duration(q.MaxWaitMillis)*time.Millisecond + time.Millisecond
}

func lanesOf(q *kmsg.FetchRequest) map[string][]int {
	lanes := map[string][]int{}
	for _, t := range q.Topics {
		numbers := slices.Grow(lanes[t.Topic], len(t.Partitions))
		for _, p := range t.Partitions {
			numbers = append(numbers, int(p.Partition))
		}
		lanes[t.Topic] = numbers
	}
	return lanes
}

// planFetch gives each lane an empty answer, and returns those that can be read.
func (c call) planFetch(ctx context.Context, q *kmsg.FetchRequest, named map[string][]int, r *kmsg.FetchResponse) (lanes []wanted, failed bool) {
	for _, asked := range q.Topics {
		answers := make([]kmsg.FetchResponseTopicPartition, len(asked.Partitions))
		r.Topics = append(r.Topics, kmsg.FetchResponseTopic{Topic: asked.Topic, Partitions: answers})
		var ranges []tallylog.LaneRange
		var ranged *topic
		var stale bool
		var rangesErr error
		for i, p := range asked.Partitions {
			a := &answers[i]
			a.Default()
			a.Partition, a.HighWatermark, a.RecordBatches = p.Partition, -1, []byte{}
			t, err := c.catalog.lane(ctx, asked.Topic, p.Partition)
			if err == nil && t != ranged {
				ranged = t
				ranges, stale, rangesErr = c.fetches.ranges(ctx, t, c.peer.Holds(t.name, named[t.name]), cmp.Or(waitOf(q), rangesPatience))
			}
			if err == nil && p.FetchOffset < 0 {
				err = fmt.Errorf("offset %d: %w", p.FetchOffset, unreadable)
			}
			if err = cmp.Or(err, rangesErr); err != nil {
				a.ErrorCode, failed = c.code(ofTopics, err), true
				continue
			}
			a.LogStartOffset = int64(ranges[p.Partition].Start)
			raiseEnd(a, ranges[p.Partition].End)
			lanes = append(lanes, wanted{t, int(p.Partition), uint64(p.FetchOffset), int(p.PartitionMaxBytes), p.FetchOffset < a.HighWatermark, stale, a})
		}
	}
	return lanes, failed
}

// raiseEnd says that a lane reaches at least an offset. With no transactions, all of it is stable.
func raiseEnd(a *kmsg.FetchResponseTopicPartition, end uint64) {
	a.HighWatermark = max(a.HighWatermark, int64(end))
	a.LastStableOffset = a.HighWatermark
}

// withholdStaleEnds says that they are not known. An error would do too, but kafka-go hands that to its program.
// Such lanes are given no events, since a program compares those with the end to see whether it has read all.
func withholdStaleEnds(lanes []wanted) {
	for _, w := range lanes {
		if w.stale {
			w.answer.HighWatermark, w.answer.LastStableOffset = -1, -1
		}
	}
}

// findings is what one look at a fetch's lanes came to.
type findings struct{ events, probe, failure, doubt bool }

// gather puts what is at hand in the answers.
func (c call) gather(ctx context.Context, lanes []wanted, limit int, mayProbe bool) (found findings) {
	f := c.fetches
	f.batches = f.batches[:0]
	for _, w := range lanes {
		g, standing := c.peer.Claim(w.topic.name, w.lane, w.offset)
		if standing == consumer.Lapsed || standing == consumer.Doubtful {
			found.doubt = found.doubt || standing == consumer.Doubtful
			continue
		}
		events, err := c.eventsFor(ctx, w, g)
		if g == nil && !w.stale {
			served, doubt, refusal := c.withoutEpoch(w, events)
			events, found.doubt, err = served, found.doubt || doubt, cmp.Or(err, refusal)
		}
		if err != nil {
			w.answer.ErrorCode, found.failure = c.code(ofTopics, err), true
		}
		if len(events) == 0 || w.stale {
			continue
		}
		raiseEnd(w.answer, w.offset+uint64(len(events)))
		start := len(f.batches)
		if start > 0 && start >= limit {
			continue
		}
		var stamps []tallylog.Header
		if g != nil {
			if events = events[:g.Ration(w.offset, len(events), mayProbe)]; len(events) == 0 {
				found.probe = true
				continue
			}
			stamps = []tallylog.Header{g.Stamp}
		}
		var count int
		f.batches, count = records.Append(f.batches, events, stamps, min(w.limit, limit-start))
		if err := c.catalog.accepted(); err != nil {
			w.answer.ErrorCode, found.failure = c.code(ofTopics, err), true
			continue
		}
		if g != nil {
			g.Serve(w.offset, w.offset+uint64(count))
		} else if !c.peer.ServeOutside(w.topic.name, w.lane, w.offset, w.offset+uint64(count)) {
			found.doubt = true
			continue
		}
		w.answer.RecordBatches, found.events = f.batches[start:], true
		c.metrics.served.Add(float64(count))
	}
	return found
}

// eventsFor returns a lane's events at hand. They come from the worker of a grant, if there
// is one and it still has them, and otherwise from a reader.
func (c call) eventsFor(ctx context.Context, w wanted, g *consumer.Grant) ([]tallylog.Record, error) {
	if g != nil {
		if ok, err := g.Seek(c.peer, w.offset, uint64(w.answer.HighWatermark)); !ok {
			return nil, err
		}
		raiseEnd(w.answer, w.offset) // it was served up to there
		if events, ok := g.Peek(w.offset); ok {
			return events, nil
		}
	}
	// A consumer that has gone back must not wait for readers' turns, or it would lose its lane.
	if g == nil && !c.fetches.hasRoom(w) {
		return nil, nil
	}
	return c.fetches.read(ctx, w)
}
