package tallylog

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// RenewProof has the present voters sign a file from Prove again, so that it outlasts more changes of
// keys and voters. The proof must still hold, but retention may have removed its event.
func (c *Client) RenewProof(ctx context.Context, proof []byte) ([]byte, error) {
	if _, err := c.conn.Describe(ctx); err != nil {
		return nil, err
	}
	if _, err := c.Verify(proof); err != nil {
		return nil, invalid(fmt.Errorf("the proof does not hold: %w", err))
	}
	p, _, _ := dispute.Decode(proof)
	if p == nil {
		return nil, invalid(errors.New("only the proof of an event can be renewed"))
	}
	for _, page := range dispute.Pages(p) {
		if err := evidence.Renew(c.conn.Cluster(), p.Opening, page, func(q *wire.Query) (*wire.Attested, error) { return c.conn.Ask(ctx, q) }); err != nil {
			return nil, err
		}
	}
	return dispute.EncodeEvent(p), nil
}
