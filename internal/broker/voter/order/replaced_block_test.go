package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Broker 3 alone locks a block, and is cut off. The others decide another in its place, and lose their disks.
// The recovery decides the locked one, so two blocks of one height, both below its first, name the old history.
func TestARecoveryAdmitsThatItMayHaveReplacedABlockBelowItsFirst(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	height := uint64(len(c.chain)) + 3
	c.withhold(func(from, to wire.Seat, claim agree.Claim) bool {
		inRound := claim.Height == height && claim.Term == 0 && claim.NamesBlock()
		return inRound && from != 0 && to != 3 || claim.Height >= height && from == 3 || to == 3 && claim.Term > 0
	})
	c.await(time.Second, "the block before", func() bool { return c.brokers[3].height == height-1 })
	c.RunFor(20 * time.Millisecond)
	c.brokers[3].PowerLoss()
	c.await(10*time.Second, "blocks of the next leader", func() bool { return uint64(len(c.chain)) > height+3 })
	lost := slices.Clone(c.chain)
	for _, b := range c.brokers[:3] {
		b.PowerLoss()
		b.Disk.Wipe()
	}
	c.chain, c.edit = c.chain[:height-1], nil
	c.start(c.brokers...)
	c.RunFor(3 * time.Second)
	c.recover(c.brokers...)
	c.awaitProgress(10*time.Second, c.brokers...)

	recoveries := c.stateAt(uint64(len(c.chain))).Recoveries()
	if c.chain[height-1].Hash == lost[height-1].Hash || recoveries.GaveUp(0, height) {
		t.Fatalf("block %d was not replaced below the recovery %v", height, recoveries)
	}
	if !recoveries.MayHaveReplaced(0, height) || recoveries.MayHaveReplaced(0, height-2) {
		t.Errorf("block %d was replaced, which %v does not show", height, recoveries)
	}
	if recoveries.Confirms(0, height) || !recoveries.Confirms(0, height-1) {
		t.Errorf("the old terms decided the kept blocks up to %d, which %v does not show", height-1, recoveries)
	}
	if kept := c.stateAt(height).Time(); recoveries[0].GetKeptUntil() != kept {
		t.Errorf("the recovery %v does not end at the time %d of the block that it kept", recoveries, kept)
	}
}
