package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const (
	quietTopic = "debits"
	// The quiet topic's size is several times what its own events need, and a fraction of what the others in their sends do.
	quietBytes            = 4 << 20
	spanningRows, eachRow = 150, 1000
)

// spanTopics sends rows that have one event for a quiet topic and many for a busy one, from sessions that are broken off.
func (e *errand) spanTopics(ctx context.Context) error {
	if err := errors.Join(e.createTopic(ctx, quietTopic, "--retention-bytes", fmt.Sprint(quietBytes)), e.createTopic(ctx, e.topic, "--lanes", "3")); err != nil {
		return err
	}
	u := e.hire("spanning", 0)
	u.Rate = 15 * eachRow
	u.rows = func(random *rand.Rand, id string) (events []tallylog.Event) {
		for i := range eachRow {
			events = append(events, inLane(e.topic, 1+random.IntN(2), fmt.Append(nil, id, "/", i)))
		}
		quiet := &events[random.IntN(eachRow)]
		quiet.Topic, *quiet.Lane = quietTopic, 0
		return events
	}
	for rows := uint64(0); rows < spanningRows; {
		brief, cancel := context.WithTimeout(ctx, sendPatience)
		_ = u.produce(brief) // the record tells
		cancel()
		o, err := u.openOutbox(ctx)
		if err != nil {
			return err
		}
		if rows = o.number; rows >= spanningRows {
			err = e.tryLimits(ctx, o)
		}
		if err := errors.Join(err, e.awaitFlow(ctx)); err != nil {
			return err
		}
	}
	pause(ctx, longestFault) // for retention to act
	return e.noteLog(ctx, u.client, received, quietTopic, e.topic)
}

// tryLimits makes a send past each limit, and then the largest event that is allowed.
func (e *errand) tryLimits(ctx context.Context, o *outbox) error {
	sized := func(count, size int) []tallylog.Event {
		return slices.Repeat([]tallylog.Event{inLane(e.topic, 1, make([]byte, size))}, count)
	}
	dated := sized(1, 1)
	dated[0].Timestamp = time.Date(2263, 1, 1, 0, 0, 0, 0, time.UTC)
	for what, s := range map[string]struct {
		cursor []byte
		events []tallylog.Event
	}{
		"an event of over 1 MiB": {nil, sized(1, 1<<20+1)}, "65,537 events": {nil, sized(1<<16+1, 1)}, "a send of 5 MiB": {nil, sized(10, 1<<19)},
		"a cursor of 257 bytes": {make([]byte, 257), sized(1, 1)}, "the year 2263": {nil, dated},
	} {
		_, err := o.producer.Send(ctx, s.cursor, s.events...)
		e.note(Entry{Kind: Overstepped, Note: what, Outcome: outcomeOf(err)})
	}
	o.rows = func(*rand.Rand, string) []tallylog.Event { return sized(1, 1<<20-o.client.Overhead(e.topic)) }
	return o.send(ctx, 1, 0)
}

// sendsSpanTopics: a send to two topics is stored whole and once, and neither pays for the other's events.
// A send past a limit is refused, and does the session no harm.
func (j *judge) sendsSpanTopics() {
	j.appendsHold()
	j.allRefused(Overstepped)
}

const (
	busyTopic, heldTopic = "quotes", "notices"

	// The busy topic gets twice what brokers let expire on their disks, so they must copy the others' events out.
	sharedRetention = 1 << 30
	busyRetention   = 8 << 20
	busyBytes       = sharedRetention / 8
)

// overflow sends far more to a new topic than it may keep. Beside it are the audit's own
// topic, and one whose only event has expired and is held by a group with no worker.
func (r *run) overflow(ctx context.Context) error {
	if err := errors.Join(
		r.createTopic(ctx, heldTopic, "--retention-age", "1s"), r.createGroup(ctx, "idle", heldTopic),
		r.createTopic(ctx, busyTopic, "--retention-bytes", fmt.Sprint(busyRetention)),
		r.fill(ctx, heldTopic, 1, 1), r.fill(ctx, busyTopic, busyBytes/(tallylog.MaxEventSize/2), tallylog.MaxEventSize/2),
	); err != nil {
		return err
	}
	return await(ctx, "retention to remove events", func(ctx context.Context) bool {
		kept, err := operator.Retention(ctx, r.client, busyTopic)
		return err == nil && kept != nil && kept.RemovedBy != ""
	})
}

// fill appends at least so many events of one size.
func (r *run) fill(ctx context.Context, topic string, events, size int) error {
	return r.fillWith(ctx, topic, events, make([]byte, size))
}

func (r *run) fillWith(ctx context.Context, topic string, events int, value []byte) error {
	p, err := obtain(ctx, "a producer to open", func(ctx context.Context) (*tallylog.Producer, error) { return r.client.OpenProducer(ctx, topic) })
	if err != nil {
		return err
	}
	for sent := 0; sent < events && err == nil; sent++ {
		patient, cancel := context.WithTimeout(ctx, patience)
		var pending tallylog.Pending
		if pending, err = p.Send(patient, nil, tallylog.Event{Topic: topic, Value: value}); err == nil {
			_, err = pending.Wait(patient)
		}
		cancel()
	}
	closing, cancel := context.WithTimeout(ctx, longestFault)
	defer cancel()
	_ = p.Close(closing) // every send has its outcome
	return err
}

// noteRetention reads what each topic has left.
func (r *run) noteRetention(ctx context.Context) error {
	if !r.with(Retention) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return r.honest[0].withConfig(func(cfg *config.Broker) error {
		extracts, err := filepath.Glob(filepath.Join(cfg.Data, "extract-*"))
		for _, topic := range []string{devnet.Topic, heldTopic, busyTopic} {
			kept, unanswered := operator.Retention(ctx, r.client, topic)
			first, unread := collect(r.client.Read(ctx, tallylog.Span{Topic: topic, Lanes: []int{0}, From: map[int]uint64{0: 0}, To: map[int]uint64{0: 1}}))
			if !errors.Is(unread, tallylog.ErrTrimmed) {
				err = errors.Join(err, unread)
			}
			if err = errors.Join(err, unanswered); err != nil {
				return err
			}
			r.note(Entry{Kind: Retained, Note: topic, Retention: kept, Events: received(first), Number: uint64(len(extracts))})
		}
		return err
	})
}

// topicsKeptApart: the busy topic is cut to its size and no further, though another is held, and the others lose nothing.
func (j *judge) topicsKeptApart() {
	for _, e := range j.of[Retained] {
		kept := *e.Retention
		if e.Note != busyTopic {
			j.require(kept.RemovedBy == "" && slices.ContainsFunc(e.Events, func(e Event) bool { return e.Offset == 0 }), "%s lost its first event: %+v", e.Note, kept)
			j.require(kept.HeldLane != nil == (e.Note == heldTopic), "%s is wrong about being held: %+v", e.Note, kept)
			continue
		}
		j.require(kept.RemovedBy == operator.RetentionBytes && len(e.Events) == 0, "%s still has its first event: %+v", e.Note, kept)
		j.require(busyRetention <= kept.KeptBytes && kept.KeptBytes <= 2*busyRetention, "%s keeps %d bytes, and its size is %d", e.Note, kept.KeptBytes, busyRetention)
	}
}
