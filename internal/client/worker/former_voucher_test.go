package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func underThirdRules(c *wire.Cluster) { c.Rules = uint32(identity.ThirdRules) }

func underLastRules(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules - 1) }

// signed is what brokers 0 to 2 would sign for the rogue. Those of older releases named no topic.
func (r *earlyRig) signed(topic uint32) (vouchers []*wire.Signed) {
	for broker := range wire.MemberID(3) {
		vouchers = append(vouchers, r.Keys.Notary(wire.Seat(broker)).Sign(group.DomainVoucher, &wire.Voucher{
			Group: identitytest.Group, Topic: topic, Worker: earlyWorker, WorkerKey: r.rogue.Credential.Peer.Key[:],
			Ranges: []*wire.VouchedRange{{Epoch: earlyEpoch, To: earlyEvents}},
		}))
	}
	return vouchers
}

func TestVouchersThatOlderReleasesSignedAheadOfTimeCommitNothingAfterTheVote(t *testing.T) {
	t.Parallel()
	r := newEarlyRig(t, wire.Copies_COPIES_FULL, underThirdRules)
	kept := r.signed(0)
	r.Carry(control.Upgraded(r.Keys.Cluster, identity.FourthRules), 0, 1, 2, 3, 4)
	r.RunFor(time.Second)
	r.write(1)
	r.becomeOwner()
	if r.commitAll(kept...); r.lane().Committed > 0 {
		t.Fatalf("a worker that was sent nothing has committed %d events", r.lane().Committed)
	}
	if r.commitAll(r.signed(1)...); r.lane().Committed != earlyEvents {
		t.Errorf("vouchers of the fourth rules committed %d events", r.lane().Committed)
	}
}

// Brokers of older releases, which execute the same blocks, do not know the field.
func TestAVoucherThatNamesItsTopicCountsForNothingBeforeTheVote(t *testing.T) {
	t.Parallel()
	r := newEarlyRig(t, wire.Copies_COPIES_FULL, underThirdRules)
	r.write(1)
	r.becomeOwner()
	if r.commitAll(append(r.signed(1)[:1], r.signed(0)...)...); r.lane().Committed > 0 {
		t.Fatalf("vouchers behind one with an unknown field committed %d events", r.lane().Committed)
	}
	if r.commitAll(r.signed(0)...); r.lane().Committed != earlyEvents {
		t.Errorf("vouchers of the third rules committed %d events", r.lane().Committed)
	}
}

func TestAWorkerKeepsItsLanesAndCommitsAcrossTheVote(t *testing.T) {
	c := start(t, 4, 20*time.Millisecond, underLastRules)
	c.settle(1)
	c.Carry(control.Upgraded(c.Keys.Cluster, identity.NewestRules), 0, 1, 2)
	c.Await("the rules change", 10*time.Second, func() bool { return identity.Rules(c.Nodes[0].Broker.Status().Rules) == identity.NewestRules })
	before := c.describe().Lanes
	c.RunFor(10 * time.Second)
	for i, l := range c.describe().Lanes {
		if l.Epoch != 1 || l.Committed < before[i].End {
			t.Errorf("lane %d is in epoch %d and committed to %d, and ended at %d just after the vote", i, l.Epoch, l.Committed, before[i].End)
		}
	}
}
