package tallylog

import (
	"context"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// quorumPatience is how long an ordered answer may take before an unordered one will do.
const quorumPatience = time.Second

// outline is a topic, with its lanes' starts and ends and the height at which they held.
type outline struct {
	topic *wire.Topic
	lanes *wire.Result
}

// PeekTopic is DescribeTopic, but also answers while no quorum votes. It then gives what f+1 brokers
// last executed, so the ends may fall short of events that were acknowledged.
func (c *Client) PeekTopic(ctx context.Context, name string) ([]LaneRange, error) {
	o, err := c.anyOutline(ctx, name)
	return o.ranges(), err
}

func (o outline) ranges() (lanes []LaneRange) {
	info := o.lanes.GetTopic()
	for i, end := range info.GetEnds() {
		lanes = append(lanes, LaneRange{i, info.Starts[i], end})
	}
	return lanes
}

// currentOutline is ordered, and so covers all that was acknowledged before the call.
func (c *Client) currentOutline(ctx context.Context, name string) (o outline, err error) {
	if o.topic, err = c.topic(ctx, name); err == nil {
		o.lanes, err = c.describeLanes(ctx, o.topic)
	}
	return o, err
}

// anyOutline may be old. That is safe for a read with no end and no start time: a topic
// never changes its lanes, and a start that retention has passed fails with ErrTrimmed.
func (c *Client) anyOutline(ctx context.Context, name string) (outline, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unordered := make(chan outline, 1)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(quorumPatience):
			}
			if o, err := c.executedOutline(ctx, name); err == nil {
				unordered <- o
				cancel()
			}
		}
	}()
	o, err := c.currentOutline(ctx, name)
	if err != nil && len(unordered) > 0 {
		return <-unordered, nil
	}
	return o, err
}

// executedOutline needs f+1 brokers at one height, as they are when the cluster stands still.
func (c *Client) executedOutline(ctx context.Context, name string) (outline, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	found, err := c.ask(ctx, &wire.Query{Question: &wire.Query_Outline{Outline: name}})
	return outline{found.GetAnswer().GetTopic(), found.GetAnswer().GetLanes()}, err
}
