package sim

import (
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// twoFacedRelay runs, once, a relay that reaches the leader and only some others, and signs two bundles for each number.
func twoFacedRelay(r *run, lasts time.Duration) string {
	if r.result.Fired["two-faced-relay"] > 0 {
		return ""
	}
	b, to := pick(r.rand, r.brokers), []*brokerNode{r.leader()}
	for _, other := range some(r.rand, r.brokers, pick(r.rand, []float64{0, 0.5, 1})) {
		if other != to[0] {
			to = append(to, other)
		}
	}
	c, process := r.steadyProcess("two-faced", r.exported.Cluster(), r.keys.Credential(b.member, identity.Clients|identity.Relay))
	f := &flooder{Client: c, run: r, process: process, member: b.member, seat: b.id}
	var sent time.Duration
	f.openStream("two-faced:1", to, func() []*batch.Batch {
		if r.Elapsed()-sent < 50*time.Millisecond {
			return nil
		}
		sent = r.Elapsed()
		return []*batch.Batch{f.batch(0, 1)}
	}).twoFaced = true
	r.undoAfter(time.Second+lasts, process.Kill)
	return b.Address
}

// wrote takes a WRITE as a report of the eager bundles that it does not lack.
func (w *witness) wrote(b *brokerNode, claim agree.Claim, signed *wire.Signed) {
	var block wire.Block
	var vote wire.Vote
	if wire.Decode(w.blocks[claim.Block], &block) == nil && wire.Decode(signed.Body, &vote) == nil && block.Term == claim.Term {
		w.promised(b, block.Height-1, block.Eager, vote.Lacks)
	}
}
