package kafka

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	// maxDecompressed bounds all the batches of one request together.
	maxDecompressed = 256 << 20
	// maxProduceParts bounds the topics and lanes of one request together.
	maxProduceParts = 16384
	// minProduceWait stands in for a timeout that no append could meet.
	minProduceWait = time.Second
)

func (c call) initProducerID(_ context.Context, q *kmsg.InitProducerIDRequest, r *kmsg.InitProducerIDResponse) error {
	if q.TransactionalID != nil {
		return errTransactions
	}
	if q.ProducerID > 0 && q.ProducerEpoch >= 0 && q.ProducerEpoch < math.MaxInt16 {
		// Under a new id, the records that it sends again would not be known for its own.
		r.ProducerID, r.ProducerEpoch = q.ProducerID, q.ProducerEpoch+1
		return nil
	}
	r.ProducerID, r.ProducerEpoch = c.appender.NewProducer(), 0
	return nil
}

// appending is one batch of a request.
type appending struct {
	topic     string
	numbering records.Numbering
	answer    *kmsg.ProduceResponseTopicPartition
	receipt   appender.Receipt
	err       error
}

// produce starts a request's appends, and returns the function that waits for them.
func (c call) produce(ctx context.Context, q *kmsg.ProduceRequest, body []byte) (func(context.Context) kmsg.Response, error) {
	if err := readProduce(q, body); err != nil {
		return nil, err
	}
	if q.Acks == 0 {
		return c.produceUnanswered(ctx, q), nil
	}
	c.spacing.begin()
	began := time.Now()
	deadline := began.Add(min(produceWait(q), c.Timeout))
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// A client that hangs up sends its batches again, or has given them up.
	ctx, stop := c.whileConnected(ctx)
	defer stop()
	r, batches := c.startAppends(ctx, q)
	// It waits apart from the connection's earlier answers, so as to time the appends alone.
	took := make(chan time.Duration, 1)
	go func() {
		ctx, cancel := context.WithDeadline(c.link, deadline)
		defer cancel()
		for i := range batches {
			batches[i].wait(ctx)
		}
		took <- time.Since(began)
	}()
	// A connection that ends gives no more answers.
	answering := context.AfterFunc(c.link, func() {
		for i := range batches {
			batches[i].receipt.Untold()
		}
	})
	return func(ctx context.Context) kmsg.Response {
		c.spacing.end(<-took)
		// A recovery may have come while a batch waited for the others, or for earlier answers.
		for i := range batches {
			b := &batches[i]
			if b.err == nil && b.receipt.Recalled() {
				_, b.err = c.catalog.info.since(ctx, began) // an idle gateway has heard of no recovery
			}
			if b.err == nil {
				b.err = c.catalog.follow(ctx)
			}
		}
		c.walk.end()
		listening := answering() && !c.hungUp()
		c.conclude(batches)
		for _, b := range batches {
			if listening && b.err == nil {
				b.receipt.Told()
			} else {
				b.receipt.Untold()
			}
		}
		return r
	}, nil
}

// produceWait ends before the request's timeout, at which some clients hang up. kafka-python never recovers if its records expire just then.
func produceWait(q *kmsg.ProduceRequest) time.Duration {
	return max(time.Duration(q.TimeoutMillis)*time.Millisecond*9/10, minProduceWait)
}

// produceUnanswered is produce for acks=0. The client will not try again, so the gateway
// waits out any outage, and reads no more from it meanwhile.
func (c call) produceUnanswered(ctx context.Context, q *kmsg.ProduceRequest) func(context.Context) kmsg.Response {
	_, batches := c.startAppends(ctx, q)
	for _, b := range batches {
		if b.err != nil {
			c.discard(b.err)
		}
	}
	return func(context.Context) kmsg.Response {
		for _, b := range batches {
			if b.err == nil {
				if b.wait(c.link); b.err != nil && c.link.Err() == nil {
					c.discard(b.err)
				}
			}
		}
		return nil
	}
}

// discard is all the refusal that acks=0 gets. Hanging up would lose what the client has sent since.
func (c call) discard(err error) {
	c.warn("dropped records that were sent with acks=0", "client", c.caller.ClientID, "from", c.origin, "error", err)
}

func (c call) startAppends(ctx context.Context, q *kmsg.ProduceRequest) (r *kmsg.ProduceResponse, batches []appending) {
	r = q.ResponseKind().(*kmsg.ProduceResponse)
	refusal := checkProduce(q)
	if refusal == nil {
		if refusal = c.producing.Acquire(ctx, 1); refusal == nil {
			defer c.producing.Release(1)
		}
	}
	decoder := records.Decoder{Budget: maxDecompressed}
	if q.Acks == 0 {
		decoder.Skip = c.discard
	} else if refusal == nil {
		c.appender.Prepare(ctx, c.startsIn(q))
	}
	for _, t := range q.Topics {
		answers := make([]kmsg.ProduceResponseTopicPartition, len(t.Partitions))
		r.Topics = append(r.Topics, kmsg.ProduceResponseTopic{Topic: t.Topic, TopicID: t.TopicID, Partitions: answers})
		for i, p := range t.Partitions {
			answers[i].Default()
			answers[i].Partition = p.Partition
			b := appending{topic: t.Topic, numbering: records.NumberingOf(p.Records), answer: &answers[i], err: refusal}
			if refusal == nil {
				b.receipt, b.err = c.startAppend(ctx, &decoder, &b, p, q)
			}
			batches = append(batches, b)
		}
	}
	for _, b := range batches {
		b.receipt.Push()
	}
	return r, batches
}

// startsIn returns those of a request's batches that are their producer's first in a lane.
func (c call) startsIn(q *kmsg.ProduceRequest) (starts []appender.Start) {
	for _, t := range q.Topics {
		known := c.catalog.known(t.Topic)
		for _, p := range t.Partitions {
			n := records.NumberingOf(p.Records)
			if n.ProducerID >= 0 && n.Sequence == 0 && known != nil && p.Partition >= 0 && int(p.Partition) < known.lanes {
				starts = append(starts, appender.Start{Numbering: n, Topic: t.Topic, Lane: int(p.Partition)})
			}
		}
	}
	return starts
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

func (c call) startAppend(ctx context.Context, decoder *records.Decoder, b *appending, p kmsg.ProduceRequestTopicPartition, q *kmsg.ProduceRequest) (appender.Receipt, error) {
	t, err := c.catalog.lane(ctx, b.topic, p.Partition)
	if err != nil {
		return appender.Receipt{}, err
	}
	batch, err := decoder.Decode(p.Records, b.topic, int(p.Partition))
	if err != nil {
		return appender.Receipt{}, err
	}
	c.metrics.received.Add(float64(len(batch.Events)))
	var misplaced error
	if !c.AnyLane {
		misplaced = checkKeys(batch.Events, t.lanes)
	}
	if q.Acks == 0 {
		// The client would never hear of a refusal. Nor can records go to their keys' lanes,
		// since it has split each key's among batches that come in any order.
		if misplaced != nil {
			c.warn("stored a key outside its lane, since it was sent with acks=0", "client", c.caller.ClientID, "from", c.origin, "error", misplaced)
		} else if !c.warned && len(batch.Events) > 0 && batch.Events[0].Key != nil {
			c.warned = true
			c.warn("a client sends keys with acks=0, and they have no order if it uses several connections: in kafka-go, set RequiredAcks",
				"client", c.caller.ClientID, "from", c.origin)
		}
		return c.appender.AppendInParts(ctx, batch, c.discard)
	}
	if batch.ProducerID >= 0 {
		c.producer, batch.Connection = batch.ProducerID, c.number
		batch.Redated, batch.Windowless = c.mayRedate(q), c.library() == unknownLibrary
	}
	if misplaced != nil {
		return appender.Receipt{}, misplaced
	}
	if !c.AnyLane {
		batch.KeyedFor = t.lanes
	}
	return c.appender.Append(ctx, batch)
}

func checkKeys(events []tallylog.Event, lanes int) error {
	for i := range events {
		if e := &events[i]; e.Key != nil && tallylog.LaneOfKey(e.Key, lanes) != *e.Lane {
			return fmt.Errorf("a key of partition %d was sent to partition %d, which would break its order: "+
				"set partitioner=murmur2_random (librdkafka, kcat, confluent-kafka), sarama.NewMurmur2Partitioner (sarama) or "+
				"kafka.Murmur2Balancer (kafka-go), or keep the default partitioner (Java, franz-go, KafkaJS, kafka-python): %w",
				tallylog.LaneOfKey(e.Key, lanes), *e.Lane, kerr.InvalidRecord)
		}
	}
	return nil
}

func (b *appending) wait(ctx context.Context) {
	// Java retries an unknown producer id for ever unless it is given some start offset.
	b.answer.BaseOffset, b.answer.LogStartOffset = -1, 0
	if b.err == nil {
		b.answer.BaseOffset, b.err = b.receipt.Wait(ctx)
	}
}

// conclude puts the batches' errors in the answer.
func (c call) conclude(batches []appending) {
	for _, b := range batches {
		err := c.gaps.judge(b.topic, b.answer.Partition, b.numbering, b.err)
		if err == nil {
			continue
		}
		b.answer.BaseOffset, b.answer.ErrorCode, b.answer.ErrorMessage = -1, c.code(ofAppends, err), new(err.Error())
	}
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
