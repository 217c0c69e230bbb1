package producer

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// refusalError words the refusal of a batch. Only its code is proven, and all else would
// come by way of a relay, so the producer works out the cause from what it knows itself.
func (p *Producer) refusalError(b *batch.Batch, refusal *wire.Refusal) error {
	if refusal.GetReason() == "" {
		refusal = &wire.Refusal{Code: refusal.GetCode(), Reason: p.cause(b, refusal.GetCode())}
	}
	err := client.RefusalError(refusal)
	if refusal.Code == wire.Refusal_NOT_FOUND && p.ownRefusal(b).GetCode() != refusal.Code {
		return fmt.Errorf("%w: %w", err, client.ErrSessionIdled)
	}
	return err
}

// ownRefusal is what is wrong with a batch's lanes, by the configuration that the client knows.
func (p *Producer) ownRefusal(b *batch.Batch) *wire.Refusal {
	c := p.cfg.Client
	return batch.CheckLanes(c.Trust.Cluster(), new(c.Credential.Current().Peer), b, b.OpenCommit(c.Trust.Cluster()))
}

func (p *Producer) cause(b *batch.Batch, code wire.Refusal_Code) string {
	c := p.cfg.Client
	cluster, holder := c.Trust.Cluster(), c.Credential.Current().Peer
	if err := cluster.Admits(holder, p.loop.Wall().UnixNano()); err != nil && code == wire.Refusal_DENIED {
		return err.Error()
	}
	if own := p.ownRefusal(b); own != nil && own.Code == code {
		return own.Reason
	}
	switch code {
	case wire.Refusal_DENIED:
		return fmt.Sprintf("certificate %s has been revoked or has expired, or its member may no longer write to the topic", holder.Name)
	case wire.Refusal_FENCED:
		if p.cfg.Name == "" {
			return "the producer was closed"
		}
		return fmt.Sprintf("producer %s was opened again", p.cfg.Name)
	case wire.Refusal_NOT_FOUND:
		return fmt.Sprintf("the producer's session ended after %v without an append", state.SessionIdle)
	case wire.Refusal_CONFLICT:
		return fmt.Sprintf("another batch was appended as sequence %d", b.Sequence)
	}
	return ""
}
