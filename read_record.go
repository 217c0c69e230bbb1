package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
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
	// Member is the name of the member whose producer signed the event.
	Member string
	// Session is that producer's, as [Producer.Session] gives it.
	Session uint64
	// Timestamp is what the producer said. Appended is the time of the block that
	// ordered the event, which no f brokers can set.
	Timestamp, Appended time.Time
	// Err is set if the event is encrypted and cannot be opened. It then has no Key, Value or Headers.
	Err error
}

// records opens a lane's events, which can take long. With an error, it has those before the first that must be tried again.
func (c *Client) records(ctx context.Context, laneNumber uint32, first uint64, events []fetch.Event) ([]Record, error) {
	cluster := c.conn.Cluster()
	records := make([]Record, len(events))
	for i, e := range events {
		r := &records[i]
		*r = newRecord(cluster, laneNumber, first+uint64(i), e.Event, e.Origin)
		plain, _, err := c.open(ctx, e)
		if err != nil && !errors.Is(err, ErrUnreadable) {
			return records[:i], fmt.Errorf("lane %d, offset %d: %w", r.Lane, r.Offset, err)
		}
		r.fill(plain, err)
	}
	return records, nil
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
