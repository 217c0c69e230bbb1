package appender

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyway/tallylog"
)

// checkUnstored refuses a record that the producer's earlier epochs may have stored in its lane. That is for when a
// course cannot know which answers its client had: the record may be a copy, or the equal of one that was acknowledged.
func checkUnstored(ctx context.Context, client *tallylog.Client, e *tallylog.Event, present *cursor, earlier []cursor) error {
	var sessions []uint64
	count := 0 // of their events in the lane, at most
	for _, c := range earlier {
		if c.saw(*e.Lane) && c.newest >= e.Timestamp.UnixMilli() {
			sessions, count = append(sessions, c.sessions[:]...), count+int(c.next[*e.Lane%stripeLanes])
		}
	}
	if count == 0 {
		return nil
	}
	err := lookBack(ctx, client, e, count, sessions, present.sessions[:])
	if isUnreadable(err) {
		return errUnsure
	}
	return err
}

// lookBack reads a lane from its end, until it has seen all the events of some sessions that could be a record's equal.
// The later sessions store events only once the producer has repeated all that it will.
func lookBack(ctx context.Context, client *tallylog.Client, e *tallylog.Event, count int, sessions, later []uint64) error {
	lanes, err := client.DescribeTopic(ctx, e.Topic)
	if err != nil {
		return err
	}
	const fewest = 1024
	lane, kept, date := *e.Lane, lanes[*e.Lane], e.Timestamp.UnixMilli()
	var dates []int64 // of the sessions' events, in their order
	for to := kept.End; to > kept.Start && kept.End-to < maxSearched; {
		from := to - min(max(fewest, kept.End-to), to-kept.Start)
		var round []int64
		equal := false
		for r, err := range client.Read(ctx, tallylog.Span{Topic: e.Topic, Lanes: []int{lane}, From: map[int]uint64{lane: from}, To: map[int]uint64{lane: to}}) {
			switch {
			case err != nil:
				return err
			case slices.Contains(later, r.Session):
				return nil
			case slices.Contains(sessions, r.Session):
				equal = equal || r.Err != nil || (r.Timestamp.Equal(e.Timestamp) || e.Timestamp.IsZero()) && digestOfOne(r.Key, r.Value) == digestOfOne(e.Key, e.Value)
				round = append(round, r.Timestamp.UnixMilli())
			}
		}
		dates, to = append(round, dates...), from
		switch {
		case equal:
			return errUnsure
		// A producer whose dates rise goes by a clock, so what lies further back is older still.
		case to == 0, len(dates) >= count, len(dates) > 0 && dates[0] < date && slices.IsSorted(dates):
			return nil
		}
	}
	if kept.End == 0 {
		return nil
	}
	return errUnsure
}

func isUnreadable(err error) bool {
	return errors.Is(err, tallylog.ErrDenied) || errors.Is(err, tallylog.ErrNoReadingKey) || errors.Is(err, tallylog.ErrTrimmed)
}
