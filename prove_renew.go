package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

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
		old := &wire.Renewal{Opening: p.Opening, Attestations: page.Attestations, Statement: evidence.Attestation(page.Query, page.Answer)}
		renewed, err := c.conn.Ask(ctx, &wire.Query{Attest: true, Question: &wire.Query_Renew{Renew: old}})
		if err != nil {
			return nil, err
		}
		both := proto.CloneOf(old) // a broker that is down now may have signed before
		both.Attestations = slices.Concat(renewed.Attestations, old.Attestations)
		if _, page.Attestations, err = evidence.OpenRenewal(c.conn.Cluster(), both); err != nil {
			return nil, err
		}
	}
	return dispute.EncodeEvent(p), nil
}
