package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyway/tallylog"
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
	u, err := e.hire(ctx, "spanning", 0)
	if err != nil {
		return err
	}
	u.Rate = 15 * eachRow
	u.rows = func(random *rand.Rand, id string) (events []tallylog.Event) {
		for i := range eachRow {
			event := stamped(e.topic, nil, fmt.Append(nil, id, "/", i))
			event.Lane = new(int)
			*event.Lane = 1 + random.IntN(2)
			events = append(events, event)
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
	lane := 1
	sized := func(count, size int) (events []tallylog.Event) {
		for range count {
			event := stamped(e.topic, nil, make([]byte, size))
			event.Lane = &lane
			events = append(events, event)
		}
		return events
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
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	o.number++
	pending, err := o.sendRow(ctx, o.producer, o.session, o.number, sized(1, 1<<20-o.client.Overhead(e.topic)))
	if err == nil {
		var positions []tallylog.Position
		positions, err = pending.Wait(ctx)
		o.answer(o.session, o.number, positions, err)
	}
	return err
}

// sendsSpanTopics: a send to two topics is stored whole and once, and neither pays for the other's events.
// A send past a limit is refused, and does the session no harm.
func (j *judge) sendsSpanTopics() {
	j.appendsHold()
	for _, e := range j.of[Overstepped] {
		j.require(e.Outcome == Refused, "%s ended as %s", e.Note, e.Outcome)
	}
}
