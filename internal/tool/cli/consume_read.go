package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/tool/lineio"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// eventSource is a client or an archive.
type eventSource interface {
	DescribeTopic(context.Context, string) ([]tallylog.LaneRange, error)
	Read(context.Context, tallylog.Span) iter.Seq2[tallylog.Record, error]
	ReadBatches(context.Context, tallylog.Span) iter.Seq2[[]tallylog.Record, error]
}

// consumption is one run of consume.
type consumption struct {
	consumeFlags
	app    *app
	client *tallylog.Client
	source eventSource
	out    *lineio.Sink
	// ranges are the topic's lanes as they were at the start.
	ranges []tallylog.LaneRange
	// oldest are the lanes' starts before a wait for a cut, if the read is to begin with the oldest kept events.
	oldest []uint64
	// handoffDeadline is the group's, if there is one.
	handoffDeadline time.Duration
	// topics are those that a worker names, and ends has where each one's lanes end, if the run is to.
	topics []string
	ends   map[string][]uint64
	// groupID is that of the group at the start, if the run is to end.
	groupID uint64
	// executing is held while the command runs.
	executing sync.Mutex
	// failure is the first batch's that was not delivered, even if the worker was leaving by then.
	failure atomic.Pointer[error]
}

func (r *consumption) run(ctx context.Context, topic string) error {
	r.untilEnd = r.untilEnd || !r.until.IsZero()
	if r.group != "" {
		return r.work(ctx, strings.Split(topic, ","))
	} else if strings.Contains(topic, ",") {
		return badInputf("only a group reads several topics: give --group")
	}
	if err := r.openUntil(ctx, topic); err != nil {
		return r.ended(ctx, err)
	}
	if r.offset.fromEnd {
		asking, cancel := context.WithTimeout(ctx, r.app.timeout)
		defer cancel()
		if err := cmp.Or(r.offset.reachIntoArchives(asking, r.client, topic, r.ranges, r.wants), r.checkKept()); err != nil {
			return r.ended(ctx, err)
		}
	}
	return cmp.Or(r.read(ctx, topic), r.out.Flush())
}

// openUntil has the lanes end at the cut, if one is asked for.
func (r *consumption) openUntil(ctx context.Context, name string) error {
	if r.until.IsZero() {
		return r.open(ctx, name)
	}
	if r.group == "" && r.since.IsZero() && r.offset.text == "" && time.Until(r.until.Time) > 0 {
		if err := r.open(ctx, name); err != nil {
			return err
		}
		for _, l := range r.ranges {
			r.oldest = append(r.oldest, l.Start)
		}
	}
	cut, err := r.app.awaitCut(ctx, r.client, name, r.until.Time)
	if err == nil {
		err = r.open(ctx, name)
	}
	return cmp.Or(err, r.endAt(cut))
}

func (r *consumption) endAt(cut tallylog.Cut) error {
	for i := range r.ranges {
		r.ranges[i].End = lane.At(cut.Ends, i)
	}
	if r.client != nil && operator.Archived(r.client, cut.Topic) && (r.group != "" || !r.since.IsZero() || r.offset.text != "" || r.oldest != nil) {
		return nil // it may start before the kept events
	}
	return r.checkKept()
}

func (r *consumption) checkKept() error {
	for _, l := range r.ranges {
		if l.End < l.Start {
			return fmt.Errorf("the events of lane %d before the cut are %w", l.Lane, tallylog.ErrTrimmed)
		}
	}
	return nil
}

func (r *consumption) open(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, r.app.timeout)
	defer cancel()
	// A read with no end and no start time can start without a quorum. For an unknown name, the longer way lists the topics.
	if r.group == "" && !r.untilEnd && r.since.IsZero() {
		var err error
		if r.ranges, err = operator.PeekTopic(ctx, r.client, name, r.offset.fromEnd); !errors.Is(err, tallylog.ErrNotFound) {
			return cmp.Or(err, r.checkLanes(tallylog.TopicConfig{Name: name, Lanes: uint32(len(r.ranges))}))
		}
	}
	// This comes first, so that all that follows is of this group if it is still there at the end.
	var undescribed error
	if r.group != "" && r.untilEnd && name == r.topics[0] {
		var group *tallylog.GroupInfo
		if group, undescribed = r.client.DescribeGroup(ctx, r.group); undescribed == nil {
			r.groupID = group.ID
		}
	}
	cluster, topic, err := topics.fetch(ctx, r.client, name)
	if err := cmp.Or(err, r.checkLanes(topic)); err != nil {
		return err
	}
	if r.group != "" {
		group, err := groups.find(cluster, r.group)
		if err != nil {
			return err
		}
		if !slices.Equal(slices.Sorted(slices.Values(group.AllTopics())), slices.Sorted(slices.Values(r.topics))) {
			return badInputf("group %s works on topic %s, not %s", group.Name, strings.Join(group.AllTopics(), ","), strings.Join(r.topics, ","))
		}
		r.handoffDeadline = group.HandoffDeadline.Duration
	}
	if r.emit != "" {
		if _, err := topics.find(cluster, r.emit); err != nil {
			return err
		}
	}
	r.ranges, err = r.client.DescribeTopic(ctx, name)
	return cmp.Or(err, undescribed)
}

func (r *consumption) checkLanes(topic tallylog.TopicConfig) error {
	for _, lane := range r.lanes {
		if err := checkLane(topic, lane); err != nil {
			return badInput(err)
		}
	}
	return nil
}

func (r *consumption) wants(lane int) bool { return r.lanes == nil || slices.Contains(r.lanes, lane) }

// span also returns how many events it holds at most, or 0 if that is unknown.
func (r *consumption) span(topic string) (span tallylog.Span, total int64) {
	span = tallylog.Span{Topic: topic, Lanes: r.lanes, Since: r.since.Time, From: map[int]uint64{}, To: map[int]uint64{}}
	for _, l := range r.ranges {
		if !r.wants(l.Lane) {
			continue
		}
		from, given := r.offset.in(l)
		if r.oldest != nil {
			from, given = lane.At(r.oldest, l.Lane), true
		}
		if given {
			span.From[l.Lane] = from
		}
		if r.untilEnd {
			span.To[l.Lane] = l.End
			total += int64(l.End - min(from, l.End))
		}
	}
	if r.key != "" {
		span.Key, total = []byte(r.key), 0
	}
	if name, value, ok := strings.Cut(r.header, "="); ok {
		span.Header, total = &tallylog.Header{Name: name, Value: []byte(value)}, 0
	}
	return span, total
}

func (r *consumption) read(ctx context.Context, topic string) error {
	span, total := r.span(topic)
	bar := newProgress("reading", total, true)
	defer bar.finish()
	reading, watchdog := r.app.watch(ctx)
	defer watchdog.close()
	// Only events that are known to exist must come in time. A bucket's requests have their own limits.
	timed := r.untilEnd && r.client != nil
	if !timed {
		watchdog.pause()
	}

	left := cmp.Or(r.count, math.MaxUint64)
	for records, err := range r.source.ReadBatches(reading, span) {
		if err != nil {
			return r.ended(ctx, watchdog.explain(err))
		}
		watchdog.pause()
		bar.add(len(records))
		records, counted := r.pick(records, left)
		text, err := r.format(records, nil)
		if err == nil {
			_, err = r.out.Write(text)
		}
		if err != nil {
			return err
		}
		if left -= counted; left == 0 {
			break
		}
		if timed {
			watchdog.resume()
		}
	}
	return nil
}

// pick returns the records to show, of which at most so many count. One that cannot be opened
// may have the key that is sought, so it is reported, though it does not count as a match.
func (r *consumption) pick(records []tallylog.Record, most uint64) (picked []tallylog.Record, counted uint64) {
	for i := range records {
		if counted == most {
			return records[:i], counted
		}
		if r.key == "" && r.header == "" || records[i].Err == nil {
			counted++
		}
	}
	return records, counted
}

// ended treats an interruption as the usual end of a stream that has no other.
func (r *consumption) ended(ctx context.Context, err error) error {
	switch {
	case ctx.Err() == nil:
		return err
	case r.untilEnd || r.count > 0:
		return errors.New("interrupted before the end")
	}
	return nil
}

func (r *consumption) format(records []tallylog.Record, fence *tallylog.Fence) ([]byte, error) {
	if r.app.json {
		if fence != nil && len(r.topics) == 1 {
			fence = &tallylog.Fence{Epoch: fence.Epoch}
		}
		return topicLines(records, fence)
	}
	var text bytes.Buffer
	for i := range records {
		record := &records[i]
		switch {
		case errors.Is(record.Err, tallylog.ErrLost):
			note("lane %d, offset %d: %v", record.Lane, record.Offset, record.Err)
			continue
		case errors.Is(record.Err, private.ErrFormerKey):
			return nil, fmt.Errorf("%w: lane %d, offset %d: %s. Have the member run tallylog cert reading-keys. If it has lost that key, start later, or list such events with --json",
				tallylog.ErrNoReadingKey, record.Lane, record.Offset, record.Err.Error())
		case record.Err != nil:
			note("lane %d, offset %d, from %s: %v", record.Lane, record.Offset, record.Member, record.Err)
			continue
		}
		if r.keySep != "" && record.Key != nil {
			text.Write(r.shown(record.Key))
			text.WriteString(r.keySep)
		}
		text.Write(r.shown(record.Value))
		text.WriteByte('\n')
	}
	return text.Bytes(), nil
}

// shown keeps other members' bytes from driving a terminal, or passing for another event's line.
func (r *consumption) shown(b []byte) []byte {
	if r.out.Terminal && r.command == "" {
		return []byte(printable(string(b)))
	}
	return bytes.ReplaceAll(b, []byte("\n"), []byte(`\n`))
}
