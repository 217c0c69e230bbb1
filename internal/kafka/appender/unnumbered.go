package appender

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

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

// debut is how a sender began to name a lane that a split made. What it had queued for the
// older lanes is dated no later than that run, which tells it from other clients' new records.
type debut struct {
	millis int64
	keys   [8]atomic.Uint64 // has those that it has sent there, and some more
}

func (d *debut) bit(key []byte) (*atomic.Uint64, uint64) {
	hash := xxhash.Sum64(key)
	return &d.keys[hash/64%uint64(len(d.keys))], 1 << (hash % 64)
}

func (d *debut) mayHaveOvertaken(e *lane.Fields) bool {
	word, bit := d.bit(e.Key)
	return records.Millis(e) <= d.millis && word.Load()&bit != 0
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
			if d, ok := c.appender.debuts.Get(senderLane{r.Sender, later}); ok && d.mayHaveOvertaken(&r.Events[i]) {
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
	d := &debut{millis: math.MinInt64}
	for i := range r.Events {
		d.millis = max(d.millis, records.Millis(&r.Events[i]))
	}
	if first, known, _ := m.debuts.PeekOrAdd(senderLane{r.Sender, r.Events[0].Lane}, d); known {
		d = first
	}
	for _, e := range r.Events {
		word, bit := d.bit(e.Key)
		word.Or(bit)
	}
}
