package order

import (
	"bytes"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// voiding is a Rejoin that a broker asks for while it goes on voting, to end its earlier reports.
type voiding struct {
	waiting []func()
	nonce   []byte        // nil while none is wanted
	next    time.Duration // when to ask again
}

// VoidReports has the reports that this broker has made so far stop counting, since they may
// name bundles that it no longer has. Liars could otherwise use them to order what nobody holds.
// done runs on the order's loop, once a block that ends them has been decided.
func (o *Order) VoidReports(done func()) {
	o.cfg.Loop.Post(func() {
		o.beginVoiding()
		o.voiding.waiting = append(o.voiding.waiting, done)
		o.tendVoiding()
		o.settle()
	})
}

// beginVoiding draws a new nonce, since an earlier request may be ordered below the latest report.
func (o *Order) beginVoiding() {
	o.voiding = voiding{nonce: loop.Random(o.cfg.Loop, identity.NonceSize), waiting: o.voiding.waiting}
}

func (o *Order) tendVoiding() {
	if v := &o.voiding; v.nonce != nil && o.clock.now() >= v.next && o.hearsQuorum() {
		v.next = o.clock.now() + rejoinPeriod
		o.askToRejoin(v.nonce)
	}
}

func (o *Order) noteVoided(r *identity.Request) {
	if r.Peer.Member == o.cfg.Notary.Member && bytes.Equal(r.Body.GetNonce(), o.voiding.nonce) {
		for _, done := range o.voiding.waiting {
			done()
		}
		o.voiding = voiding{}
	}
}
