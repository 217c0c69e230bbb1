package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const (
	// maxDecoded is a records.Decoder's budget for one request.
	maxDecoded = 256 << 20
	// maxProduceParts bounds the topics and lanes of one request together.
	maxProduceParts = 16384
	// minProduceWait stands in for a timeout that no append could meet.
	minProduceWait = time.Second
	// maxEnrolWait ends before KafkaJS's timeout, after which it would not ask for an id again.
	maxEnrolWait = 25 * time.Second
)

func (c call) initProducerID(ctx context.Context, q *kmsg.InitProducerIDRequest, r *kmsg.InitProducerIDResponse) error {
	if q.TransactionalID != nil {
		return errTransactions
	}
	if q.ProducerID > 0 && q.ProducerEpoch >= 0 && q.ProducerEpoch < math.MaxInt16 {
		// Under a new id, the records that it sends again would not be known for its own.
		r.ProducerID, r.ProducerEpoch = q.ProducerID, q.ProducerEpoch+1
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxEnrolWait)
	defer cancel()
	_ = c.catalog.follow(ctx) // so that its client knows the rules. The first batch gets any refusal
	id, err := appender.Enrol(ctx, blocking.Of(c.catalog.client))
	r.ProducerID, r.ProducerEpoch = id, 0
	return err
}

// produce starts a request's appends, and returns the function that waits for them.
func (c call) produce(ctx context.Context, q *kmsg.ProduceRequest, body []byte) (func(context.Context) kmsg.Response, error) {
	if err := readProduce(q, body); err != nil {
		return nil, err
	}
	if q.Acks == 0 {
		// The client will not try again, so the gateway waits out any outage, even if the client goes.
		_, done := c.startAppends(ctx, q, len(body))
		return func(context.Context) kmsg.Response {
			select {
			case <-done:
			case <-c.link.Done():
			}
			return nil
		}, nil
	}
	c.spacing.begin()
	began := time.Now()
	ctx, cancel := context.WithTimeout(c.lifeOf(q), min(produceWait(q), c.Timeout))
	runs, done := c.startAppends(ctx, q, len(body))
	ended := make(chan time.Time, 1)
	c.appending.Go(func() {
		ended <- <-done
		cancel()
	})
	return func(ctx context.Context) kmsg.Response {
		select {
		case at := <-ended:
			c.spacing.end(at.Sub(began))
		case <-c.link.Done():
			return nil
		}
		return c.conclude(ctx, q, runs)
	}, nil
}

// produceWait ends before the request's timeout, at which some clients hang up. kafka-python never recovers if its records expire just then.
func produceWait(q *kmsg.ProduceRequest) time.Duration {
	return max(time.Duration(q.TimeoutMillis)*time.Millisecond*9/10, minProduceWait)
}

// discard is all the refusal that acks=0 gets. Hanging up would lose what the client has sent since.
func (c call) discard(err error) {
	c.metrics.refusals.WithLabelValues(ofAppends.of(err).Message).Inc()
	c.warn("dropped records that were sent with acks=0", "client", c.clientID, "from", c.origin, "error", err)
}

// startAppends returns a run for each partition of each topic, and a channel for the time at which all have their answers.
func (c call) startAppends(ctx context.Context, q *kmsg.ProduceRequest, size int) ([][]*appender.Run, <-chan time.Time) {
	var discard func(error)
	if q.Acks == 0 {
		discard = c.discard
	}
	topics, names := c.runsOf(ctx, q)
	held := c.holdEvents(ctx, q, topics, discard, func(decoded int) *loan { return c.heldMemory.ask(int64(size+decoded), c.Gateway, names...) })
	if discard == nil {
		c.appends.Screen(slices.Concat(topics...))
	}
	var appending sync.WaitGroup
	for i, runs := range topics {
		for _, r := range runs {
			if c.metrics.received.Add(float64(len(r.Events))); r.Err != nil && discard != nil {
				discard(r.Err)
			}
		}
		wait := c.appends.Append(ctx, runs, discard)
		appending.Go(func() {
			if wait(); held != nil {
				held.spare(i)
			}
		})
	}
	done := make(chan time.Time, 1)
	go func() {
		if appending.Wait(); held != nil {
			held.repay()
		}
		done <- time.Now()
	}()
	return topics, done
}

// runsOf returns a request's runs, still with no events, and their topics' names.
func (c call) runsOf(ctx context.Context, q *kmsg.ProduceRequest) (topics [][]*appender.Run, names []string) {
	refusal := checkProduce(q)
	for _, t := range q.Topics {
		var runs []*appender.Run
		for _, p := range t.Partitions {
			r := &appender.Run{
				Numbering: records.NumberingOf(p.Records), Topic: t.Topic, Partition: p.Partition, Err: refusal,
				Rebuilds: c.Has(quirks.RebuildsBatches), Renumbers: c.Has(quirks.RenumbersInNewEpoch),
			}
			if q.Acks == 0 {
				r.Numbering = records.Unnumbered
			}
			if runs = append(runs, r); refusal == nil {
				_, r.Err = c.catalog.lane(ctx, r.Topic, r.Partition)
			}
		}
		topics, names = append(topics, runs), append(names, t.Topic)
	}
	return topics, names
}

// holdEvents gives runs their events, and returns the loan for those. That is nil if ctx ends first.
func (c call) holdEvents(ctx context.Context, q *kmsg.ProduceRequest, topics [][]*appender.Run, skip func(error), ask func(decoded int) *loan) (held *loan) {
	for c.producing.Acquire(ctx, 1) == nil {
		decoder := records.Decoder{Budget: maxDecoded, Skip: skip}
		for i, runs := range topics {
			for j, r := range runs {
				if r.Err == nil {
					r.Err = c.decodeRun(q, &decoder, r, q.Topics[i].Partitions[j].Records)
				}
			}
		}
		if c.producing.Release(1); held == nil {
			held = ask(maxDecoded - decoder.Budget)
		}
		if held.isGranted() {
			return held
		}
		// It waits with neither its events nor a turn at decoding, which others need.
		for _, r := range slices.Concat(topics...) {
			r.Events = nil
		}
		if _ = held.await(ctx); skip != nil {
			skip = func(error) {} // it has been told
		}
	}
	for _, r := range slices.Concat(topics...) {
		r.Err = cmp.Or(r.Err, ctx.Err())
	}
	if held != nil {
		held.repay()
	}
	return nil
}

func checkProduce(q *kmsg.ProduceRequest) error {
	switch {
	case q.TransactionID != nil:
		return errTransactions
	case q.Acks < -1 || q.Acks > 1:
		return kerr.InvalidRequiredAcks
	}
	return checkOffered(q)
}

func (c call) decodeRun(q *kmsg.ProduceRequest, decoder *records.Decoder, r *appender.Run, raw []byte) (err error) {
	t := c.catalog.known(r.Topic)
	if t == nil { // it has just been deleted
		return kerr.UnknownTopicOrPartition
	}
	if r.Events, err = decoder.Decode(raw); err != nil {
		return err
	}
	r.Counts = *t.counts.Load()
	var misplaced error
	if !c.AnyLane {
		misplaced = followKeys(r)
	}
	switch {
	case r.Numbered() && c.Has(quirks.RenumbersAtRedial):
		return errOlderSarama
	case q.Acks != 0:
		return misplaced
	// The client would never hear of a refusal. Nor can records go to their keys' lanes,
	// since it has split each key's among batches that come in any order.
	case misplaced != nil:
		c.warn("stored a key outside its lane, since it was sent with acks=0", "client", c.clientID, "from", c.origin, "error", misplaced)
	case !c.warned && len(r.Events) > 0 && r.Events[0].Key != nil:
		c.warned = true
		c.warn("a client sends keys with acks=0, and they have no order if it uses several connections: in kafka-go, set RequiredAcks",
			"client", c.clientID, "from", c.origin)
	}
	return nil
}

// followKeys has each keyed record go to its key's lane, if the client chose the partition by some count that the topic has had.
func followKeys(r *appender.Run) (misplaced error) {
	for i := range r.Events {
		e := &r.Events[i]
		if e.Key == nil {
			continue
		}
		if choice := lane.ByKey(e.Key); slices.ContainsFunc(r.Counts, func(lanes uint32) bool { return choice.Among(lanes) == uint32(r.Partition) }) {
			e.Choice = choice
		} else if misplaced == nil {
			misplaced = fmt.Errorf("a key of partition %d was sent to partition %d, which would break its order: "+
				"set partitioner=murmur2_random (librdkafka, kcat, confluent-kafka), sarama.NewMurmur2Partitioner (sarama) or "+
				"kafka.Murmur2Balancer (kafka-go), or keep the default partitioner (Java, franz-go, KafkaJS, kafka-python): %w",
				choice.Among(r.Counts[0]), r.Partition, kerr.InvalidRecord)
		}
	}
	return misplaced
}

// conclude makes the answer of runs that have theirs.
func (c call) conclude(ctx context.Context, q *kmsg.ProduceRequest, topics [][]*appender.Run) kmsg.Response {
	// A recovery may have come while a run waited for the others, or for earlier answers.
	follow := sync.OnceValue(func() error { return c.catalog.follow(ctx) })
	appender.Review(slices.Concat(topics...))
	response := q.ResponseKind().(*kmsg.ProduceResponse)
	for i, t := range q.Topics {
		answers := make([]kmsg.ProduceResponseTopicPartition, len(t.Partitions))
		response.Topics = append(response.Topics, kmsg.ProduceResponseTopic{Topic: t.Topic, TopicID: t.TopicID, Partitions: answers})
		for j, r := range topics[i] {
			a, err := &answers[j], r.Err
			a.Default()
			if a.Partition, a.BaseOffset, a.LogStartOffset = r.Partition, r.BaseOffset(), 0; err == nil {
				err = follow()
			}
			if errors.Is(err, appender.ErrUnheardSplit) {
				c.catalog.info.latest(time.Now())
			}
			if errors.Is(err, errUnaccepted) || errors.Is(err, tallylog.ErrHistoryLost) { // it may be a stored batch, or its retry
				err = fmt.Errorf("%w: %w", kerr.UnknownServerError, err)
			}
			if err != nil {
				a.BaseOffset, a.ErrorCode, a.ErrorMessage = -1, c.code(ofAppends, err), new(err.Error())
			}
		}
	}
	return response
}

// readProduce stands in for kmsg, which would size slices by counts that only the size
// of the request bounds. Of all requests, only this one may be large.
func readProduce(q *kmsg.ProduceRequest, body []byte) error {
	b := &kbin.Reader{Src: body}
	length, text, optionalText, data, skipTags := b.ArrayLen, b.String, b.NullableString, b.NullableBytes, func() {}
	if q.IsFlexible() {
		length, text, optionalText, data = b.CompactArrayLen, b.CompactString, b.CompactNullableString, b.CompactNullableBytes
		skipTags = func() { kmsg.SkipTags(b) }
	}
	parts := 0
	count := func() int {
		n := int(max(length(), 0))
		if parts += n; parts > maxProduceParts {
			return 0
		}
		return n
	}
	const firstWithTransactions, firstWithTopicIDs = 3, 13
	if q.Version >= firstWithTransactions {
		q.TransactionID = optionalText()
	}
	q.Acks, q.TimeoutMillis = b.Int16(), b.Int32()
	q.Topics = make([]kmsg.ProduceRequestTopic, count())
	for i := range q.Topics {
		t := &q.Topics[i]
		if q.Version >= firstWithTopicIDs {
			t.TopicID = b.Uuid()
		} else {
			t.Topic = text()
		}
		t.Partitions = make([]kmsg.ProduceRequestTopicPartition, count())
		for j := range t.Partitions {
			t.Partitions[j].Partition, t.Partitions[j].Records = b.Int32(), data()
			skipTags()
		}
		skipTags()
	}
	if !b.Ok() || parts > maxProduceParts {
		return fmt.Errorf("%w: Produce is malformed, or names over %d topics and lanes", errProtocol, maxProduceParts)
	}
	return nil
}

var errOlderSarama = fmt.Errorf("sarama before 1.48 numbers its records anew after a broken connection, so it cannot be idempotent: "+
	"use 1.49 or later, with Version set to 2.4 or later: %w", kerr.UnsupportedVersion)
