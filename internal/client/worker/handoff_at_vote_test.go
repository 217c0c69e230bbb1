package worker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

// The worker leaves at each moment from the proposal until after the vote.
func TestAHandoffThatMeetsTheVoteRepeatsNothing(t *testing.T) {
	for _, stores := range []int{0, 2} {
		for after := time.Duration(0); after < 40*time.Millisecond; after += 4 * time.Millisecond {
			t.Run(fmt.Sprintf("%d stores, %v", stores, after), func(t *testing.T) {
				c := start(t, 4, 20*time.Millisecond, underLastRules, identitytest.Stores(stores))
				members := c.settle(2)
				leaver, stayer := members[0], members[1]
				c.reader.Loop.After(after, leaver.Leave)
				c.Carry(control.Upgraded(c.Keys.Cluster, identity.NewestRules), 0, 1, 2)
				c.Await("the lanes move", time.Second, func() bool { return leaver.stopped && len(stayer.held) == lanes })
				c.wantUndisturbed(stayer)
				c.wantEachEventOnce()
				if rules := identity.Rules(c.Nodes[0].Broker.Status().Rules); rules != identity.NewestRules {
					t.Errorf("the cluster follows version %d of the rules", rules)
				}
			})
		}
	}
}
