package kafka

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const (
	// stretchEvents is how many of a lane's events share an entry in the index.
	stretchEvents = 4096
	// maxSearchWidth bounds how far a search by time reads past its answer.
	maxSearchWidth = 4 * stretchEvents
)

// stamps is what searches by time have learnt of a topic. Producers stamp their events as they like,
// and brokers know only when each was appended, so all before an answer must have been read once.
// A search that runs out of time leaves its progress to the retry. It is safe for concurrent use.
type stamps struct {
	mu    sync.Mutex
	lanes map[int][]stretch
}

// stretch is the events [from, to) of a lane, and their latest timestamp. A lane's are in order, with no gaps.
type stretch struct {
	from, to uint64
	newest   int64
}

type stamped struct{ offset, millis int64 }

// keep drops what is not of the kept events.
func (s *stamps) keep(ranges []tallylog.LaneRange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes == nil {
		s.lanes = map[int][]stretch{}
	}
	for lane, all := range s.lanes {
		start := rangeOf(ranges, lane).Start
		if len(all) > 0 && all[0].from > start { // an archive has brought earlier events
			all = nil
		}
		s.lanes[lane] = slices.DeleteFunc(all, func(one stretch) bool { return one.to <= start })
	}
}

// latestStamp has every search read a lost event, which may have had any.
func latestStamp(r *tallylog.Record) int64 {
	if errors.Is(r.Err, tallylog.ErrLost) {
		return math.MaxInt64
	}
	return r.Timestamp.UnixMilli()
}

func (s *stamps) see(r *tallylog.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, this := s.lanes[r.Lane], stretch{r.Offset, r.Offset + 1, latestStamp(r)}
	switch n := len(all) - 1; {
	case n >= 0 && all[n].to != r.Offset:
	case n >= 0 && all[n].to-all[n].from < stretchEvents:
		all[n].to, all[n].newest = this.to, max(all[n].newest, this.newest)
	default:
		s.lanes[r.Lane] = append(all, this)
	}
}

// skip returns the first offset, from one on, that is not known to be stamped before a time.
func (s *stamps) skip(lane int, offset uint64, millis int64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, one := range s.lanes[lane] {
		if one.from <= offset && offset < one.to && one.newest < millis {
			offset = one.to
		}
	}
	return offset
}

// firstStamped returns the first kept record of some lanes that is stamped at or after a time. A lane may have none.
// A lost event may have had any timestamp, so none is passed. It is the answer if it comes just before that record
// or ends the lane, and otherwise the search fails.
func (t *topic) firstStamped(ctx context.Context, client *tallylog.Client, lanes []int, millis int64) (map[int]stamped, error) {
	for {
		ranges, err := t.ranges.since(ctx, time.Now())
		if err == nil && t.archived(client) {
			ranges, err = t.withArchived(ctx, client, ranges)
		}
		if err != nil {
			return nil, err
		}
		t.stamps.keep(ranges)
		// Retention may overtake the search.
		if found, err := t.search(ctx, client, ranges, lanes, millis); !errors.Is(err, tallylog.ErrTrimmed) {
			return found, err
		}
	}
}

func (t *topic) archived(client *tallylog.Client) bool {
	return len(blocking.Of(client).Cluster().TopicNamed(t.name).GetArchives()) > 0
}

// withArchived extends the kept ranges as far back as the archives go. When an event was appended says nothing of its timestamp.
func (t *topic) withArchived(ctx context.Context, client *tallylog.Client, kept []tallylog.LaneRange) ([]tallylog.LaneRange, error) {
	offsets, err := client.OffsetsAt(ctx, t.name, time.Unix(0, 1))
	if err != nil && !errors.Is(err, tallylog.ErrTrimmed) {
		return nil, err
	}
	ranges := slices.Clone(kept)
	for i := range min(len(ranges), len(offsets)) {
		ranges[i].Start = min(ranges[i].Start, offsets[i])
	}
	return ranges, nil
}

func (t *topic) search(ctx context.Context, client *tallylog.Client, ranges []tallylog.LaneRange, lanes []int, millis int64) (map[int]stamped, error) {
	found, next := map[int]stamped{}, map[int]uint64{}
	lostFrom := map[int]stamped{} // of those just before next
	for width := uint64(16); ; width = min(16*width, maxSearchWidth) {
		span := tallylog.Span{Topic: t.name, From: map[int]uint64{}, To: map[int]uint64{}}
		for _, lane := range lanes {
			from := max(next[lane], rangeOf(ranges, lane).Start)
			if _, amidLost := lostFrom[lane]; !amidLost {
				from = t.stamps.skip(lane, from, millis)
			}
			if _, ok := found[lane]; !ok && from < rangeOf(ranges, lane).End {
				span.From[lane], span.To[lane] = from, min(from+width, rangeOf(ranges, lane).End)
			}
		}
		if span.Lanes = slices.Collect(maps.Keys(span.From)); span.Lanes == nil {
			maps.Copy(found, lostFrom)
			return found, nil
		}
		for record, err := range client.Read(ctx, span) {
			if err != nil {
				return nil, err
			}
			t.stamps.see(&record)
			next[record.Lane] = record.Offset + 1
			_, amidLost := lostFrom[record.Lane]
			switch _, done := found[record.Lane]; {
			case done:
			case errors.Is(record.Err, tallylog.ErrLost):
				if !amidLost {
					lostFrom[record.Lane] = stamped{int64(record.Offset), millis}
				}
			case record.Timestamp.UnixMilli() >= millis:
				found[record.Lane] = stamped{int64(record.Offset), record.Timestamp.UnixMilli()}
			case amidLost:
				return nil, fmt.Errorf("offset %d of lane %d was voted lost, and may have had so late a timestamp: name an offset instead, "+
					"which 'tallylog consume --since TIME --json' finds by when events were appended: %w", lostFrom[record.Lane].offset, record.Lane, unreadable)
			}
		}
	}
}
