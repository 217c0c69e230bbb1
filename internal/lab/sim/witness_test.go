package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestABundleLosesOnlyToATwinThatAloneHasAQuorum(t *testing.T) {
	own := batch.Ref{Stream: 1, Hash: proof.Hash{1}}
	twin, next := batch.Ref{Stream: 1, Hash: proof.Hash{2}}, batch.Ref{Stream: 1, Number: 1}
	for name, test := range map[string]struct {
		reporters map[batch.Ref]brokerSet
		lost      bool
	}{
		"the twin has one":    {map[batch.Ref]brokerSet{own: 0b0001, twin: 0b1110}, true},
		"it has one itself":   {map[batch.Ref]brokerSet{own: 0b0111, twin: 0b1000}, false},
		"both have one":       {map[batch.Ref]brokerSet{own: 0b0111, twin: 0b1110}, false},
		"neither has one":     {map[batch.Ref]brokerSet{own: 0b0011, twin: 0b1100}, false},
		"a later one has one": {map[batch.Ref]brokerSet{own: 0b0001, next: 0b1110}, false},
	} {
		w := newWitness(&run{plan: plan{characters: []character{sound, sound, sound, sound}}})
		if w.reporters = test.reporters; w.lostToTwin(own) != test.lost {
			t.Errorf("%s, and lost is not %v", name, test.lost)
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
