package appender

import (
	"context"
	"fmt"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

var errForgottenUnread = fmt.Errorf("the gateway may not read the lane, or not so far back, and %w", errForgotten)

// admitRedated refuses a lane's first batch if it may be a retry that was dated anew, and so passed the horizon.
// The first try would be in the lane, with a date within the horizon.
//
// Where the lane cannot be read, it is enough that the producer has gone on, which shows that its earlier sends have ended.
// A retry that outlasts retention passes for new, as it does in Kafka.
func (a *Appender) admitRedated(ctx context.Context, s *session, b records.Batch) error {
	a.mu.Lock()
	lost, suspect := a.memory.lost, a.memory.mayLackCursorOf(b.ProducerID)
	// A batch within the horizon gets here only if it may have been overtaken, and then the later record shows nothing.
	wentOn := suspect && !lost.covers(b) && a.storedAfter(s, lost.newest)
	a.mu.Unlock()
	if !suspect {
		return nil
	}
	client, e := a.finder.clients.Next(), &b.Events[0]
	lanes, err := client.DescribeTopic(ctx, e.Topic)
	if err != nil {
		return err
	} else if *e.Lane >= len(lanes) {
		return errRemade
	}
	kept := lanes[*e.Lane]
	span := tallylog.Span{Topic: e.Topic, Lanes: []int{*e.Lane}, To: map[int]uint64{*e.Lane: kept.End}}
	switch length := kept.End - kept.Start; {
	case length == 0:
		return nil
	case wentOn && length > maxSearchedPastWindow:
		span.From = map[int]uint64{*e.Lane: kept.End - maxSearchedPastWindow}
	case length > maxSearched:
		return errForgottenUnread
	}
	switch err := refuseEqual(ctx, client, span, e, lost.newest); {
	case !isUnreadable(err):
		return err
	case wentOn:
		return nil
	}
	return errForgottenUnread
}

// mayBeOvertaken reports whether a batch that is not its lane's first may be a forgotten one's retry all the same.
// KafkaJS takes a failed try's sequence back, and gives it to any record that is sent meanwhile.
func (a *Appender) mayBeOvertaken(c *cursor, b records.Batch) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return b.Redated && a.memory.mayHaveForgotten(b) && c.newest > a.memory.lost.newest
}

// storedAfter reports whether the producer of a session that is in use has stored a record with a later date, under any name.
// Sends that are on their way do not count, since they may be of the same request. The appender must be locked.
func (a *Appender) storedAfter(own *session, date int64) bool {
	later := func(c *cursor) bool { return c.owner.producer == own.cursor.owner.producer && c.newest > date }
	stored := func(s *session) bool { return s != nil && s.settled() && !s.lastFailed() && later(&s.cursor) }
	for _, s := range a.named() {
		if later(&s.found) || s.users == 0 && stored(s.session) {
			return true
		}
	}
	return stored(own)
}

// refuseEqual returns errForgotten if one of the member's own events in a span has a record's contents, and is dated no later than newest.
func refuseEqual(ctx context.Context, client *tallylog.Client, span tallylog.Span, e *tallylog.Event, newest int64) (unopened error) {
	contents := contentsOf(e.Key, e.Value, e.Headers)
	for r, err := range client.Read(ctx, span) {
		switch {
		case err != nil:
			return err
		case r.Member != client.Member() || r.Timestamp.UnixMilli() > newest:
		case r.Err != nil:
			unopened = tallylog.ErrNoReadingKey
		case contentsOf(r.Key, r.Value, r.Headers) == contents:
			return errForgotten
		}
	}
	return unopened
}
