package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// underFourthRules has every WRITE wait for its sync, and so every proposal go as a draft.
func underFourthRules(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) }

func TestAHeightWaitsForOneSyncOrUnderEarlierRulesForTwo(t *testing.T) {
	t.Parallel()
	waitsForSyncs(t, newCluster(t, 7, 1), 1)
	waitsForSyncs(t, newCluster(t, 7, 1, underFourthRules), 2)
}

func waitsForSyncs(t *testing.T, c *cluster, syncs time.Duration) {
	const sync = 20 * time.Millisecond
	for _, b := range c.brokers {
		b.SyncTime = sync
	}
	c.start(c.brokers...)
	c.awaitProgress(3*time.Second, c.brokers...)
	c.RunFor(time.Second)
	c.awaitProgress(3*time.Second, c.brokers...)
	c.RunFor(5 * sync)
	c.submit(c.request(0), c.brokers...)
	c.await(time.Second, "the request", func() bool { return len(c.waits) > 0 })
	if c.waits[0]/sync != syncs {
		t.Errorf("a request waited for %v", c.waits[0])
	}
}

func TestALeaderThatSignsAnotherDraftForOneBrokerIsExposed(t *testing.T) {
	t.Parallel()
	exposesItsLeader(newCluster(t, 7, 1))
	exposesItsLeader(newCluster(t, 7, 1, underFourthRules))
}

func exposesItsLeader(c *cluster) {
	c.run()
	c.gang = []wire.Seat{0}
	others := map[agree.Claim]*wire.Signed{}
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		m := frame.GetAgreement()
		claim, _ := agree.Peek(m)
		switch {
		case from != 0 || to != 6:
		case len(m.GetBlock()) > 0:
			var block wire.Block
			c.must(wire.Decode(m.Block, &block))
			slices.Reverse(block.Reports)
			m.Block = wire.Encode(&block)
			other := claim
			other.Block = control.HashOf(m.Block)
			others[claim] = agree.Sign(c.keys.Notary(0), other).Signed
			if m.Vote.Body = others[claim].Body; !agree.IsDraft(m) {
				m.Vote = others[claim]
			}
		case others[claim] != nil:
			m.Vote = others[claim]
		}
	}
	c.await(100*time.Millisecond, "the evidence", func() bool { return c.exposed[0] })
}

func TestAFollowerCannotSendDraftsInTheLeadersName(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.edit = func(wire.Seat, wire.Seat, *wire.OrderFrame) {}
	last := c.chain[len(c.chain)-1]
	forged := wire.Encode(&wire.Block{Height: last.Height + 40, ClusterVersion: 1})
	vote := agree.Sign(c.keys.Notary(0), agree.Claim{Kind: agree.Write, Height: last.Height + 40, Block: control.HashOf(forged)}).Signed
	c.show(6, &wire.Agreement{Vote: &wire.Signed{Body: vote.Body}, Block: forged}, 1, 2, 3, 4, 5)
	held := c.brokers[1].order.Early
	c.RunFor(5 * time.Millisecond)
	c.await(20*time.Millisecond, "the draft not to be held", func() bool { return held() == 0 })
	c.await(time.Second, "that height", func() bool { return uint64(len(c.chain)) >= last.Height+40 })
	if c.chain[last.Height+40-1].Hash == control.HashOf(forged) {
		t.Error("the forged block was decided")
	}
}
