package appender_test

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// habit is what a model client does once a batch has had no answer for long.
type habit int

const (
	// persists retries for ever, as franz-go does.
	persists habit = iota
	// renumbers fails its oldest records and sends all its other unanswered ones in a new epoch, as librdkafka does.
	renumbers
	// reuses fails the batch and gives its sequence to the next, as KafkaJS does. It has one batch at a time.
	reuses
	// redates retries for ever, and dates each retry anew, as KafkaJS may. So it can be refused.
	redates
	habits
)

// rebuilds reports whether it is one of KafkaJS's, whose program replaces a producer that is refused.
func (h habit) rebuilds() bool { return h == reuses || h == redates }

const (
	longestBatch = 4
	// A client hangs up on a request after silence, and gives up on a record after recordLife.
	silence, recordLife = 1200 * time.Millisecond, 1500 * time.Millisecond
)

// record is one that a program has made. Its value is its client's name and its number.
type record struct {
	client *kafkaClient
	number int
	lane   uint32
	born   time.Duration
	offset *uint64 // once it is acknowledged
	failed error
}

func (r *record) fields() lane.Fields {
	return lane.Fields{
		Lane: lane.ID{Topic: 1, Number: r.lane}, Timestamp: int64(r.born.Truncate(time.Millisecond)),
		Key: []byte(r.client.name), Value: fmt.Append(nil, r.client.name, "/", r.number), Headers: []lane.Header{{Name: "h", Value: []byte{byte(r.number)}}},
	}
}

type kafkaBatch struct {
	records.Numbering
	records        []*record
	inFlight, done bool
}

type kafkaPartition struct {
	unbatched []*record
	batches   []*kafkaBatch // from the oldest that has no final answer
	sequence  int32
	// draining is set after an error, until nothing is in flight.
	draining bool
}

// kafkaClient is an idempotent producer.
type kafkaClient struct {
	*sim
	name       string
	habit      habit
	named      bool // so the gateway does not take it for KafkaJS
	id         int64
	epoch      int16
	made       int
	madeBefore int // it took its id
	life       int // how many more times it makes records under its id, if it persists
	partitions [simLanes]kafkaPartition
	conn       *connection
	sentAt     []time.Duration // of the requests that have no answer
}

func (s *sim) newClient(n int) *kafkaClient {
	c := &kafkaClient{sim: s, name: fmt.Sprint("client-", n), habit: habit(n) % habits, named: habit(n) == habits+reuses}
	c.restart()
	return c
}

// restart takes an id that the cluster does not know. One that it has forgotten may be at any sequence.
func (c *kafkaClient) restart() {
	c.id, c.epoch, c.madeBefore, c.life = appender.NewProducerID(c.Rand().Uint64()), 0, c.made, 1+c.Rand().IntN(100)
	for i := range c.partitions {
		c.partitions[i].sequence = int32(c.Rand().IntN(2)) * (batch.Sequences - 10)
	}
}

func (c *kafkaClient) tick() {
	if c.life == 0 && c.settled() {
		c.restart()
	}
	if c.producing && c.life > 0 && c.Rand().IntN(2) == 0 {
		if c.habit == persists {
			c.life--
		}
		for range 1 + c.Rand().IntN(3) {
			// It comes to each further lane while others have batches in flight.
			lanes := min(simLanes, 1+uint32(c.made-c.madeBefore)/20)
			r := &record{client: c, number: c.made, lane: c.Rand().Uint32N(lanes), born: c.Elapsed()}
			c.made, c.records[string(r.fields().Value)] = c.made+1, r
			c.partitions[r.lane].unbatched = append(c.partitions[r.lane].unbatched, r)
		}
	}
	if c.conn != nil && len(c.sentAt) > 0 && c.Elapsed()-c.sentAt[0] > silence {
		c.hangUp()
	}
	c.expire()
	if c.conn == nil {
		c.conn = c.dial(c)
	}
	for more := true; more && len(c.sentAt) < batch.KeptRuns; {
		more = c.send()
	}
}

func (c *kafkaClient) hangUp() {
	if c.conn != nil {
		c.conn.hangUp()
	}
	c.conn, c.sentAt = nil, nil
	for i := range c.partitions {
		for _, b := range c.partitions[i].batches {
			b.inFlight = false
		}
	}
}

var errExpired = errors.New("the client gave up")

func (c *kafkaClient) expire() {
	expired := func(r *record) bool { return c.Elapsed()-r.born > recordLife }
	for i := range c.partitions {
		p := &c.partitions[i]
		if len(p.batches) == 0 || !expired(p.batches[0].records[0]) || !c.producing {
			continue
		}
		switch b := p.batches[0]; c.habit {
		case renumbers:
			c.hangUp()
			c.renumber()
			c.fail(p.unbatched[:1+c.Rand().IntN(len(b.records))], errExpired)
			p.unbatched = slices.DeleteFunc(p.unbatched, func(r *record) bool { return r.failed != nil || expired(r) })
		case reuses:
			c.hangUp()
			c.fail(b.records, errExpired)
			p.batches, p.sequence, p.unbatched = nil, b.Sequence, slices.DeleteFunc(p.unbatched, expired)
		}
	}
}

func (c *kafkaClient) fail(records []*record, err error) {
	for _, r := range records {
		r.failed = err
	}
}

// renumber begins a new epoch, in which the records that have no answer go again.
func (c *kafkaClient) renumber() {
	c.epoch++
	for i := range c.partitions {
		var again []*record
		for _, b := range c.partitions[i].batches {
			if !b.done {
				again, b.done = append(again, b.records...), true
			}
		}
		c.partitions[i] = kafkaPartition{unbatched: append(again, c.partitions[i].unbatched...)}
	}
}

// next returns the partition's batch to send now, if it has one.
func (c *kafkaClient) next(p *kafkaPartition) *kafkaBatch {
	if p.draining = p.draining && slices.ContainsFunc(p.batches, func(b *kafkaBatch) bool { return b.inFlight }); p.draining {
		return nil
	}
	if i := slices.IndexFunc(p.batches, func(b *kafkaBatch) bool { return !b.inFlight && !b.done }); i >= 0 {
		return p.batches[i]
	}
	if len(p.unbatched) == 0 || len(p.batches) == batch.KeptRuns || c.habit == reuses && len(p.batches) > 0 {
		return nil
	}
	n := min(len(p.unbatched), longestBatch-int(c.epoch)%longestBatch) // so one epoch's batch can lie inside another's
	b := &kafkaBatch{Numbering: records.Numbering{ProducerID: c.id, ProducerEpoch: c.epoch, Sequence: p.sequence}, records: slices.Clone(p.unbatched[:n])}
	p.batches, p.unbatched, p.sequence = append(p.batches, b), p.unbatched[n:], int32(batch.Next(uint32(p.sequence), uint32(n)))
	c.batches[b.records[0]] = append(c.batches[b.records[0]], b.records)
	return b
}

func (c *kafkaClient) send() bool {
	var batches []*kafkaBatch
	var runs []*appender.Run
	for i := range c.partitions {
		b := c.next(&c.partitions[i])
		if b == nil {
			continue
		}
		run := &appender.Run{Numbering: b.Numbering, Topic: "payments", Partition: int32(i), Rebuilds: c.habit.rebuilds() && !c.named}
		for _, r := range b.records {
			e := r.fields()
			if c.habit == redates {
				e.Timestamp = int64(c.Elapsed().Truncate(time.Millisecond))
			}
			run.Events = append(run.Events, e)
		}
		b.inFlight, batches, runs = true, append(batches, b), append(runs, run)
	}
	if len(runs) == 0 {
		return false
	}
	c.sentAt = append(c.sentAt, c.Elapsed())
	c.conn.request(runs, func() {
		c.sentAt = c.sentAt[1:]
		for i, b := range batches {
			if !b.done {
				c.answered(b, runs[i])
			}
		}
	})
	return true
}

func (c *kafkaClient) answered(b *kafkaBatch, run *appender.Run) {
	p := &c.partitions[run.Partition]
	b.inFlight = false
	exact, ok := errors.AsType[*kerr.Error](run.Err)
	if ok {
		c.seen[exact.Message]++
	}
	switch {
	case run.Err == nil:
		for i, r := range b.records {
			r.offset = new(run.Offset + uint64(i))
		}
		b.done = true
	case !ok || exact.Retriable:
		p.draining = true
	default:
		c.fail(b.records, run.Err)
		b.done = true
		if c.renumber(); c.habit.rebuilds() { // its program replaces it
			c.restart()
			c.failUnbatched(run.Err)
		}
	}
	for len(p.batches) > 0 && p.batches[0].done {
		p.batches = p.batches[1:]
	}
}

func (c *kafkaClient) failUnbatched(err error) {
	for i := range c.partitions {
		c.fail(c.partitions[i].unbatched, err)
		c.partitions[i].unbatched = nil
	}
}

func (c *kafkaClient) settled() bool {
	return !slices.ContainsFunc(c.partitions[:], func(p kafkaPartition) bool { return len(p.batches)+len(p.unbatched) > 0 })
}
