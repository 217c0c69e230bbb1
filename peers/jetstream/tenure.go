package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/tallyway/tallylog"
)

const (
	// offsetsStream keeps the last commit of each group and lane.
	offsetsStream = "offsets"
	commitEvery   = 500 * time.Millisecond // as Tallylog's workers do
	maxBatch      = 1024
	prefetch      = 4 * maxBatch
)

// tenure is one worker's hold on a lane. It reads through an ordered consumer and commits
// to a stream, since a durable consumer would replicate each delivery before making it.
type tenure struct {
	*worker
	group string
	fence tallylog.Fence
	end   context.CancelCauseFunc
	ended chan struct{}
}

func (t *tenure) subject() string { return fmt.Sprint(offsetsStream, ".", t.group, ".", t.fence.Lane) }

func (t *tenure) committed(ctx context.Context) (uint64, error) {
	offsets, err := t.js.Stream(ctx, offsetsStream)
	if err != nil {
		return 0, err
	}
	last, err := offsets.GetLastMsgForSubject(ctx, t.subject())
	if errors.Is(err, jetstream.ErrMsgNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(last.Data), 10, 64)
}

// run handles the lane's events from its committed offset on, until ctx ends.
func (t *tenure) run(ctx context.Context) error {
	next, err := t.committed(ctx)
	if err != nil {
		return err
	}
	from := jetstream.OrderedConsumerConfig{DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: next + 1}
	consumer, err := t.js.OrderedConsumer(ctx, streamName(t.fence.Lane), from)
	if err != nil {
		return err
	}
	arrived := make(chan jetstream.Msg, maxBatch)
	pulling, err := consumer.Consume(func(m jetstream.Msg) {
		select {
		case arrived <- m:
		case <-ctx.Done():
		}
	}, jetstream.PullMaxMessages(prefetch))
	if err != nil {
		return err
	}
	defer pulling.Stop()
	if next, err = t.deliver(ctx, arrived, next); err != nil || errors.Is(context.Cause(ctx), errKilled) {
		return err
	}
	_, err = t.js.Publish(context.WithoutCancel(ctx), t.subject(), strconv.AppendUint(nil, next, 10))
	return err
}

// deliver hands over whatever has arrived as one batch, and commits without waiting. It
// returns the offset after the last event handled.
func (t *tenure) deliver(ctx context.Context, arrived <-chan jetstream.Msg, next uint64) (uint64, error) {
	batch, committedAt := tallylog.Batch{Fence: t.fence}, time.Now()
	for {
		select {
		case <-ctx.Done():
			return next, nil
		case m := <-arrived:
			meta, err := m.Metadata()
			if err != nil {
				return next, err
			}
			batch.Events = append(batch.Events, decode(m.Data(), meta.Sequence.Stream-1))
			if len(arrived) > 0 && len(batch.Events) < maxBatch {
				continue
			}
			if err := t.handle(context.WithoutCancel(ctx), batch); err != nil {
				return next, err
			}
			next, batch.Events = meta.Sequence.Stream, batch.Events[:0]
			if time.Since(committedAt) >= commitEvery {
				committedAt = time.Now()
				if _, err := t.js.PublishAsync(t.subject(), strconv.AppendUint(nil, next, 10)); err != nil {
					return next, err
				}
			}
		}
	}
}
