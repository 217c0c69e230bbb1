package tallylog

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
)

// Header is a named value that travels with an event.
type Header = lane.Header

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
}

func newRecords(c *identity.Cluster, laneNumber uint32, first uint64, events []fetch.Event) []Record {
	records := make([]Record, len(events))
	for i, e := range events {
		key, value := e.Event.KeyValue()
		records[i] = Record{
			Lane: int(laneNumber), Offset: first + uint64(i),
			Key: key, Value: value, Headers: slices.Collect(e.Event.Headers()),
			Member: c.Member(e.Origin.Member).GetName(), Session: uint64(e.Origin.Producer),
			Timestamp: time.Unix(0, e.Event.Timestamp()), Appended: time.Unix(0, e.Origin.Time),
		}
	}
	return records
}
