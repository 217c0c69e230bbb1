package blocking

import (
	"context"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Writer describes one of the member's writers. It needs the sixth rules.
func (c *Conn) Writer(ctx context.Context, op *wire.WriterRequest) (*wire.WriterInfo, error) {
	result, err := c.Submit(ctx, &wire.Request{Op: &wire.Request_Writer{Writer: wire.Encode(op)}})
	return result.GetWriter(), err
}
