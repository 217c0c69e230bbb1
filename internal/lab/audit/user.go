package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const (
	retryPause = 200 * time.Millisecond
	// sendPatience is short, so that outages end in unknown outcomes and reopened producers.
	sendPatience = 3 * time.Second
	maxSend      = 9 // events
	poisonKey    = "poison"
)

// user is a program that uses the public client as the docs advise.
type user struct {
	part
	diary
	client *tallylog.Client
	member string
	// rows, if set, makes the events of each send in place of row.
	rows func(random *rand.Rand, id string) []tallylog.Event
	// perEvent, if set, is how long its handler takes, which then has one call at a time.
	perEvent time.Duration
	// topics are its group's, if that has several.
	topics []string
}

type awaited struct {
	number  uint64
	pending tallylog.Pending
}

func (u user) open(ctx context.Context) (*tallylog.Producer, Entry, error) {
	opened := Entry{Kind: Opened, Began: now(), Producer: u.name()}
	p, err := u.client.OpenProducer(ctx, opened.Producer)
	if err == nil {
		opened.Session = fmt.Sprint(u.who, "@", opened.Began)
		opened.Number, _ = strconv.ParseUint(string(p.Cursor()), 10, 64) // no cursor is row 0
		u.note(opened)
	}
	return p, opened, err
}

// produce is one session of an outbox whose rows are numbered from 1. It ends at the first failure.
func (u user) produce(ctx context.Context) error {
	p, opened, err := u.open(ctx)
	if err != nil {
		return err
	}
	session, number := opened.Session, opened.Number
	sending, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	queue := make(chan awaited, 4096)
	var waiting sync.WaitGroup
	waiting.Go(func() {
		for a := range queue {
			patient, cancel := context.WithTimeout(context.Background(), sendPatience)
			positions, err := a.pending.Wait(patient)
			cancel()
			u.answer(session, a.number, positions, err)
			if err != nil {
				stop(err)
			}
		}
	})
	random := rand.New(rand.NewPCG(u.Seed, number))
	if u.rows == nil {
		u.rows = u.row
	}
	for due := time.Now(); pause(sending, time.Until(due)); {
		number++
		events := u.rows(random, fmt.Sprint(session, "#", number))
		pending, err := u.sendRow(sending, p, session, number, events)
		if err != nil {
			break
		}
		queue <- awaited{number, pending}
		due = due.Add(time.Duration(len(events)) * time.Second / time.Duration(u.Rate))
	}
	closing, cancel := context.WithTimeout(context.Background(), retryPause)
	defer cancel()
	err = p.Close(closing)
	close(queue)
	waiting.Wait()
	return errors.Join(context.Cause(sending), err)
}

// sendRow notes a row, and sends it with its number as the cursor.
func (u user) sendRow(ctx context.Context, p *tallylog.Producer, session string, number uint64, events []tallylog.Event) (tallylog.Pending, error) {
	sent := Entry{Kind: Sent, Producer: u.name(), Session: session, Number: number}
	for _, e := range events {
		sent.Events = append(sent.Events, Event{Lane: laneOf(e.Key), Sum: sum(u.member, e.Key, e.Value, e.Headers, e.Timestamp)})
	}
	u.note(sent)
	pending, err := p.Send(ctx, strconv.AppendUint(nil, number, 10), events...)
	if err != nil {
		u.answer(session, number, nil, err)
	}
	return pending, err
}

// laneOf is where a Kafka client would put a key in the audit's own topic.
func laneOf(key []byte) int {
	if key == nil {
		return 0
	}
	return kgo.StickyKeyPartitioner(nil).ForTopic(devnet.Topic).Partition(&kgo.Record{Key: key}, lanes)
}

func stamped(topic string, key, value []byte) tallylog.Event {
	return tallylog.Event{Topic: topic, Key: key, Value: value, Timestamp: time.Now()}
}

func inLane(topic string, lane int, value []byte) tallylog.Event {
	return tallylog.Event{Topic: topic, Lane: &lane, Value: value, Timestamp: time.Now()}
}

// row makes events that no other send has.
func (u user) row(random *rand.Rand, id string) (events []tallylog.Event) {
	for i := range 1 + random.IntN(maxSend) {
		e := tallylog.Event{
			Topic: devnet.Topic, Timestamp: time.Now(),
			Key:     fmt.Append(nil, "account-", int(math.Pow(1000, random.Float64()))), // a tenth are for one, and a third for nine
			Value:   fmt.Append(nil, id, "/", i, strings.Repeat(".", random.IntN(u.padding(random)))),
			Headers: []tallylog.Header{{Name: "place", Value: []byte{byte(i)}}},
		}
		if slices.Contains(u.Operations, Kafka) {
			e.Timestamp = e.Timestamp.Truncate(time.Millisecond) // all that its consumers are shown
		}
		if random.IntN(2000) == 0 {
			e.Key = []byte(poisonKey)
		}
		events = append(events, e)
	}
	return events
}

// padding is the most that an event's value is lengthened by.
func (u user) padding(random *rand.Rand) int {
	switch {
	case random.IntN(5000) == 0:
		return tallylog.MaxEventSize / 3
	case u.FullDisks && slices.Contains(u.Operations, Bursts):
		return 400 << 10
	case u.FullDisks:
		return 8 << 10
	}
	return 400
}

func (u user) answer(session string, number uint64, positions []tallylog.Position, err error) {
	e := Entry{Kind: Answered, Session: session, Number: number, Outcome: outcomeOf(err)}
	for _, p := range positions {
		e.Events = append(e.Events, Event{Lane: p.Lane, Offset: p.Offset})
	}
	if err != nil {
		e.Note = err.Error()
	}
	u.note(e)
}

// outcomeOf is for a write.
func outcomeOf(err error) Outcome {
	switch refused := errors.Is(err, tallylog.ErrRefused); {
	case err == nil:
		return Done
	case refused == errors.Is(err, tallylog.ErrUnknown):
		return Failed
	case refused:
		return Refused
	}
	return Unknown
}

func (u user) work(ctx context.Context) error {
	w, err := u.client.NewWorker(tallylog.WorkerConfig{
		Group: cmp.Or(u.topic, devnet.Group), Topics: u.topics, Name: u.who, MaxCalls: int(min(u.perEvent, 1)),
		OnJoin:  func(id uint64) { u.note(Entry{Kind: Joined, Worker: id}) },
		OnGrant: func(f tallylog.Fence) { u.note(Entry{Kind: Granted, Fence: f}) },
		OnLoss:  func(l tallylog.Loss) { u.note(Entry{Kind: Lost, Fence: l.Fence, Note: string(l.Cause)}) },
		OnCommit: func(c tallylog.Commit) {
			u.note(Entry{Kind: Committed, Worker: c.Worker, Fence: tallylog.Fence{Lane: c.Lane, Epoch: c.Epoch, Offset: c.From}, Number: c.To})
		},
	}, u.handle)
	if err != nil {
		return err
	}
	return w.Run(ctx)
}

// handle rejects poison, and now and then is slow or fails.
func (u user) handle(_ context.Context, b tallylog.Batch) error {
	e := Entry{Kind: Handled, Began: now(), Fence: b.Fence, Events: received(b.Events), Outcome: Done}
	defer func() { u.note(e) }()
	time.Sleep(u.perEvent * time.Duration(len(b.Events)))
	for _, r := range b.Events {
		switch string(r.Key) {
		case poisonKey:
			e.Outcome, e.Number = Rejected, r.Offset
			return tallylog.Reject(r.Offset, poisonKey)
		case stuckKey:
			e.Outcome = Failed
			return errors.New(stuckKey)
		}
	}
	switch rand.IntN(200) {
	case 0:
		time.Sleep(retryPause)
	case 1:
		e.Outcome = Failed
		return errors.New("the database is busy")
	}
	return nil
}

func (u user) read(ctx context.Context) error {
	u.who = fmt.Sprint(u.who, "@", now()) // each read starts at offset 0 again
	for records, err := range u.client.ReadBatches(ctx, tallylog.Span{Topic: cmp.Or(u.topic, devnet.Topic)}) {
		if err != nil {
			return err
		}
		u.note(Entry{Kind: Read, Events: received(records)})
	}
	return nil
}
