package control_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestARecoveryConfirmsOnlyAKeptBlockThatTheOldTermsDecided(t *testing.T) {
	const planned = 400 * agree.RecoveryGap
	for name, c := range map[string]struct {
		rules          identity.Rules
		height, voters int
		edit           func(*agree.Claim)
		confirms       bool
	}{
		"the last block":              {identity.FourthRules, 4, 3, func(*agree.Claim) {}, true},
		"the one before":              {identity.FourthRules, 3, 3, func(*agree.Claim) {}, true},
		"under a later leader":        {identity.FourthRules, 4, 3, func(c *agree.Claim) { c.Term = 2 }, true},
		"an earlier one":              {identity.FourthRules, 2, 3, func(*agree.Claim) {}, false},
		"too few votes":               {identity.FourthRules, 4, 2, func(*agree.Claim) {}, false},
		"a lock":                      {identity.FourthRules, 4, 3, func(c *agree.Claim) { c.Kind = agree.Write }, false},
		"the block that was replaced": {identity.FourthRules, 4, 3, func(c *agree.Claim) { c.Block[0]++ }, false},
		"the recovery's own decision": {identity.FourthRules, 4, 3, func(c *agree.Claim) { c.Term = planned }, false},
		"the third rules":             {identity.ThirdRules, 4, 3, func(*agree.Claim) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			keys := identitytest.New(4, 1, func(cluster *wire.Cluster) { cluster.Rules = uint32(c.rules) })
			chain, decision := controltest.New(keys), new(wire.Agreement)
			var blocks []*control.Block
			for range 4 {
				chain.Advance(time.Second)
				blocks = append(blocks, chain.Decide(nil).Block)
			}
			claim := agree.Claim{Kind: agree.Accept, Height: uint64(c.height), Block: blocks[c.height-1].Hash}
			c.edit(&claim)
			for voter := range wire.MemberID(c.voters) {
				decision.Certificate = append(decision.Certificate, agree.Sign(keys.Notary(wire.Seat(voter)), claim).Signed)
			}
			state := chain.State.Clone() // by way of a snapshot
			opening := state.NewBlock(planned, chain.Reports(), nil)

			for _, term := range []uint64{0, planned} {
				var body wire.Block
				if err := wire.Decode(opening.Bytes, &body); err != nil {
					t.Fatal(err)
				}
				body.Term, body.OldDecision = term, wire.Encode(decision)
				forced, err := control.OpenBlock(keys.Cluster, wire.Encode(&body), nil)
				if err != nil {
					t.Fatal(err)
				}
				if err := state.Check(forced); (err == nil) != (c.confirms && term == planned) {
					t.Errorf("a block of term %d with those votes: %v", term, err)
				} else if err == nil {
					opening = forced
				}
			}
			if err := state.Check(opening); err != nil {
				t.Fatal(err)
			}
			recoveries := state.Apply(opening).Recoveries
			if decided := recoveries[0].GetDecided(); (decided >= claim.Height) != c.confirms || decided > claim.Height {
				t.Errorf("the recovery is %v", recoveries)
			}
		})
	}
}
