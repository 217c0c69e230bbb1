package transport

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// After a loss of disks, a quorum may know only the rules under which the cluster was founded.
func TestABrokerThatIsBehindTurnsNoWorkerAwayForItsRules(t *testing.T) {
	trust := identity.NewTrust(identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.ThirdRules) }).Cluster)
	for _, behind := range []bool{true, false} {
		trust.Behind.Store(behind)
		if err := (Channel{Joins: true}).CheckRules(trust); (err == nil) != behind {
			t.Errorf("that it is behind is %v, and its verdict is %v", behind, err)
		}
	}
}
