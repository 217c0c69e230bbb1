package load

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// maxReaders bounds the processes that ask after a backlog, since each answer lists every lane and worker.
const maxReaders = 16

func (p *process) readsBacklog() bool { return p.Reads.Of > 0 && p.Reads.Index < maxReaders }

// backlogLanes is the part of the lanes whose backlogs the process reads.
func (p *process) backlogLanes() Part { return Part{p.Reads.Index, min(p.Reads.Of, maxReaders)} }

// readOverdue reads the backlogs of the lanes in which the process noted an acknowledgement too late.
// A starved one overruns its deadlines, so those events may have been appended after the others' reads.
func (p *process) readOverdue(ctx context.Context) error {
	client, err := p.dial(ctx, 0)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	p.readBacklogs(ctx, client, p.overdueProducer, func(lane int) bool { return p.overdueLanes[lane] })
	return nil
}

func uncommitted(l tallylog.GroupLane) bool { return l.Committed < l.End }

// AwaitDrained reports whether every group has committed all that was acknowledged by a time.
func AwaitDrained(ctx context.Context, client *tallylog.Client, s *scenario.Scenario, c *clock.Clock, by time.Duration) bool {
	ctx, cancel := c.Deadline(ctx, by)
	defer cancel()
	groups := slices.Clone(s.Groups)
	for next := s.LastAck(); len(groups) > 0 && c.Until(ctx, next); next = c.Now() + describeEvery {
		groups = slices.DeleteFunc(groups, func(g scenario.Group) bool {
			info, err := client.DescribeGroup(ctx, g.Name)
			return err == nil && !slices.ContainsFunc(info.Lanes, uncommitted)
		})
	}
	return len(groups) == 0
}

// readerName is that of a producer that sends nothing. A process keeps one open while it reads
// a backlog, since the servers' hosts hear of other hosts only through the cluster.
const readerName = "backlog-reader-"

// AwaitReaders returns once no process reads a backlog, or the cluster has not answered for the overtime.
func AwaitReaders(ctx context.Context, client *tallylog.Client, s *scenario.Scenario, c *clock.Clock) {
	reading := func(p tallylog.ProducerInfo) bool { return p.Open && strings.HasPrefix(p.Name, readerName) }
	for {
		asking, cancel := context.WithTimeout(ctx, s.Overtime.Duration)
		producers, _ := client.Producers(asking, devnet.MemberName(0)) // none, without an answer
		cancel()
		if !slices.ContainsFunc(producers, reading) || !c.Until(ctx, c.Now()+describeEvery) {
			return
		}
	}
}

// showReading keeps the servers up until done is called.
func (p *process) showReading(ctx context.Context, client *tallylog.Client, reader string) (done func()) {
	opening, stopOpening := context.WithTimeout(ctx, p.Scenario.Overtime.Duration)
	defer stopOpening()
	sign, err := client.OpenProducer(opening, readerName+reader)
	if err != nil {
		slog.Warn("other hosts may stop their servers before the backlog is read", "error", err)
		return func() {}
	}
	return func() {
		closing, stopClosing := context.WithTimeout(ctx, p.Scenario.Overtime.Duration)
		defer stopClosing()
		_ = sign.Close(closing) // it has no events to fail
	}
}

// readBacklogs reads what the groups have not committed in some lanes. No two readers share a name.
func (p *process) readBacklogs(ctx context.Context, client *tallylog.Client, reader string, has func(lane int) bool) {
	defer p.showReading(ctx, client, reader)()
	for _, g := range p.Scenario.Groups {
		for _, topic := range p.topicsOf(g) {
			p.readBack(ctx, check.NothingLost, g.Name, has, func(ctx context.Context, progress func(uint64)) error {
				return p.readUncommitted(ctx, client, g.Name, topic, has, progress)
			}, func(ctx context.Context, progress func(uint64)) error {
				return p.readAlone(ctx, client, g.Name, topic, has, progress)
			})
		}
	}
}

func (p *process) readUncommitted(ctx context.Context, client *tallylog.Client, group, topic string, has func(lane int) bool, progress func(uint64)) error {
	info, err := client.DescribeGroup(ctx, group)
	if err != nil {
		return err
	}
	span := tallylog.Span{Topic: topic, From: map[int]uint64{}, UntilEnd: true}
	for _, l := range info.In(topic).Lanes {
		if has(p.laneOf(topic, l.Lane)) && uncommitted(l) {
			span.Lanes, span.From[l.Lane] = append(span.Lanes, l.Lane), l.Committed
		}
	}
	if len(span.Lanes) == 0 {
		return nil
	}
	_, err = p.read(ctx, client, span, check.Owner{Worker: "backlog", BacklogOf: group}, progress)
	return err
}

// replay reads old events as fast as it can. The checker compares them with all the others.
func (p *process) replay(ctx context.Context, name string, spec scenario.Replay) error {
	client, err := p.dial(ctx, 0, p.atSite(0))
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	span := tallylog.Span{Topic: devnet.Topic, UntilEnd: true}
	if spec.Back.Duration > 0 {
		span.Since = time.Now().Add(-spec.Back.Duration)
	}
	for lane := range spec.Lanes {
		span.Lanes = append(span.Lanes, lane)
	}
	result := record.Replay{At: p.Clock.Now()}
	if result.Events, err = p.read(ctx, client, span, check.Owner{Worker: name}, func(uint64) {}); err != nil {
		return err
	}
	result.Took = p.Clock.Now() - result.At
	p.mu.Lock()
	defer p.mu.Unlock()
	p.record.Replays = append(p.record.Replays, result)
	return nil
}

// read notes a span's events for the checker, and counts them. It tells progress each new count.
func (p *process) read(ctx context.Context, client *tallylog.Client, span tallylog.Span, reader check.Owner, progress func(count uint64)) (count uint64, _ error) {
	tenures := map[int]*check.Tenure{}
	p.mu.Lock()
	for _, lane := range span.Lanes {
		reader.Lane = uint32(p.laneOf(span.Topic, lane))
		tenures[lane] = p.record.History.Tenure(reader)
	}
	p.mu.Unlock()
	var events []check.Event
	for records, err := range client.ReadBatches(ctx, span) {
		if err != nil {
			return count, err
		}
		events = p.appendSeen(events[:0], records)
		tenures[records[0].Lane].Deliver(p.Clock.Now(), events)
		count += uint64(len(events))
		progress(count)
	}
	return count, nil
}
