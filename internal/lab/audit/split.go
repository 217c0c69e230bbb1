package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
)

const unsplitLanes = 2

// splitTopic takes a topic from unsplitLanes to as many as the audit's own has, in two steps, and restarts none of its clients.
// One lane is paused across the first step and a while after, so that its keys are far behind.
// fetchAnew has a new Kafka reader fetch once from the first lane.
func (e *errand) fetchAnew(ctx context.Context) {
	before, err := e.client.DescribeTopic(ctx, e.topic)
	if err != nil {
		return
	}
	client, _ := kgo.NewClient(kgo.SeedBrokers(e.gateway), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{e.topic: {0: kgo.NewOffset().At(int64(max(before[0].End, 1) - 1))}})) // the options are sound
	defer client.Close()
	fetches := client.PollFetches(ctx)
	e.noteFetches(fetches)
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if len(p.Records) > 0 && p.HighWatermark != -1 {
			e.expect(uint64(p.HighWatermark) >= before[0].End, "a high watermark covers all that was acknowledged", p.HighWatermark, before[0])
		}
	})
}

func (e *errand) splitTopic(ctx context.Context) error {
	u := e.hire("splitting-3", 3)
	o, err := e.setUpFor(ctx, u, unsplitLanes)
	if err != nil {
		return err
	}
	e.employ(ctx, e.hire("splitting-0", 0))
	e.employ(ctx, e.hire("splitting-1", 1))
	e.begin(ctx, e.hire("splitting-2", 2), user.read)
	stopSending := meanwhile(ctx, func(context.Context) { _ = o.send(ctx, 100, 0) }) // the record tells
	look := func(paused ...int) step {
		return func(ctx context.Context) error {
			group, err := describe(ctx, u.client.DescribeGroup, e.topic)
			e.note(Entry{Kind: Halted, Group: group, Lanes: paused})
			pause(ctx, 2*time.Second)
			return err
		}
	}
	err = inTurn(ctx, look(), persist(e.govern, "group", "pause", e.topic, "--lanes", "1"), look(1), e.splitTo(4), look(1, 3), e.splitTo(lanes), look(1, 3, 15),
		persist(e.govern, "group", "resume", e.topic), look())
	stopSending()
	if err := errors.Join(err, o.send(ctx, 100, 0), e.awaitCommitted(ctx, u.client, e.topic)); err != nil {
		return err
	}
	return errors.Join(e.noteAll(ctx, u.client, received), await(ctx, "the reader to reach the last lane", func(context.Context) bool {
		return e.hasNoted(func(n Entry) bool { return n.Kind == Read && n.Events[0].Lane == lanes-1 })
	}))
}

// keysKeepOrder: across splits, the keys that end up in one lane are stored in the lanes that they then had. They are read in the
// order that they were sent, and a handler gets one in a new lane only after the last in the old is done, and in a higher epoch.
func (j *judge) keysKeepOrder() {
	j.appendsHold()
	j.commitWasHandled()
	j.oneOwner()
	j.resumeAtCommit()
	done, epochs := map[uint64]int64{}, map[uint64]uint64{}
	for call, e := range eventsOf(j.of[Handled]) {
		if epochs[e.Sum] = max(epochs[e.Sum], call.Fence.Epoch); call.Outcome == Done && done[e.Sum] == 0 {
			done[e.Sum] = call.At
		}
	}
	before, last := map[uint64]Event{}, map[int]Event{}
	for _, e := range eventsOf(j.of[Sent]) {
		for _, at := range j.places[e.Sum] {
			j.require(slices.Contains([]int{e.Lane % unsplitLanes, e.Lane % 4, e.Lane}, at.lane) && at.lane >= last[e.Lane].Lane, "a key of lane %d is at %v, after %v", e.Lane, at, last[e.Lane])
			before[e.Sum], last[e.Lane] = last[e.Lane], Event{at.lane, at.offset, e.Sum}
		}
	}
	got := map[send]bool{}
	for d, e := range eventsOf(j.deliveries()) {
		b := before[e.Sum]
		switch got[send{d.Who, e.Sum}] = true; {
		case b.Sum == 0 || b.Lane == e.Lane:
		case d.Kind == Handled:
			j.require(done[b.Sum] != 0 && done[b.Sum] < d.Began && epochs[b.Sum] < d.Fence.Epoch, "%v is handled at %+v, before %v is done in epoch %d", e, d.Fence, b, epochs[b.Sum])
		default:
			j.require(got[send{d.Who, b.Sum}], "%s reads %v before %v", d.Who, e, b)
		}
	}
}

// pausedLanesStand: a paused lane and its children have no owner and no commit.
func (j *judge) pausedLanesStand() {
	first := map[int]tallylog.GroupLane{}
	for _, e := range j.of[Halted] {
		for _, number := range e.Lanes {
			l := e.Group.Lanes[number]
			if _, seen := first[number]; !seen {
				first[number] = l
			}
			j.require(l.Paused && l.Owner == 0 && l.Committed == first[number].Committed, "a paused lane went from %+v to %+v", first[number], l)
		}
	}
}

// changeUnderKafka has an idempotent Kafka producer send through two splits, a dictionary and kills of the gateway, and then meet a recovery.
func (e *errand) changeUnderKafka(ctx context.Context) (err error) {
	gateway, u := e.newGateway(), e.hire(e.topic, e.honest[0].Member)
	if err := errors.Join(e.setUp(ctx, unsplitLanes), gateway.start()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, gateway.kill()) }()
	// It keeps to the first number of partitions, as one does that has yet to ask for metadata.
	client, err := kgo.NewClient(kgo.SeedBrokers(e.gateway), kgo.DefaultProduceTopic(e.topic), kgo.UnknownTopicRetries(-1), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	if err != nil {
		return err
	}
	defer client.Close()
	e.employ(ctx, u)
	e.note(Entry{Kind: Halted}) // which says that lanes have children
	var number uint64
	send := func() error {
		var batch []*kgo.Record
		for range rowsEachTime {
			number++
			key := fmt.Append(nil, "account-", number%50)
			r := &kgo.Record{Partition: int32(laneOf(key) % unsplitLanes), Key: key, Value: invoice(fmt.Sprint(number), 5), Timestamp: time.Now().Truncate(time.Millisecond)}
			e.note(Entry{Kind: Sent, Producer: e.topic, Number: number, Events: []Event{{Lane: laneOf(key), Sum: sum(u.member, key, r.Value, nil, r.Timestamp)}}})
			batch = append(batch, r)
		}
		patient, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		defer context.AfterFunc(patient, client.Close)() // nothing else ends a batch that is under way
		return client.ProduceSync(ctx, batch...).FirstErr()
	}
	stopSending := meanwhile(ctx, func(context.Context) {
		err := send()
		e.expect(err == nil, "a Kafka producer's records are taken across a split", err)
	}, e.fetchAnew)
	restart := steps(e.awaitFlow, toEach([]*node{gateway}, (*node).kill), toEach([]*node{gateway}, (*node).start), lasting(sendPatience))
	err = inTurn(ctx, restart, e.splitTo(4), restart, e.compress, restart, e.splitTo(lanes), restart)
	if stopSending(); err != nil {
		return err
	}
	kept, err := describe(ctx, u.client.DescribeTopic, e.topic)
	var stored uint64
	for _, l := range kept {
		stored += l.End
	}
	e.expect(stored == number, "each acknowledged Kafka record is stored", stored, " of ", number)
	err = cmp.Or(err, e.awaitCommitted(ctx, u.client, e.topic))
	if err := cmp.Or(err, e.noteAll(ctx, u.client, received), e.loseAndRecover(ctx)); err != nil {
		return err
	}
	err = send()
	e.expect(errors.Is(err, kerr.UnknownServerError), "the gateway refuses records after a recovery", err)
	return nil
}

func (e *errand) splitTo(lanes int) step {
	return e.proposal(func(c *tallylog.ClusterInfo) bool { return int(topicOf(c, e.topic).Lanes) == lanes }, "topic", "split", e.topic, "--lanes", strconv.Itoa(lanes))
}
