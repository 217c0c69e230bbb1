package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Header is a named value that travels with an event.
type Header = struct {
	Name  string
	Value []byte
}

// Record is an event as it is received, once f+1 brokers have signed for it. Its
// bytes may be kept, but must not be changed.
type Record struct {
	Lane   int
	Offset uint64
	// Key and Value are nil if the producer gave none.
	Key, Value []byte
	Headers    []Header
	// Pinned says that the event has a key, and that its producer chose another lane than the key then had.
	// It has no order with the key's other events.
	Pinned bool
	// Member is the name of the member whose producer signed the event.
	Member string
	// Session is that producer's, as [Producer.Session] gives it.
	Session uint64
	// Timestamp is what the producer said. Appended is the time of the block that
	// ordered the event, which no f brokers can set.
	Timestamp, Appended time.Time
	// Err is set if the event is encrypted or compressed, and cannot be opened. It then has no Key, Value or Headers.
	// No reader can open such an event, unless Err matches [ErrForOthers].
	// With [ErrLost] the record has only its Lane and Offset, and both times are the start of 1970.
	Err error
}

// records opens a lane's events for a caller that only looks, and so gets a record for one that is for others.
func (c *Client) records(ctx context.Context, topic *wire.Topic, laneNumber uint32, first uint64, events []fetch.Event) ([]Record, error) {
	return c.openIn(ctx, topic, laneNumber, first, events, func(r *Record) bool { return errors.Is(r.Err, ErrForOthers) })
}

func passNone(*Record) bool { return false }

// openAll can take long. It stops at an event that others may be able to open, unless pass allows it, so that a lane
// waits for a key or for a member that has one. With an error, it has the records before the first that must be tried again.
func (c *Client) openAll(ctx context.Context, laneNumber uint32, first uint64, events []fetch.Event, pass func(*Record) bool) ([]Record, error) {
	var topic *wire.Topic
	if i := slices.IndexFunc(events, hasKey); i >= 0 {
		id := events[i].Event.Lane().Topic
		if c.conn.Cluster().Topic(id) == nil { // a worker may have joined by an old cluster file
			_, _ = c.conn.Describe(ctx)
		}
		if topic = c.conn.Cluster().Topic(id); topic == nil {
			return nil, fmt.Errorf("lane %d: the cluster has yet to describe its topic", laneNumber)
		}
	}
	return c.openIn(ctx, topic, laneNumber, first, events, pass)
}

func hasKey(e fetch.Event) bool {
	if e.Lost() {
		return false
	}
	key, _ := e.Event.KeyValue()
	return key != nil
}

// openIn is openAll, given any version of the events' topic if they have keys.
func (c *Client) openIn(ctx context.Context, topic *wire.Topic, laneNumber uint32, first uint64, events []fetch.Event, pass func(*Record) bool) ([]Record, error) {
	if anyEncrypted(events) {
		c.reader.Recheck()
	}
	cluster := c.conn.Cluster()
	records := make([]Record, len(events))
	for i, e := range events {
		r := &records[i]
		if e.Lost() {
			*r = lostRecord(laneNumber, first+uint64(i))
			continue
		}
		if cluster.Member(e.Origin.Member) == nil {
			var err error
			if cluster, err = c.knowing(ctx, e.Origin.Member); err != nil {
				return records[:i], err
			}
		}
		*r = newRecord(cluster, laneNumber, first+uint64(i), e.Event, e.Origin)
		plain, _, err := c.open(ctx, e, r.Offset)
		r.fill(plain, err)
		switch forOthers := errors.Is(err, ErrForOthers); {
		case err == nil:
			r.Pinned = plain.Pinned(topic)
		case forOthers && !pass(r):
			err = fmt.Errorf("%w: %s", ErrNoReadingKey, err.Error())
		case errors.Is(err, ErrUnreadable), errors.Is(err, ErrNoReadingKey) && pass(r):
			err = ctx.Err() // each of these can cost key exchanges
		}
		if err != nil {
			return records[:i], fmt.Errorf("lane %d, offset %d: %w", r.Lane, r.Offset, err)
		}
	}
	return records, nil
}

func lostRecord(laneNumber uint32, offset uint64) Record {
	return Record{Lane: int(laneNumber), Offset: offset, Timestamp: time.Unix(0, 0), Appended: time.Unix(0, 0), Err: ErrLost}
}

// newRecord has all that brokers can see of an event.
func newRecord(c *identity.Cluster, laneNumber uint32, offset uint64, e lane.Event, origin lane.Origin) Record {
	return Record{
		Lane: int(laneNumber), Offset: offset, Member: c.Member(origin.Member).GetName(), Session: uint64(origin.Producer),
		Timestamp: time.Unix(0, e.Timestamp()), Appended: time.Unix(0, origin.Time),
	}
}

func (r *Record) fill(plain lane.Event, err error) {
	if r.Err = err; err == nil {
		r.Key, r.Value = plain.KeyValue()
		r.Headers = slices.Collect(plain.Headers())
	}
}

// unreadable lists the records that a commit must show as rejected.
func unreadable(records []Record) (list []worker.Rejection) {
	for i := range records {
		if r := &records[i]; r.Err != nil {
			list = append(list, worker.Rejection{Offset: r.Offset, Reason: r.Err.Error()})
		}
	}
	return list
}
