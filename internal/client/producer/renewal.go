package producer

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	keepAliveAfter = state.SessionIdle / 4
	upkeepEvery    = 5 * time.Second

	// An idle producer leaves results of up to idleBytes with the cluster, which fits the default max_producers of
	// them into the room that a member's sessions share. Each takes about resultBytes, and offsetBytes an event.
	idleBytes, resultBytes, offsetBytes = 1 << 10, 96, 3
)

// renewal is what the cluster was last told of the session's holder.
type renewal struct {
	with *identity.Credential
	at   time.Time
	// away says that a batch was skipped since, because the session had been idle.
	away bool
	// noticed is the last certificate for which a send did not wait for the upkeep.
	noticed *identity.Credential
}

// upkeep keeps the session from going idle, or ending with its first certificate.
func (p *Producer) upkeep() {
	// A new certificate cannot wait: the batches may be stalled for want of it.
	// While the cluster stalls, the time by which sessions go idle stands still too.
	if p.renewal.away || p.cfg.Client.Credential.Current() != p.renewal.with ||
		(p.loop.Now().Sub(p.renewal.at) >= keepAliveAfter || p.hoards()) && !p.route.watch.stalled() {
		p.renew()
	}
}

// hoards reports whether it has fallen idle with results that could displace those that another producer awaits.
func (p *Producer) hoards() bool {
	return p.untold > idleBytes && p.loop.Now().Sub(p.lastSealed) >= upkeepEvery
}

// renew leaves out Acked, so it never lifts a recovery's suspension.
func (p *Producer) renew() {
	current := p.cfg.Client.Credential.Current()
	op := &wire.RenewProducer{Session: uint64(p.session)}
	if p.hoards() {
		op.Had = p.acked
	}
	request := &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: op}}
	p.cfg.Client.Submit(request, upkeepEvery, func(_ *wire.Result, err error) {
		// A request that could not even be sent counts as refused too, so only a session's end stops the tries.
		if err == nil || errors.Is(err, client.ErrFenced) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrHistoryLost) {
			p.renewal = renewal{with: current, at: p.loop.Now()}
			if op.Had == p.acked {
				p.untold = 0
			}
			p.route.send()
			p.flow()
		}
	})
}

// awaitsRenewal reports whether the session's certificate has been replaced, and has expired or is of a CA
// that is about to be retired. A batch that overtook the renewal could then end the session.
func (p *Producer) awaitsRenewal() bool {
	current, old := p.cfg.Client.Credential.Current(), p.renewal.with
	if current == old || current.Peer.Issuer == old.Peer.Issuer && p.loop.Wall().UnixNano() <= old.Peer.NotAfter {
		return false
	}
	if p.renewal.noticed != current {
		p.renewal.noticed = current
		p.loop.Post(p.renew)
	}
	return true
}
