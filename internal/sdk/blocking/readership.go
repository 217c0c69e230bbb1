package blocking

import (
	"context"

	"github.com/tallyway/tallylog/internal/format/wire"
)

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
