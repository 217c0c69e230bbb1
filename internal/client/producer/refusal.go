package producer

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// refused ends the session at its oldest batch's refusal. Only the code is proven, and all else would come by way of a
// relay, so the producer works out the cause. A deleted topic and an idle session share a code, and the result may have
// outrun the news of the deletion. So a configuration that shows none must be from after the refusal.
func (p *Producer) refused(b *Batch, refusal *wire.Refusal) {
	p.unexplained = refusal
	if refusal.GetCode() != wire.Refusal_NOT_FOUND || p.ownRefusal(b.sealed).GetCode() == refusal.Code {
		p.endUnexplained(true)
		return
	}
	p.cfg.Client.Describe(upkeepEvery, func(_ *wire.ClusterInfo, err error) { p.endUnexplained(err == nil) })
}

// endUnexplained does nothing unless a refusal waits. It takes whether the client's configuration is late enough to give the cause.
func (p *Producer) endUnexplained(current bool) {
	if p.unexplained == nil || p.failure != nil {
		return
	}
	b := p.inFlight[0]
	if err := p.refusalError(b.sealed, p.unexplained, current); b.doubted {
		p.fail(unknown(doubtedRefusal{err}), err)
	} else {
		p.fail(err, err)
	}
}

func (p *Producer) refusalError(b *batch.Batch, refusal *wire.Refusal, current bool) error {
	if refusal.GetReason() == "" {
		refusal = &wire.Refusal{Code: refusal.GetCode(), Reason: p.cause(b, refusal.GetCode(), current)}
	}
	err := client.RefusalError(refusal)
	if refusal.Code == wire.Refusal_NOT_FOUND && p.ownRefusal(b).GetCode() != refusal.Code {
		return fmt.Errorf("%w: %w", err, client.ErrSessionIdled) // if it was the topic after all, a new producer will be told
	}
	return err
}

// ownRefusal is what is wrong with a batch's lanes, by the configuration that the client knows.
func (p *Producer) ownRefusal(b *batch.Batch) *wire.Refusal {
	c := p.cfg.Client
	return batch.CheckLanes(c.Trust.Cluster(), new(c.Credential.Current().Peer), b, b.OpenCommit(c.Trust.Cluster()))
}

func (p *Producer) cause(b *batch.Batch, code wire.Refusal_Code, current bool) string {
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
		// Such a producer may not be let in to ask which.
		return fmt.Sprintf("certificate %s has been revoked or has expired, or its member may no longer write to the topic, or the topic takes only a group's results", holder.Name)
	case wire.Refusal_FENCED:
		if p.cfg.Name == "" {
			return "the producer was closed"
		}
		return fmt.Sprintf("producer %s was opened again", p.cfg.Name)
	case wire.Refusal_NOT_FOUND:
		if !current {
			return "the topic has been deleted or the producer's session was idle, and the cluster did not say which"
		}
		return fmt.Sprintf("the producer's session ended after %v without an append", state.SessionIdle)
	case wire.Refusal_CONFLICT:
		return fmt.Sprintf("another batch was appended as sequence %d", b.Sequence)
	}
	return ""
}
