package appender

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// The cluster cannot tell that a run with no numbers was overtaken at a split, so the gateway does.

var errOvertakenElsewhere = fmt.Errorf("the batch was made before a split, and its client has sent later records of its keys on another connection. "+
	"If this is a retry, look in the topic before sending its records again: %w", kerr.UnknownServerError)

// Sender is all that a client's connections have in common. Several clients may be one sender.
type Sender uint64

// SenderOf hashes its arguments, since a client id may be long.
func SenderOf(origin, clientID string) Sender {
	return Sender(xxhash.Sum64String(origin + "\x00" + clientID))
}

type senderLane struct {
	Sender
	lane.ID
}

// debut is how a sender began to name a lane that a split made.
type debut struct {
	at     time.Time
	millis int64 // what it had queued for the older lanes is dated no later
}

// queueLife is the longest that a stock client keeps a record queued.
const queueLife = 5 * time.Minute

type senderKey struct {
	senderLane
	hash uint64
}

// overtakenElsewhere tells a client's queued records from those of its sender's other clients, which may not know of the split.
func (c *Conn) overtakenElsewhere(r *Run, e *lane.Fields, later senderLane) bool {
	d, ok := c.appender.debuts.Peek(later)
	if !ok || records.Millis(e) > d.millis || r.SoleConnection && c.opened.Before(d.at) {
		return false
	}
	return c.appender.directKeys.Contains(senderKey{later, xxhash.Sum64(e.Key)})
}

// admitUnnumbered refuses an overtaken run. Nothing is put off, since such runs can change places as they are retried.
func (c *Conn) admitUnnumbered(r *Run, topic *wire.Topic) error {
	if lane.CountOf(topic) == 0 {
		return nil
	}
	own, counts := r.Events[0].Lane, lane.Counts(topic)
	for i := range r.Events {
		for _, count := range counts {
			later := lane.ID{Topic: own.Topic, Number: r.Events[i].Choice.Among(count)}
			if later.Number <= own.Number {
				continue
			}
			if c.direct[later] {
				return errOvertaken
			}
			if c.overtakenElsewhere(r, &r.Events[i], senderLane{r.Sender, later}) {
				return errOvertakenElsewhere
			}
		}
	}
	if own.Number >= topic.FirstLanes && slices.ContainsFunc(r.Events, func(e lane.Fields) bool { return e.Choice != 0 }) {
		c.direct[own] = true
		c.appender.noteDirect(r)
	}
	return nil
}

func (m memory) noteDirect(r *Run) {
	id, d := senderLane{r.Sender, r.Events[0].Lane}, debut{time.Now(), math.MinInt64}
	for i := range r.Events {
		d.millis = max(d.millis, records.Millis(&r.Events[i]))
	}
	if first, known, _ := m.debuts.PeekOrAdd(id, d); known && time.Since(first.at) > queueLife {
		return
	}
	for _, e := range r.Events {
		m.directKeys.Add(senderKey{id, xxhash.Sum64(e.Key)}, struct{}{})
	}
}
