package control_test

import (
	"slices"
	"testing"
	"time"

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
		chain.State.Apply(chain.State.NewBlock(agree.TermAt(time.Unix(0, chain.Now)), chain.Reports(), nil))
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

func TestARecoveryNamesTheLatestTimeOfAnyKeptBlock(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		keys := beforeEras(4)
		chain := controltest.New(keys)
		var latest int64
		for _, step := range []time.Duration{0, 0, 0, step, 0, 0} {
			chain.Now += int64(step)
			latest = max(latest, chain.Decide(nil).Time)
		}
		chain.Now += int64(time.Minute)
		d := chain.State.Apply(chain.State.NewBlock(agree.RecoveryGap, chain.Reports(), nil))
		if over := time.Duration(d.Recoveries[0].GetKeptUntil() - latest); over < 0 || over > time.Second {
			t.Errorf("after a step of %v, it names a time %v past the latest", step, over)
		}
	}
}
