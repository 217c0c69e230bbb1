package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	// maxFetchBytes keeps an answer within the buffers that a connection reuses.
	maxFetchBytes = keptBuffer / 2
	// endsPatience bounds the wait for the cluster in a fetch that names no wait of its own.
	endsPatience = 2 * time.Second
	// failurePause is how long an answer with nothing but errors is held back.
	failurePause = 500 * time.Millisecond
	// gapPause is the longest that a fetch is held at a gap. kafka-go cannot join again until its fetches are answered.
	gapPause = 500 * time.Millisecond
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
	lanes, failed := c.planFetch(ctx, q, r)
	if c.turnBack(q, lanes) {
		return nil
	}
	defer c.fetches.begin(lanes)()
	var gapOver <-chan time.Time
	for {
		switch served, failure, gap := c.gather(lanes, min(int(q.MaxBytes), maxFetchBytes)); {
		case served:
			return nil
		case failure || failed:
			// Clients ask again at once, so they would report it thousands of times.
			select {
			case <-time.After(failurePause):
			case <-waiting.Done():
			}
			return nil
		case gap && gapOver == nil:
			gapOver = time.After(gapPause)
		}
		select {
		case <-c.fetches.woken:
		case <-gapOver:
			return nil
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

// planFetch gives each lane an empty answer, and returns those that can be read.
func (c call) planFetch(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) (lanes []wanted, failed bool) {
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
func (c call) lanesOf(ctx context.Context, q *kmsg.FetchRequest, r *kmsg.FetchResponse) (lanes []wanted, failed bool) {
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

// reach says that a lane reaches at least an offset. With no transactions, all of it is stable.
// A stale end is given as unknown. An error would do too, but kafka-go hands that to its program.
func (w wanted) reach(end uint64) {
	if !w.stale {
		w.answer.HighWatermark = max(w.answer.HighWatermark, int64(end))
		w.answer.LastStableOffset = w.answer.HighWatermark
	}
}

func (c call) claim(w wanted) consumer.Claim {
	return c.consumers.Of(c.caller(), w.topic.name).Claim(int32(w.lane), w.offset, c.fetches.woken)
}

// gather puts what is at hand in the answers.
func (c call) gather(lanes []wanted, limit int) (served, failure, gap bool) {
	f := c.fetches
	f.batches = f.batches[:0]
	sent := map[*topic]int{}
	group, allowSkips := "", false
	for _, w := range lanes {
		claim := c.claim(w)
		if claim.Standing == groups.Lapsed {
			continue
		}
		var events []tallylog.Record
		if claim.Group != "" && claim.Group != group {
			group, allowSkips = claim.Group, c.catalog.allowsSkips(claim.Group)
		}
		admitted, err := claim.Admit(c.number, allowSkips)
		switch {
		case admitted:
			events, err = c.eventsFor(w, claim)
		case err == nil:
			gap = true
			continue
		default:
			err = fmt.Errorf("offset %d of lane %d: %w. Give a reader a client.id of its own, or let a consumer seek by 'tallylog group update %s --allow-skips': %w",
				w.offset, w.lane, err, claim.Group, unreadable)
		}
		if len(events) > 0 {
			events, err = c.permitted(w, claim, events)
		}
		if err != nil {
			w.answer.ErrorCode, failure = c.code(ofTopics, err), true
			continue
		}
		if claim.Source == nil && w.offset > w.end && len(events) == 0 {
			continue
		}
		// A program compares events with the end to see whether it has read all, so it gets none with no end.
		var count int
		w.reach(w.offset + uint64(len(events)))
		events = events[:min(len(events), max(claim.Portion-sent[w.topic], 0))]
		start := len(f.batches)
		if len(events) > 0 && !w.stale && (start == 0 || start < limit) {
			f.batches, count = records.Append(f.batches, events, min(w.limit, limit-start))
		}
		if claim.Send(c.number, allowSkips, count) && count > 0 {
			w.answer.RecordBatches, served = f.batches[start:], true
			f.endsOf(w.topic).pass(w.lane, count)
			if held := f.tickets[w.topic]; held != nil && w.offset < w.end {
				held.used = true
			}
			sent[w.topic] += count
			c.metrics.served.Add(float64(count))
		}
	}
	for t, count := range sent {
		c.consumers.Of(c.caller(), t.name).Served(count)
	}
	return served, failure, gap
}

// permitted cuts some events short where the fetch's group must stop, since they may not have come from its worker.
func (c call) permitted(w wanted, claim consumer.Claim, events []tallylog.Record) ([]tallylog.Record, error) {
	left, grouped := claim.Left, true
	if claim.Standing == groups.Outside {
		left, grouped = c.leftToStray(w)
	}
	events = events[:min(uint64(len(events)), left)]
	if claim.Behind {
		var err error
		if events, err = c.shortOfRejected(w, claim.Group, events); err != nil {
			return nil, err
		}
	}
	// A group leaves those to a member that can open them.
	if i := slices.IndexFunc(events, func(r tallylog.Record) bool { return errors.Is(r.Err, tallylog.ErrForOthers) }); grouped && i >= 0 {
		if i == 0 && claim.Standing == groups.Owner {
			return nil, events[0].Err
		}
		events = events[:i]
	}
	if len(events) == 0 && claim.Standing == groups.Outside {
		c.fetches.again.Reset(strayPoll)
	}
	return events, c.catalog.accepted()
}

// eventsFor returns a lane's events at hand. They come from a consumer's worker if one has them, and otherwise from a reader.
func (c call) eventsFor(w wanted, claim consumer.Claim) ([]tallylog.Record, error) {
	if l := claim.Source; l != nil {
		events, err := l.Peek(w.offset)
		if l.Lost() || errors.Is(err, tallylog.ErrInvalid) { // or another fetch has just moved it
			c.fetches.wake()
			return nil, nil
		}
		return events, err
	}
	switch {
	case c.onlyWorks && claim.Passed != nil:
		claim.Passed.Rewind()
		return nil, nil
	case c.onlyWorks:
		claim.SendBack() // if the fetch is a consumer's, it would wait for ever
		return nil, errNoReader
	case !claim.Uncommitted && !c.fetches.hasRoom(w):
		// A consumer that has gone back must not wait for readers' turns, or it would lose its lane.
		return nil, nil
	}
	return c.fetches.read(w)
}
