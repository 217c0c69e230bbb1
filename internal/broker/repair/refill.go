package repair

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// A peer is asked for up to so many refills at once, which fit its queue, each of up to so many bundles.
const maxRefills, maxPulled = 12, pull.MaxAsked / 4

// refill has stores pull bundles from one peer after another, the quickest first. It
// is how history is fetched once any member lists stores, so that none crosses such a voter.
func (k *keeper) refill(wanted []payloads.Name, untried []*peer, done func(left []payloads.Name, _ error)) {
	l := k.cfg.Loop
	untried = slices.DeleteFunc(slices.Clone(untried), func(p *peer) bool { return !p.ready() })
	if len(untried) == 0 {
		l.Post(func() { done(wanted, errNotSupplied) })
		return
	}
	slices.SortStableFunc(untried, func(a, b *peer) int { return cmp.Compare(a.cost(), b.cost()) })
	untried[0].inTurn(func() { k.refillFrom(wanted, untried[0], untried[1:], done) })
}

func (k *keeper) refillFrom(wanted []payloads.Name, p *peer, untried []*peer, done func(left []payloads.Name, _ error)) {
	l := k.cfg.Loop
	since, wait := l.Now(), p.timeout()
	p.refills, p.pulled = p.refills+1, p.pulled+len(wanted)
	k.stores.Refill(l, p.id, wanted, wait, func(got []bool, err error) {
		p.refills, p.pulled = p.refills-1, p.pulled-len(wanted)
		p.takeTurns()
		var left []payloads.Name
		for i, name := range wanted {
			if i >= len(got) || !got[i] {
				left = append(left, name)
			}
		}
		if p.observe(l.Now().Sub(since)); err != nil || len(left) == 0 {
			done(left, err)
			return
		}
		p.observe(max(p.delay.Mean, failureDelay))
		k.refill(left, untried, done)
	})
}
