package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/txn"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const (
	// openWait bounds one try at opening a session, and pledgeWait that for the vouchers of a transaction's offsets.
	openWait, pledgeWait = 10 * time.Second, 20 * time.Second
	// closeWait is how long a session's end is waited for. The cluster frees an idle one by itself.
	closeWait = 5 * time.Second
)

var (
	errNotUpgraded = fmt.Errorf("%w: transactions need version %d of the rules: run tallylog cluster upgrade", client.ErrDenied, identity.SeventhRules)
	errRecovered   = errors.New("the cluster has been through a recovery")
)

// session is one opening of an id's producer.
type session struct {
	conn     *blocking.Conn
	accepted func() error
	producer *producer.Producer
	unwatch  []func() // on the loop
}

// open fences any earlier session, and returns the record that it left.
func open(ctx context.Context, conn *blocking.Conn, name string, accepted func() error) (*session, txn.Record, error) {
	if conn.Cluster().Rules() < identity.SeventhRules {
		if _, err := conn.Describe(ctx); err != nil || conn.Cluster().Rules() < identity.SeventhRules {
			return nil, txn.Record{}, cmp.Or(err, errNotUpgraded)
		}
	}
	if err := accepted(); err != nil {
		return nil, txn.Record{}, err
	}
	s, err := blocking.AwaitOutcome(ctx, conn, func(done func(*session, error)) func() {
		return producer.Open(producer.Config{Client: conn.Core, Name: name, Encrypts: true}, openWait, func(p *producer.Producer, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			// The producer would take its session up again, and send what is in flight into the new history.
			opened := conn.Core.Recovery()
			changed := func(lost error) {
				if lost != nil || conn.Core.Recovery() != opened {
					p.Stop(errRecovered)
				}
			}
			done(&session{conn, accepted, p, []func(){conn.Core.WatchHistory(changed), conn.Core.WatchWelcome(p.Stop)}}, nil)
		})
	})
	if err != nil {
		return nil, txn.Record{}, err
	}
	record, err := txn.ParseRecord(s.producer.Cursor())
	if err != nil {
		s.close()
		return nil, record, fmt.Errorf("%w: %w: run tallylog producer forget %s", client.ErrDenied, err, name)
	}
	return s, record, nil
}

func (s *session) close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeWait)
	defer cancel()
	_, _ = blocking.AwaitOutcome(ctx, s.conn, func(done func(*wire.Result, error)) func() {
		s.producer.Abandon()
		for _, unwatch := range s.unwatch {
			unwatch()
		}
		return s.conn.Core.Submit(s.producer.CloseRequest(), closeWait, done)
	})
}

// append waits out any outage, unless ctx ends.
func (s *session) append(ctx context.Context, step *txn.Step) (txn.Outcome, error) {
	stake, _ := step.Offsets.(*consumer.Stake)
	events, err := s.eventsOf(ctx, step.Batches, stake)
	if err != nil {
		return txn.TurnedBack, err
	}
	if stake == nil {
		return s.send(ctx, step.Record, nil, events)
	}
	pledging, cancel := context.WithTimeout(ctx, pledgeWait)
	defer cancel()
	pledge, err := stake.Pledge(pledging, s.producer.Session(), len(events))
	if err != nil {
		return txn.TurnedBack, err
	}
	outcome, err := s.send(ctx, step.Record, pledge.Signed, events)
	if outcome == txn.Unknown {
		pledge.Abandon()
	} else {
		pledge.Conclude(outcome == txn.Stored)
	}
	return outcome, err
}

// eventsOf places the records among the present lanes. It refuses those that are not from a topic's only source.
func (s *session) eventsOf(ctx context.Context, batches []*txn.Batch, stake *consumer.Stake) (events []lane.Fields, err error) {
	var group string
	if stake != nil {
		group = stake.Group()
	}
	for _, b := range batches {
		topic, err := topicFor(ctx, s.conn, b.Partition, func(t *wire.Topic) *wire.Refusal { return batch.CheckSource(t, group) })
		if err != nil {
			return nil, err
		} else if wire.TopicID(topic.Id) != b.Events[0].Lane.Topic {
			return nil, fmt.Errorf("topic %s has been deleted", b.Topic)
		}
		for _, e := range b.Events {
			e.Place(topic)
			events = append(events, e)
		}
	}
	return events, nil
}

func (s *session) send(ctx context.Context, record txn.Record, commit []byte, events []lane.Fields) (txn.Outcome, error) {
	var ticket producer.Ticket
	err := s.accepted()
	// Its buffer is empty, and so has room.
	if err == nil && commit == nil {
		ticket, _, err = s.producer.Add(record.Cursor(), events)
	} else if err == nil {
		ticket, _, err = s.producer.AddCommit(record.Cursor(), commit, events)
	}
	if err != nil {
		return txn.Refused, err
	}
	select {
	case <-ticket.Done():
	case <-s.conn.Done():
		return txn.Unknown, client.ErrClosed
	case <-ctx.Done():
		return txn.Unknown, ctx.Err()
	}
	switch _, _, err := ticket.Outcome(); {
	case err == nil:
		return txn.Stored, nil
	case errors.Is(err, producer.ErrTurnedBack):
		return txn.TurnedBack, refusalOf(ticket.Commit())
	case errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown):
		return txn.Refused, err
	default:
		return txn.Unknown, err
	}
}

func refusalOf(result *wire.GroupResult) error {
	for _, verdict := range result.GetLanes() {
		if verdict.Code != wire.LaneVerdict_ACCEPTED {
			return fmt.Errorf("the group refused its offsets, as when a lane has moved: %v", verdict.Code)
		}
	}
	return errors.New("the cluster refused its offsets, since the consumer's session has ended or the disks are full")
}
