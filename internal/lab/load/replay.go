package load

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/devnet"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// replay reads old events as fast as it can. The checker compares them with all the others.
func (p *process) replay(ctx context.Context, name string, spec scenario.Replay) error {
	client, err := p.dial(ctx, 0)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	span, tenures := tallylog.Span{Topic: devnet.Topic, UntilEnd: true}, make([]*check.Tenure, spec.Lanes)
	if spec.Back.Duration > 0 {
		span.Since = time.Now().Add(-spec.Back.Duration)
	}
	p.mu.Lock()
	for lane := range tenures {
		span.Lanes = append(span.Lanes, lane)
		tenures[lane] = p.record.History.Tenure(check.Owner{Lane: uint32(lane), Worker: name})
	}
	p.mu.Unlock()

	result := record.Replay{At: p.Clock.Now()}
	var events []check.Event
	for records, err := range client.ReadBatches(ctx, span) {
		if err != nil {
			return err
		}
		events = p.appendSeen(events[:0], records)
		tenures[records[0].Lane].Deliver(p.Clock.Now(), events)
		result.Events += uint64(len(events))
	}
	result.Took = p.Clock.Now() - result.At
	p.mu.Lock()
	defer p.mu.Unlock()
	p.record.Replays = append(p.record.Replays, result)
	return nil
}
