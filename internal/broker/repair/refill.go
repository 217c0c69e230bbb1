package repair

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// refill has stores pull bundles from one peer after another, the quickest first. It
// is how history is fetched once any member lists stores, so that none crosses such a voter.
func (m *mending) refill(wanted []payloads.Name, untried []*peer, done func(error)) {
	l := m.cfg.Loop
	untried = slices.DeleteFunc(slices.Clone(untried), func(p *peer) bool { return !p.ready() })
	if len(untried) == 0 {
		l.Post(func() { done(errNotSupplied) })
		return
	}
	slices.SortStableFunc(untried, func(a, b *peer) int { return cmp.Compare(a.cost(), b.cost()) })
	p, since := untried[0], l.Now()
	wait := p.timeout()
	p.refills++
	m.cfg.Stores.Refill(l, p.id, wanted, wait, func(got []bool, err error) {
		p.refills--
		var left []payloads.Name
		for i, name := range wanted {
			if i >= len(got) || !got[i] {
				left = append(left, name)
			}
		}
		if p.observe(l.Now().Sub(since)); err != nil || len(left) == 0 {
			done(err)
			return
		}
		p.observe(max(p.delay.Mean, failureDelay))
		m.refill(left, untried[1:], done)
	})
}
