package control_test

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestOnlyTheThirdRulesCloseStreamsAndRaiseIdsAtARecovery(t *testing.T) {
	for rules, follows := range map[identity.Rules]bool{identity.SecondRules: false, identity.ThirdRules: true} {
		keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) })
		chain, relay := controltest.New(keys), keys.Credential(0, identity.Relay)
		chain.Decide(nil, chain.OpenStream(relay, "old:1"))
		chain.State.Apply(control.NewBlock(keys.Cluster, 2, agree.RecoveryGap, chain.Reports(), nil))
		var err error
		if chain.State, err = control.Restore(keys.Cluster, chain.State.Snapshot()); err != nil {
			t.Fatal(err)
		}
		d := chain.Decide(nil, chain.OpenStream(relay, "new:1"))
		open := slices.Collect(d.Streams.All())
		if (len(d.Recoveries) == 1) != follows || d.Streams.Closed(1) != follows || (open[len(open)-1].ID > 1<<40) != follows {
			t.Errorf("under rules %d the recoveries are %v, and the streams %v", rules, d.Recoveries, open)
		}
	}
}
