package tallylog

import (
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/host/measure"
)

const loopName = "client"

// Stats describes all of one client's producers, workers and readers. Counts and totals
// run from Dial, so the difference of two Stats covers the time between them.
type Stats struct {
	// Buffer is the wait from Send until the event's batch is sent. Every event of a batch
	// counts with the wait of its first.
	Buffer Timing
	// BatchTrip is from then until the event is acknowledged.
	BatchTrip Timing
	// Copies is from the arrival of an event's first copy until f+1 copies agree.
	Copies Timing
	// HandlerWait is from then until the event is passed to a handler or a reader.
	HandlerWait Timing
	// Handler is the length of the call that has the event. A retry counts again.
	Handler Timing
	// Commit is from the end of that call until the group is known to have accepted the commit.
	Commit Timing

	// Pace is the time between batches that a relay last asked for.
	Pace time.Duration
	// SpareSources is how many brokers are now read beyond those that are needed, because some have been late.
	SpareSources int

	// Busy is how long the client's one loop has been working. It is the limit once
	// that grows as fast as time passes.
	Busy time.Duration
	// WindowFull is how long a producer has had all that it may have in flight, summed over producers.
	WindowFull time.Duration
	// CreditSpent is how long brokers have waited for a handler or reader to take events, summed likewise.
	CreditSpent time.Duration

	// These count the changes that the client logs, by the reason that it gives.
	RelaysLeft, SourcesAdded, SourcesDropped, Rejoins, Stalls map[string]uint64
}

// Timing is a histogram of the time that events spent in one stage.
type Timing struct {
	Events uint64
	// Seconds is the sum of their times.
	Seconds float64
	// Buckets have rising bounds, which are the same in every Timing.
	Buckets []Bucket
}

// Bucket counts the events that took at most UpTo, and longer than the bucket before allows.
// The last one's bound is the longest Duration.
type Bucket struct {
	UpTo   time.Duration
	Events uint64
}

// Stats returns the client's statistics. It never waits for the cluster, and works after Close.
func (c *Client) Stats() Stats {
	s := c.conn.Loop.Measures().Snapshot()
	return Stats{
		Buffer:      timingOf(s.Stages[measure.Buffer]),
		BatchTrip:   timingOf(s.Stages[measure.BatchTrip]),
		Copies:      timingOf(s.Stages[measure.Copies]),
		HandlerWait: timingOf(s.Stages[measure.HandlerWait]),
		Handler:     timingOf(s.Stages[measure.Handler]),
		Commit:      timingOf(s.Stages[measure.Commit]),

		Pace:         time.Duration(s.Value(producer.PaceGauge) * float64(time.Second)),
		SpareSources: int(s.Value(fetch.SparesGauge)),

		Busy:        s.Busy[measure.Resource{Kind: measure.Loop, Name: loopName}],
		WindowFull:  s.Busy[producer.InFlight],
		CreditSpent: s.Busy[fetch.Credit],

		RelaysLeft:     reasonsFor(measure.LeftRelay, s),
		SourcesAdded:   reasonsFor(measure.AddedSource, s),
		SourcesDropped: reasonsFor(measure.DroppedSource, s),
		Rejoins:        reasonsFor(measure.Rejoined, s),
		Stalls:         reasonsFor(measure.Stalled, s),
	}
}

func timingOf(h measure.Histogram) Timing {
	t := Timing{Events: h.Events(), Seconds: h.Seconds, Buckets: make([]Bucket, len(h.Counts))}
	for i, n := range h.Counts {
		t.Buckets[i] = Bucket{measure.Bound(i), n}
	}
	return t
}

func reasonsFor(action measure.Action, s measure.Snapshot) map[string]uint64 {
	reasons := map[string]uint64{}
	for change, n := range s.Changes {
		if change.Action == action {
			reasons[change.Reason] = n
		}
	}
	return reasons
}
