package load

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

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
		reader.Lane = uint32(lane)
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
