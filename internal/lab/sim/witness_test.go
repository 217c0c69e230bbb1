package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestABundleLosesOnlyToATwinThatWasOrdered(t *testing.T) {
	own := batch.Ref{Stream: 1, Hash: proof.Hash{1}}
	for ordered, lost := range map[batch.Ref]bool{own: false, {Stream: 1, Hash: proof.Hash{2}}: true, {Stream: 1, Number: 1}: false, {Stream: 2}: false} {
		w := newWitness(&run{})
		if w.noteExecuted(nil, nil, &state.Outcome{Bundles: []*batch.Bundle{{Ref: ordered}}}); w.lostToTwin(own) != lost {
			t.Errorf("%v was ordered, and lost is not %v", ordered, lost)
		}
	}
}

func TestOnlyTheVouchersOfALoggedRequestAreExemptOnTheLoop(t *testing.T) {
	playScript(t, 0, time.Millisecond, func(r *run) {
		r.build()
		r.RunFor(2 * time.Second)
		var block wire.Block
		for height := uint64(1); len(block.Requests) == 0 && height < r.witness.height; height++ {
			_ = wire.Decode(r.witness.blocks[r.witness.decided[height]], &block)
		}
		logged := block.Requests[0].Signature
		for _, request := range [][]byte{logged, nil, []byte("of no block")} {
			r.brokers[0].process.Loop.Post(func() {
				if request != nil {
					r.meter.Verify(identity.Claim{Message: []byte("tallylog/request/1"), Signature: request})
				}
				for range maxStepChecks + 1 {
					r.meter.Verify(identity.Claim{Message: []byte(identity.DomainVoucher)})
				}
			})
			if r.RunFor(time.Millisecond); r.failed() == bytes.Equal(request, logged) {
				t.Errorf("the vouchers of request %q gave %v", request, r.result.Violations)
			}
			r.result.Violations = nil
		}
	})
}
