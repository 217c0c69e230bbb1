package broker_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAnAccountTellsWhatLostChangesWouldBeCheckedAgainst(t *testing.T) {
	t.Parallel()
	l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(identity.FourthRules) })
	l.appendMany(3, 2000)
	l.wipe(0, 3)
	l.apply(l.plan(3))
	l.expectRecovered(0, 3)
	for id, a := range l.plan(0).Accounts {
		if len(a.GetRecoveries()) != 1 || len(a.GetConfiguration().GetTopics()) != len(l.Keys.Cluster.Config.GetTopics()) || a.GetConfiguration().GetVersion() != 1 {
			t.Errorf("broker %d tells of the recoveries %v and the configuration %v", id, a.GetRecoveries(), a.GetConfiguration())
		}
	}
}
