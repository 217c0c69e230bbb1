package kafka

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// quickPatience is how long a quorum's answers have to themselves, before an ordered request is made too.
const quickPatience = 25 * time.Millisecond

// currentRanges returns some lanes', from a read that begins now. sarama asks twice about each of its new lanes, one
// question at a time, and would lose them all if each took a block.
func (c *catalog) currentRanges(ctx context.Context, t *topic, lanes []uint32) ([]tallylog.LaneRange, error) {
	began, conn, ranges := time.Now(), blocking.Of(c.client), make([]tallylog.LaneRange, len(lanes))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quick := make(chan []uint64, 1)
	go func() {
		offsets, err := conn.QuickRanges(ctx, wire.TopicID(conn.Cluster().TopicNamed(t.name).GetId()), lanes)
		if quick <- offsets; err == nil {
			cancel()
		}
	}()
	var offsets []uint64
	select {
	case offsets = <-quick:
	case <-time.After(quickPatience):
	}
	if offsets == nil {
		all, err := t.ranges.since(ctx, began)
		if err == nil {
			for i, lane := range lanes {
				ranges[i] = rangeOf(all, int(lane))
			}
			return ranges, nil
		} else if len(quick) > 0 {
			offsets = <-quick
		}
		if offsets == nil {
			return nil, err
		}
	}
	for i, lane := range lanes {
		ranges[i] = tallylog.LaneRange{Lane: int(lane), Start: min(offsets[2*i], offsets[2*i+1]), End: offsets[2*i+1]}
	}
	return ranges, nil
}
