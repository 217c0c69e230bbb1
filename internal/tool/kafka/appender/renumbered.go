package appender

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tallyway/tallylog"
)

// trace is an event that one of a producer's earlier epochs stored.
type trace struct {
	epoch    int16
	appended int64 // the time of its block
	date     int64
	equal    bool // to the record in question, or it could not be opened
}

// farthestCopy returns how far back a record's first equal may lie among the last events that the producer's earlier
// epochs stored in its lane, or 0 if it has none. That is for when a course cannot know which answers its client had:
// the record may be a copy, or the equal of one that was acknowledged. The latest epoch's cursor comes first.
func farthestCopy(ctx context.Context, client *tallylog.Client, e *tallylog.Event, last int, present *cursor, earlier []cursor) (int, error) {
	epochs := map[uint64]int16{} // by session, from the first epoch that has a record as young
	count := 0                   // of their events in the lane, at most
	for _, c := range slices.Backward(earlier) {
		if c.saw(*e.Lane) && (count > 0 || c.newest >= e.Timestamp.UnixMilli()) {
			count += int(c.next[*e.Lane%stripeLanes])
			for _, session := range c.sessions {
				epochs[session] = c.owner.epoch
			}
		}
	}
	if count = min(count, last); count == 0 {
		return 0, nil
	}
	back, err := lookBack(ctx, client, e, count, epochs, present.sessions[:])
	if isUnreadable(err) {
		return count, nil
	}
	return back, err
}

// lookBack reads a lane from its end, until it has seen all of the last count events of some epochs that may be unanswered.
// The later sessions store events only once the producer has repeated all that it will.
func lookBack(ctx context.Context, client *tallylog.Client, e *tallylog.Event, count int, epochs map[uint64]int16, later []uint64) (int, error) {
	lanes, err := client.DescribeTopic(ctx, e.Topic)
	if err != nil {
		return 0, err
	}
	const fewest = 1024
	lane, kept, contents := *e.Lane, lanes[*e.Lane], contentsOf(e.Key, e.Value, e.Headers)
	var traces []trace // newest first
	for to := kept.End; to > kept.Start && kept.End-to < maxSearched; {
		from := to - min(max(fewest, kept.End-to), to-kept.Start)
		begun := len(traces)
		for r, err := range client.Read(ctx, tallylog.Span{Topic: e.Topic, Lanes: []int{lane}, From: map[int]uint64{lane: from}, To: map[int]uint64{lane: to}}) {
			if err != nil || slices.Contains(later, r.Session) {
				return 0, err
			}
			if epoch, ok := epochs[r.Session]; ok {
				equal := r.Err != nil || (r.Timestamp.Equal(e.Timestamp) || e.Timestamp.IsZero()) && contentsOf(r.Key, r.Value, r.Headers) == contents
				traces = append(traces, trace{epoch, r.Appended.UnixNano(), r.Timestamp.UnixMilli(), equal})
			}
		}
		slices.Reverse(traces[begun:])
		open := min(count, countUnanswered(traces))
		if to = from; to == 0 || open == count || open < len(traces) {
			return farthestEqual(traces[:open]), nil
		}
	}
	// The rest is out of reach. A producer whose dates rise goes by a clock, so what lies further back is older still.
	rising := slices.IsSortedFunc(traces, func(a, b trace) int { return cmp.Compare(b.date, a.date) })
	if kept.End == 0 || len(traces) > 0 && traces[len(traces)-1].date < e.Timestamp.UnixMilli() && rising {
		return farthestEqual(traces), nil
	}
	return count, nil
}

// countUnanswered returns how many of a producer's last events it may not have heard of. A batch is stored
// in one block, and a client has had the answer to a batch once it sends more than its window behind it.
func countUnanswered(traces []trace) int {
	blocks := 0
	for i, t := range traces {
		if i == 0 || t.epoch != traces[i-1].epoch {
			blocks = 1
		} else if t.appended != traces[i-1].appended {
			blocks++
		}
		if blocks > maxUnanswered {
			return i
		}
	}
	return len(traces)
}

func farthestEqual(traces []trace) int {
	for i, t := range slices.Backward(traces) {
		if t.equal {
			return i + 1
		}
	}
	return 0
}

func isUnreadable(err error) bool {
	return errors.Is(err, tallylog.ErrDenied) || errors.Is(err, tallylog.ErrNoReadingKey) || errors.Is(err, tallylog.ErrTrimmed)
}
