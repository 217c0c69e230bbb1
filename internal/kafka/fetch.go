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
)

const (
	// maxFetchBytes keeps an answer within the buffers that are used again.
	maxFetchBytes = keptBuffer / 2
	// endsPatience bounds the wait for the cluster in a fetch that names no wait of its own.
	endsPatience = 2 * time.Second
	// failurePause is how long an answer with nothing but errors is held back.
	failurePause = 500 * time.Millisecond
	// hurriedWait is the longest that a fetch is held at a gap, or once its consumer has been told to
	// join again. kafka-go stops all its lanes then, and joins only when each one's fetch is answered.
	hurriedWait = 500 * time.Millisecond
	// firstFetchOfBatches is the first version whose clients read record batches.
	firstFetchOfBatches = 4
)

// errNoReader is trouble that clients retry, since a consumer that has yet to hear of a restart fetches as a reader does.
var errNoReader = errors.New("a fetch that is no consumer's needs a gateway with the role reader")

// wanted is one lane of a fetch.
type wanted struct {
	topic       *topic
	lane        int
	offset, end uint64
	stale       bool // the end may have moved on since the cluster last said
	limit       int
	answer      *kmsg.FetchResponseTopicPartition
}

// fetching is a call that is a fetch.
type fetching struct{ call }

func (c call) fetch(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) error {
	if q.Version < firstFetchOfBatches {
		return fmt.Errorf("fetching needs a client of Kafka 0.11 or later: %w", kerr.UnsupportedVersion)
	}
	trim, refusal := c.fetches.session.Expand(q)
	if r.ErrorCode = refusal; refusal != 0 {
		return nil
	}
	var fetchers []consumer.Alike
	for _, t := range q.Topics {
		fetchers = append(fetchers, c.consumers.Of(c.caller(), t.Topic))
	}
	answered := consumer.AwaitRecords(fetchers)
	answered(fetching{c}.fill(ctx, q, r))
	trim(r)
	return nil
}

// fill answers as soon as the lanes have as many bytes as the client waits for. It returns the count of records.
func (c fetching) fill(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) (served int) {
	came, wait, limit := time.Now(), waitOf(q), min(int(q.MaxBytes), maxFetchBytes)
	if c.walk.underWay() {
		wait = 0
	}
	waiting, stop := context.WithTimeout(ctx, wait)
	defer stop()
	lanes, failed := c.planFetch(ctx, q, r)
	if c.turnBack(lanes) {
		return 0
	}
	defer c.fetches.begin(lanes)()
	var hurriedOver, holdOver <-chan time.Time
	for over := false; ; {
		stocks, failure, hurried := c.gather(lanes)
		if failed = failed || failure; len(stocks) > 0 && (over || failed || suffice(stocks, min(int(q.MinBytes), limit))) {
			served = c.serve(stocks, limit)
		}
		switch {
		case served > 0 || over:
			return served
		case failed:
			// Clients ask again at once, so they would report it thousands of times.
			select {
			case <-time.After(failurePause):
			case <-waiting.Done():
			}
			return 0
		case hurried && hurriedOver == nil:
			hurriedOver = time.After(hurriedWait - time.Since(came))
		}
		for i := 0; holdOver == nil && i < len(stocks); i++ {
			if hold := stocks[i].claim.Hold; hold < wait {
				holdOver = time.After(hold)
			}
		}
		select {
		case <-c.fetches.woken:
			continue
		case <-holdOver:
		case <-hurriedOver:
		case <-waiting.Done():
		}
		// What was held back must be looked at again, since a lane may have been lost meanwhile.
		if over = true; len(stocks) == 0 {
			return 0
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

// planFetch gives each lane an empty answer, and returns those that can be read.
func (c fetching) planFetch(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) (lanes []wanted, failed bool) {
	came, wait := time.Now(), cmp.Or(waitOf(q), endsPatience)
	waiting, stop := context.WithTimeout(ctx, wait)
	defer stop()
	asked, failed := c.lanesOf(waiting, q, r)
	held := map[*topic]bool{} // whether all its lanes are
	for _, w := range asked {
		claim := c.claim(w)
		if c.watchForStray(w, claim.Standing, came); claim.Standing != groups.Outside {
			c.fetches.endsOf(w.topic).hold(w.lane, position{claim.Standing, claim.Epochs, w.offset}, came)
		}
		if all, seen := held[w.topic]; all || !seen {
			held[w.topic] = claim.Standing != groups.Outside
		}
	}
	for t, held := range held {
		c.fetches.endsOf(t).ask(came, held)
	}
	var ranges []tallylog.LaneRange
	var stale bool
	var err error
	for i, w := range asked {
		if i == 0 || w.topic != asked[i-1].topic {
			ranges, stale, err = c.fetches.endsOf(w.topic).get(ctx, came, wait, held[w.topic])
		}
		if err != nil {
			w.answer.ErrorCode, failed = c.code(ofTopics, err), true
			continue
		}
		if w.stale = stale; ranges != nil {
			w.end, w.answer.LogStartOffset = rangeOf(ranges, w.lane).End, int64(rangeOf(ranges, w.lane).Start)
		}
		w.reach(w.end)
		lanes = append(lanes, w)
	}
	if ctx.Err() != nil && time.Since(came) > wait {
		c.warn("a reader got no answer, since the cluster takes longer to give a lane's end than it waits: in kafka-go, raise MaxWait",
			"client", c.clientID, "from", c.origin)
	}
	return lanes, failed
}

// lanesOf returns those that a fetch names, if they exist.
func (c fetching) lanesOf(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) (lanes []wanted, failed bool) {
	for _, asked := range q.Topics {
		answers := make([]kmsg.FetchResponseTopicPartition, len(asked.Partitions))
		r.Topics = append(r.Topics, kmsg.FetchResponseTopic{Topic: asked.Topic, Partitions: answers})
		for i, p := range asked.Partitions {
			a := &answers[i]
			a.Default()
			a.Partition, a.HighWatermark, a.RecordBatches = p.Partition, -1, []byte{}
			t, err := c.catalog.lane(ctx, asked.Topic, p.Partition)
			if err = cmp.Or(err, c.mayRead(asked.Topic)); err == nil && p.FetchOffset < 0 {
				err = fmt.Errorf("offset %d: %w", p.FetchOffset, unreadable)
			}
			if a.ErrorCode = c.code(ofTopics, err); err != nil {
				failed = true
			} else {
				lanes = append(lanes, wanted{topic: t, lane: int(p.Partition), offset: uint64(p.FetchOffset), limit: int(p.PartitionMaxBytes), answer: a})
			}
		}
	}
	return lanes, failed
}

// reach says that a lane reaches at least an offset. There are no transactions, so all of it is stable.
// A stale end is given as unknown. An error would do too, but kafka-go hands that to its program.
func (w wanted) reach(end uint64) {
	if !w.stale {
		w.answer.HighWatermark = max(w.answer.HighWatermark, int64(end))
		w.answer.LastStableOffset = w.answer.HighWatermark
	}
}

func (c fetching) claim(w wanted) consumer.Claim {
	return c.consumers.Of(c.caller(), w.topic.name).Claim(int32(w.lane), w.offset, c.fetches.woken)
}
