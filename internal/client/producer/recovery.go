package producer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// recovered follows the opening of an era, at which a recovery suspends the session. Events that were made under
// a lost configuration may be for other readers, or for another topic, than the cluster would take them for.
func (p *Producer) recovered(lost error) {
	if lost != nil {
		p.noteLoss(lost)
		p.Stop(lost)
		return
	}
	c := p.cfg.Client
	p.era = c.SigningEra()
	for _, b := range p.inFlight {
		signed, err := b.sealed.SignedIn(c.Trust.Cluster().In(p.era), c.Credential.Signer)
		if err != nil {
			p.Stop(fmt.Errorf("signing a batch: %w", err))
			return
		}
		b.sealed, b.doubted = signed, b.doubted || !p.era.Upgrade
	}
	p.route.leave()
	p.takeUp()
}

// doubtedRefusal is that of a batch which was in flight at a recovery. It matches the refusal's cause, but not ErrRefused.
type doubtedRefusal struct{ err error }

func (d doubtedRefusal) Error() string {
	return "this send is not in the log, but was under way at a recovery, which may have given it up: " + client.Cause(d.err)
}

func (d doubtedRefusal) Is(target error) bool {
	return !errors.Is(target, client.ErrRefused) && errors.Is(d.err, target)
}

// takeUp tells the cluster how many batches were acknowledged, and with what results, until it answers whether it has them all.
func (p *Producer) takeUp() {
	if p.cancelTakeUp != nil {
		p.cancelTakeUp()
	}
	op := &wire.RenewProducer{Session: uint64(p.session), Acked: new(p.acked), Told: slices.Clone(p.told[:])}
	p.cancelTakeUp = p.cfg.Client.Submit(&wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: op}}, upkeepEvery, func(_ *wire.Result, err error) {
		p.cancelTakeUp = nil
		switch {
		case errors.Is(err, client.ErrHistoryLost):
			p.noteLoss(fmt.Errorf("%w: it lacks this producer's session, or sends that were acknowledged", client.ErrHistoryLost))
			p.checkDrained() // the cluster refuses any other batch
		case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrClosed), errors.Is(err, identity.ErrOutdated):
			p.Stop(err)
		case err == nil, errors.Is(err, client.ErrFenced), errors.Is(err, client.ErrNotFound):
			p.checkDrained() // an ended session refuses the next batch
		default:
			timer := p.loop.After(maxPace, p.takeUp)
			p.cancelTakeUp = func() { timer.Stop() }
		}
	})
}

// noteLoss fails Drain, though every batch may have had its outcome.
func (p *Producer) noteLoss(cause error) {
	err := unknown(cause)
	p.lost = cmp.Or(p.lost, err)
	p.givenUp.CompareAndSwap(nil, &err)
}

// GivenUp is nil until the producer has learnt that a recovery lost its history. It is safe for concurrent use.
func (p *Producer) GivenUp() error {
	if err := p.givenUp.Load(); err != nil {
		return *err
	}
	return nil
}
