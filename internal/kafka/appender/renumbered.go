package appender

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyway/tallylog"
)

// maxSearchedPastWindow bounds a look that has covered all that a client may repeat by Kafka's rules.
const maxSearchedPastWindow = maxSearched / 16

// look is for the equals of a record among the last events that its producer's earlier epochs stored in its lane.
type look struct {
	record *tallylog.Event
	epochs map[uint64]int16 // by session
	// Sessions below this one may be theirs too.
	unlistedBelow uint64
	// These sessions store events only once the producer has repeated all that it will.
	later []uint64
	// So many of the events may come again, and so many if the client keeps to its window.
	repeatable, unheard int
	windowless          bool // however many blocks they are in
	counted             int  // by the cursors, at most
	covered             bool // the window has been read
}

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
func farthestCopy(ctx context.Context, client *tallylog.Client, e *tallylog.Event, c *course, last int, windowless bool, present *cursor, earlier []cursor) (int, error) {
	for n := len(earlier); n > 0 && (earlier[n-1].count(*e.Lane) == 0 || earlier[n-1].newest < e.Timestamp.UnixMilli()); n-- {
		earlier = earlier[:n-1]
	}
	if len(earlier) == 0 {
		return 0, nil
	}
	unheard, kept := c.unheard(*e.Lane, earlier, windowless)
	if kept {
		last = min(last, unheard)
	}
	l := look{record: e, epochs: map[uint64]int16{}, later: present.sessions[:], repeatable: last, unheard: min(unheard, last), windowless: windowless}
	for _, ended := range earlier {
		if ended.count(*e.Lane) > 0 {
			l.counted = min(l.counted+ended.count(*e.Lane), last)
			l.unlistedBelow = max(l.unlistedBelow, ended.unlistedBelow())
			for _, session := range ended.sessions {
				l.epochs[session] = ended.owner.epoch
			}
		}
	}
	if l.counted == 0 {
		return 0, nil
	}
	back, err := l.run(ctx, client)
	if isUnreadable(err) {
		return l.unseen(), nil
	}
	return back, err
}

// datedAfter reports whether a record is dated after all that some cursors count, and so repeats none of that unless it was dated anew.
func datedAfter(e *tallylog.Event, cursors []cursor) bool {
	return !slices.ContainsFunc(cursors, func(c cursor) bool { return c.newest >= e.Timestamp.UnixMilli() })
}

// asCounted takes released gateways' cursors at their word, though any of their counts may have wrapped.
func asCounted(cursors []cursor) []cursor {
	cursors = slices.Clone(cursors)
	for i := range cursors {
		if cursors[i].released() {
			cursors[i].wrapped = 0
		}
	}
	return cursors
}

// run reads the lane from its end. Whatever of the client's window it cannot read may hold an equal.
func (l *look) run(ctx context.Context, client *tallylog.Client) (int, error) {
	e := l.record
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
			if err != nil || slices.Contains(l.later, r.Session) {
				return 0, err
			}
			equal := r.Err != nil || (r.Timestamp.Equal(e.Timestamp) || e.Timestamp.IsZero()) && contentsOf(r.Key, r.Value, r.Headers) == contents
			if epoch, ok := l.epochs[r.Session]; ok {
				traces = append(traces, trace{epoch, r.Appended.UnixNano(), r.Timestamp.UnixMilli(), equal})
			} else if equal && begun < l.counted && r.Session < l.unlistedBelow {
				return l.unheard, nil
			}
		}
		slices.Reverse(traces[begun:])
		to, traces = from, traces[:min(len(traces), l.repeatable)]
		window := min(l.unheard, len(traces))
		if !l.windowless {
			window = min(window, countUnanswered(traces))
		}
		whole := to == 0 || len(traces) == l.repeatable
		if l.covered = whole || len(traces) >= l.counted || window == l.unheard || window < len(traces); !l.covered {
			continue
		}
		// It reads on while the dates allow an equal, for a client that may have passed its window.
		back := copyAmong(traces, window)
		if back > 0 || whole || traces[len(traces)-1].date < e.Timestamp.UnixMilli() || kept.End-to >= maxSearchedPastWindow {
			return back, nil
		}
	}
	l.covered = l.covered || kept.End == 0
	return l.unseen(), nil
}

// unseen is the outcome of a look that can read no further.
func (l *look) unseen() int {
	if l.covered {
		return 0
	}
	return l.unheard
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

// copyAmong returns how far back the farthest equal in a window lies or, failing that, the nearest behind it. It is 0 for none.
// The farthest of all would have a run of equal payments refused for as long as it had lasted.
func copyAmong(traces []trace, window int) int {
	for i, t := range slices.Backward(traces[:window]) {
		if t.equal {
			return i + 1
		}
	}
	return slices.IndexFunc(traces, func(t trace) bool { return t.equal }) + 1
}

func isUnreadable(err error) bool {
	return errors.Is(err, tallylog.ErrDenied) || errors.Is(err, tallylog.ErrNoReadingKey) || errors.Is(err, tallylog.ErrTrimmed)
}
