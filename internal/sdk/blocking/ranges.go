package blocking

import (
	"context"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// QuickRanges gives each of some lanes' start and then its end, as of no earlier than the call. It takes no block,
// but can fail or wait where CurrentOutline would succeed.
func (c *Conn) QuickRanges(ctx context.Context, topic wire.TopicID, lanes []uint32) ([]uint64, error) {
	return Await(ctx, c, func(done func([]uint64, error)) func() { return c.queries.Ranges(topic, lanes, TimeLeft(ctx), done) })
}
