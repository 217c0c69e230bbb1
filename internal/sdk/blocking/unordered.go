package blocking

import (
	"context"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/wait"
)

// quorumPatience is how long an ordered answer may take before an unordered one will do.
const quorumPatience = time.Second

// OrUnordered returns the ordered answer or, if that is slow to come, an unordered one, which needs only f+1 brokers.
func OrUnordered[T any](ctx context.Context, ordered, unordered func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan T, 1)
	go func() {
		for wait.For(ctx, quorumPatience) == nil {
			try, stop := context.WithTimeout(ctx, quorumPatience)
			value, err := unordered(try)
			if stop(); err == nil {
				found <- value
				cancel()
				return
			}
		}
	}()
	value, err := ordered(ctx)
	if err != nil && len(found) > 0 {
		return <-found, nil
	}
	return value, err
}

// beforeAnyEvent dates a refutation that holds only for the event that was asked about.
const beforeAnyEvent = 1

// ExecutedReadership has f+1 brokers that have executed an event say for whom the version that it names encrypts.
func (c *Conn) ExecutedReadership(ctx context.Context, event *wire.EventQuery, version uint64) (*wire.Readership, error) {
	found, err := c.Ask(ctx, &wire.Query{Question: &wire.Query_Readership{Readership: &wire.ReadershipQuery{Event: event, Version: version}}})
	switch answer := found.GetAnswer(); {
	case err != nil:
		return nil, err
	case answer.GetRecovery() < c.Core.FirstEraRecoveries().Term() && c.Core.Era().Parent == nil: // a version that was given up may have had the same number
		return nil, errRecovered
	case answer.GetReadership() == nil:
		return &wire.Readership{LatestVersion: version - 1, Time: beforeAnyEvent}, nil
	default:
		return answer.GetReadership(), nil
	}
}
