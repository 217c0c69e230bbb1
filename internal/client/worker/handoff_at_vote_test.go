package worker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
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

// Results are committed many times a second, so some are on their way whenever a source loses its vote.
func TestCommitsGoOnWhileASourceLeavesTheVoters(t *testing.T) {
	for name, change := range map[string]func(*wire.Cluster, wire.MemberID) error{"removed": identity.Remove, "expelled": identity.Expel} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 5, 20*time.Millisecond, addResultsTopic)
			c.Nodes[2].Kill()
			c.Restart(2, func(config *broker.Config) { config.Fatal = func(error) {} })
			c.Await("all vote", 10*time.Second, c.AllVoting)
			m := c.settle(1)[0] // its sources are brokers 1 and 2
			c.Latency = simhost.Delay{Min: 5 * time.Millisecond, Max: 6 * time.Millisecond}
			var longest time.Duration
			last := c.Elapsed()
			m.held[0].OnAccepted = func() { longest, last = max(longest, c.Elapsed()-last), c.Elapsed() }
			loop.Every(m.Client.Loop, 5*time.Millisecond, func() {
				if m.Unvouched() && name == "removed" { // which is announced
					t.Fatal("a commit was refused")
				}
			})
			next := c.Keys.Cluster.Unchanged()
			if err := change(next, 2); err != nil {
				t.Fatal(err)
			}
			c.Carry(next, 0, 1, 3, 4)
			if c.RunFor(4 * time.Second); longest > 300*time.Millisecond || m.Client.Trust.Cluster().Votes(2) {
				t.Errorf("no commit was accepted for %v, or the member still votes", longest)
			}
			c.wantEachResultOnce()
		})
	}
}
